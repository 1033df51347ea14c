package io.sluice.probe;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Removes the keys that tests of the store leave. Nothing waits for that. */
final class ProbeKeys {
    /** Others delete no key that is younger than this. */
    static final long KEPT_MILLIS = 600_000;

    private static final long PATIENCE_MILLIS = 30_000;

    private final Fibers fibers;
    private final Bucket bucket;
    private Set<String> listed = Set.of();
    private long listedAt;

    ProbeKeys(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.listedAt = fibers.millis();
    }

    /** After a long pause, a sweep may have deleted a key between two honest winners. */
    static boolean mayBeSwept(Moment created) {
        return created.ageMillis() > KEPT_MILLIS / 2;
    }

    void discard(String key) {
        discard(List.of(key));
    }

    void discard(List<String> keys) {
        inBackground(requests -> requests.delete(keys));
    }

    /** Now and then, removes what a node left that died amid a test, and writes that landed late. */
    void sweepIfDue() {
        if (fibers.millis() - listedAt < KEPT_MILLIS) return;
        listedAt = fibers.millis();
        inBackground(requests -> {
            Set<String> old = listed;
            List<String> objects = requests.list(Keys.PROBES).stream()
                    // A marker's going would pass for a verdict. The next node to start removes it.
                    .filter(key -> !key.startsWith(Keys.RACE_MARKERS))
                    .toList();
            List<BlobStore.Upload> uploads = requests.unfinishedUploads().stream()
                    .filter(upload -> upload.key().startsWith(Keys.PROBES))
                    .toList();
            listed = Stream.concat(objects.stream(), uploads.stream().map(BlobStore.Upload::key))
                    .collect(Collectors.toSet());
            listedAt = fibers.millis();
            requests.delete(objects.stream().filter(old::contains).toList());
            uploads.stream().filter(upload -> old.contains(upload.key())).forEach(requests::abort);
        });
    }

    private void inBackground(Consumer<Requests> work) {
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        fibers.start(() -> {
            try {
                work.accept(bucket.requests(Priority.CLEANUP, () -> fibers.millis() < deadline));
            } catch (CancellationException _) {
                // A later sweep finds it.
            }
        });
    }
}
