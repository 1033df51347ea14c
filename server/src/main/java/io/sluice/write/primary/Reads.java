package io.sluice.write.primary;

import io.sluice.index.ShardView;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.LeftBehindDelete;
import io.sluice.write.MarkerKey;
import io.sluice.write.MarkerScope;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedDocuments;
import io.sluice.write.ReplacedOriginal;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a primary answers from its documents without changing them. */
final class Reads {
    /** A document that is read is kept, and then encoded in a buffer that doubles and is copied. */
    private static final int COPIES = 4;

    private static final int DELETES_IN_A_PAGE = 5_000;

    private Reads() {}

    /** Null if a get needs the published checkpoint, and there is none. */
    static @Nullable List<Outcome> get(
            List<Operation> operations,
            ShardDocuments documents,
            DeleteMarkers markers,
            @Nullable ShardView published,
            MemoryClaim memory)
            throws IOException {
        List<Outcome> outcomes = new ArrayList<>(operations.size());
        long bytes = 0;
        Outcome refusal = null;
        for (Operation operation : operations) {
            if (refusal != null) {
                outcomes.add(refusal);
                continue;
            }
            Document found;
            if (ReplacedOriginal.isAskedBy(operation)) found = findReplaced(operation, markers);
            else if (LeftBehindDelete.isAskedBy(operation)) found = listDeletes(operation, markers);
            else if (!needsCheckpoint(operation)) found = documents.find(operation.id(), true);
            else if (published != null) found = findPublished(published, operation.id());
            else return null;
            long size = found == null ? 0 : found.sourceBytes();
            bytes += size;
            if (!memory.tryAdd(COPIES * size)) refusal = new Outcome.Failed(memory.refusal());
            outcomes.add(refusal != null ? refusal : found == null ? new Outcome.Missing() : new Outcome.Found(found));
            if (bytes > Batch.MAX_DOCUMENT_BYTES) refusal = Batch.tooManyBytes();
        }
        return outcomes;
    }

    static boolean needsCheckpoint(Operation operation) {
        return !(operation.action() instanceof Operation.Get get && get.realtime());
    }

    private static @Nullable Document findReplaced(Operation get, DeleteMarkers markers) throws IOException {
        Revision marker = markers.findHeld(new MarkerKey(MarkerScope.REPLACED_ORIGINAL, get.id()));
        return marker != null && marker.seqNo() > get.condition().value()
                ? new Document(get.id(), marker, null, new byte[0])
                : null;
    }

    /** The earliest, in order. An id's earlier delete may have the version of its last. */
    private static Document listDeletes(Operation get, DeleteMarkers markers) throws IOException {
        List<LeftBehindDelete> page = new ArrayList<>();
        for (long after = LeftBehindDelete.startOf(get); page.isEmpty(); ) {
            List<ChangeScan.Mark> marks = markers.after(after).stream()
                    .sorted(Comparator.comparingLong(ChangeScan.Mark::seqNo))
                    .limit(DELETES_IN_A_PAGE)
                    .toList();
            if (marks.isEmpty()) break;
            for (ChangeScan.Mark mark : marks) {
                Revision last = mark.key().isDocument() ? markers.findHeld(mark.key()) : null;
                if (last != null) page.add(new LeftBehindDelete(mark.key().id(), mark.seqNo(), last.version()));
            }
            after = marks.getLast().seqNo();
        }
        return LeftBehindDelete.asPage(page);
    }

    static @Nullable Document findPublished(ShardView view, String id) throws IOException {
        return new PublishedDocuments(view.reader()).find(id);
    }

    /** A receipt holds no sources, so a repeated update gets its source only while the document is unchanged. */
    static List<Outcome> withSources(List<Operation> operations, List<Outcome> receipt, ShardDocuments documents)
            throws IOException {
        List<Outcome> outcomes = new ArrayList<>(receipt);
        for (int i = 0; i < outcomes.size(); i++) {
            if (operations.get(i).action() instanceof Operation.Change change
                    && change.returnSource()
                    && outcomes.get(i) instanceof Outcome.Written written) {
                Document current = documents.find(operations.get(i).id(), true);
                if (current != null && current.revision().equals(written.revision())) {
                    outcomes.set(i, new Outcome.Written(written.result(), written.revision(), current.source()));
                }
            }
        }
        return outcomes;
    }
}
