package io.sluice.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The indices that a job has created, by name. Each is noted in the same change that adds it, and the note outlives it, so that a later
 * runner can tell an index that was deleted from one that was never made.
 *
 * <p>A job's notes are stored as a switched {@link Rebuild} of no index, which every release keeps as it is and acts on in no way.
 */
public final class CreatedIndices {
    /** Sets the entry apart from that of the job's own rebuild. No job's number comes near it. */
    private static final long NOTES = 1L << 62;

    /** Among the notes. No index's name begins so. */
    private static final String REPEATED = "_repeated";

    private CreatedIndices() {}

    /** The catalog in which the job has an entry, even if it has nothing to note. */
    public static Catalog register(Catalog catalog, long job) {
        return catalog.rebuild(job | NOTES) != null ? catalog : withNotes(catalog, job, Json.object());
    }

    /** Null if the job has created none of that name. */
    public static @Nullable String uuidOf(Catalog catalog, long job, String name) {
        return notes(catalog, job).path(name).path("uuid").textValue();
    }

    public static boolean wasCreatedOpen(Catalog catalog, long job, String name) {
        return notes(catalog, job).path(name).path("open").asBoolean();
    }

    public static Catalog note(Catalog catalog, long job, IndexMetadata index) {
        ObjectNode notes = notes(catalog, job);
        notes.putObject(index.name()).put("uuid", index.uuid()).put("open", !index.closed());
        return withNotes(catalog, job, notes);
    }

    /** Whether the job has created an index of that name which is gone, or was {@linkplain #forestall forestalled}. */
    public static boolean isDeleted(Catalog catalog, long job, String name) {
        String uuid = uuidOf(catalog, job, name);
        return uuid != null && catalog.byUuid(uuid) == null;
    }

    /** A job that has yet to create an index of that name will take it for created and deleted. */
    public static Catalog forestall(Catalog catalog, long job, String name) {
        ObjectNode notes = notes(catalog, job);
        if (notes.has(name)) return catalog;
        notes.putObject(name).put("uuid", "");
        return withNotes(catalog, job, notes);
    }

    public static List<String> notedNames(Catalog catalog, long job) {
        return notes(catalog, job)
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(name -> !name.equals(REPEATED))
                .toList();
    }

    /** A client has sent the job's request again, and is about to get its task. */
    public static Catalog noteRepeat(Catalog catalog, long job) {
        return withNotes(catalog, job, notes(catalog, job).put(REPEATED, true));
    }

    public static boolean wasRepeated(Catalog catalog, long job) {
        return notes(catalog, job).has(REPEATED);
    }

    private static Catalog withNotes(Catalog catalog, long job, ObjectNode notes) {
        return catalog.with(Rebuild.begun(job | NOTES, "", "", notes.toString()).at(Rebuild.Stage.SWITCHED));
    }

    /** The jobs of which the catalog has notes or a rebuild. */
    public static List<Long> jobsIn(Catalog catalog) {
        return catalog.rebuilds().stream().map(CreatedIndices::jobOf).distinct().toList();
    }

    /** The catalog with nothing of a job that has ended. A rebuild that it left under way is cancelled. */
    public static Catalog forget(Catalog catalog, long job) {
        Catalog next = Rebuild.cancelled(catalog, job);
        return next.withRebuilds(next.rebuilds().stream().filter(entry -> jobOf(entry) != job));
    }

    private static long jobOf(Rebuild entry) {
        return entry.job() & ~NOTES;
    }

    private static ObjectNode notes(Catalog catalog, long job) {
        Rebuild entry = catalog.rebuild(job | NOTES);
        return entry == null
                ? Json.object()
                : (ObjectNode) Json.parse(entry.aliases().getBytes(StandardCharsets.UTF_8));
    }
}
