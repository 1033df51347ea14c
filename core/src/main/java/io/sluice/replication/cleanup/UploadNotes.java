package io.sluice.replication.cleanup;

import io.sluice.blob.Deletions;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import java.util.ArrayList;
import java.util.List;

/**
 * Some stores find an unfinished upload only by its key, so an empty object notes each before it begins. A note is numbered as one
 * of its shard's objects, and so becomes garbage as they do. For fibers only.
 */
public record UploadNotes(Requests requests, PeriodicSteps<String> steps, Deletions deletions) {
    /** No term stores so many objects. */
    private static final long FIRST_NUMBER = 1_000_000_000_000L;

    /** A note that stays is found again by a later sweep. */
    private static final int TRIES = 3;

    public static String keyFor(Keys.SegmentKey uploaded) {
        return Keys.segment(uploaded.shard(), uploaded.term(), FIRST_NUMBER + uploaded.number());
    }

    /** Deletes shards' objects. A note goes only once the uploads that it stands for have. */
    public void deleteWithTheirUploads(List<String> garbage) {
        List<String> objects = new ArrayList<>();
        for (String key : garbage) {
            Keys.SegmentKey note = Keys.parseSegmentKey(key);
            if (note == null || note.number() < FIRST_NUMBER) objects.add(key);
            else
                steps.run(key, () -> {
                    Requests briefly = requests.givingUp((_, failures) -> failures >= TRIES);
                    briefly.unfinishedUploadsOf(Keys.segment(note.shard(), note.term(), note.number() - FIRST_NUMBER))
                            .forEach(briefly::abort);
                    deletions.delete(List.of(key));
                });
        }
        deletions.delete(objects);
    }
}
