package io.sluice.rest.document;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.AuditNotes;
import io.sluice.rest.document.WriteRequest.Verb;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletions of a bulk that has so many that it goes into the audit log. */
record MassDeletion(List<WriteRequest> bulk, List<WriteRequest> deletions, AuditNotes audit) {
    private static final int MANY = 1_000;

    /** Until they have been looked up, names are whatever their sender has made up. */
    private static final int MAX_UNCHECKED_NAMES = 100;

    private static final int MAX_NAME_LENGTH = 255;

    /** Null if they are few, or have all been refused already. Otherwise the log hears that they are about to be sent. */
    static @Nullable MassDeletion among(List<WriteRequest> writes, AuditNotes audit) {
        if (writes.size() < MANY) return null;
        List<WriteRequest> all =
                writes.stream().filter(write -> write.verb() == Verb.DELETE).toList();
        if (all.size() < MANY) return null;
        var sent = new MassDeletion(
                writes, all.stream().filter(write -> write.outcome == null).toList(), audit);
        if (sent.deletions.isEmpty()) return null;
        sent.note(
                sent.deletions.size(),
                namesOf(sent.deletions)
                        .filter(name -> name.length() <= MAX_NAME_LENGTH)
                        .limit(MAX_UNCHECKED_NAMES));
        return sent;
    }

    /** Notes those that were not refused, and every index that they reached. */
    void onOutcomes() {
        List<WriteRequest> taken =
                deletions.stream().filter(MassDeletion::mayHaveBeenApplied).toList();
        note(taken.size(), namesOf(taken));
        audit.onOutcome(bulk.stream().anyMatch(MassDeletion::mayHaveBeenApplied));
    }

    private static boolean mayHaveBeenApplied(WriteRequest write) {
        SluiceException error = write.error();
        return write.item != null && (error == null || error.status() >= 500);
    }

    private static Stream<String> namesOf(List<WriteRequest> writes) {
        return writes.stream().map(write -> String.valueOf(write.index)).distinct();
    }

    private void note(int count, Stream<String> indices) {
        ObjectNode details = Json.object().put("deletions", count);
        indices.forEach(details.putArray("indices")::add);
        audit.onDetails(details);
    }
}
