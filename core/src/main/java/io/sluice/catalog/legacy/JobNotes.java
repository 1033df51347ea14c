package io.sluice.catalog.legacy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.JobEntry;
import io.sluice.catalog.Rebuild;
import io.sluice.json.Json;
import io.sluice.schema.UnknownFields;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Feature level 2 has no field for a {@link JobEntry}, and stores each among the rebuilds. Only the catalog's encodings see that form. */
public final class JobNotes {
    /** Added to the job's number. No job's own comes near it. */
    private static final long NOTES = 1L << 62;

    /** No index's name begins so. */
    private static final String REPEATED = "_repeated";

    private JobNotes() {}

    /** The rebuilds to store or send. If the level rises before they are encoded, each entry is there in both forms, which is harmless. */
    public static List<Rebuild> amongRebuilds(Catalog catalog) {
        List<Rebuild> all = new ArrayList<>(catalog.rebuilds());
        if (!Formats.atLevel(Formats.TAGGED_LEVEL)) catalog.jobs().forEach(job -> all.add(asRebuild(job)));
        return all;
    }

    public static Stream<Rebuild> rebuildsAmong(List<Rebuild> read) {
        return read.stream().filter(rebuild -> rebuild.job() < NOTES);
    }

    public static Stream<JobEntry> entriesAmong(List<Rebuild> read) {
        return read.stream().filter(notes -> notes.job() >= NOTES).map(JobNotes::asEntry);
    }

    private static Rebuild asRebuild(JobEntry job) {
        ObjectNode notes = Json.object();
        job.denied().forEach(name -> notes.putObject(name).put("uuid", ""));
        job.created()
                .forEach((name, index) ->
                        notes.putObject(name).put("uuid", index.uuid()).put("open", index.open()));
        if (job.repeated()) notes.put(REPEATED, true);
        return Rebuild.begun(job.id() + NOTES, "", "", notes.toString()).at(Rebuild.Stage.SWITCHED);
    }

    private static JobEntry asEntry(Rebuild stored) {
        ObjectNode notes = (ObjectNode) Json.parse(stored.aliases().getBytes(StandardCharsets.UTF_8));
        boolean repeated = notes.remove(REPEATED) != null;
        SortedMap<String, JobEntry.Created> created = new TreeMap<>();
        SortedSet<String> denied = new TreeSet<>();
        notes.forEachEntry((name, note) -> {
            String uuid = note.path("uuid").asText();
            if (uuid.isEmpty()) denied.add(name);
            else created.put(name, new JobEntry.Created(uuid, note.path("open").asBoolean()));
        });
        return new JobEntry(stored.job() - NOTES, created, denied, repeated, UnknownFields.NONE);
    }
}
