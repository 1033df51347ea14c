package io.sluice.tool.copy;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Roll;
import io.sluice.runtime.Fibers;
import java.util.Arrays;

/**
 * Shows that no controller runs on a bucket. Its cleanup would delete a retired shard's objects that no listed snapshot needs yet. A
 * controller undoes any mark on its {@link Roll}, and a new one writes its own. For fibers only.
 */
final class Vacancy {
    /** A controller checks the roll every 5 s. */
    private static final long ANSWER_MILLIS = 12_000;

    private final Requests bucket;
    private final byte[] marked;

    private Vacancy(Requests bucket, byte[] marked) {
        this.bucket = bucket;
        this.marked = marked;
    }

    /** Takes some seconds, and throws if a controller runs. */
    static Vacancy establish(Fibers fibers, Requests bucket) {
        BlobStore.Blob roll = bucket.get(Roll.KEY);
        if (roll == null) throw occupied();
        byte[] marked = Roll.decode(roll.bytes())
                .challenged(fibers.random().nextLong() | 1)
                .encode();
        bucket.write(Roll.KEY, marked, new BlobStore.Condition.Matches(roll.etag()));
        fibers.sleep(ANSWER_MILLIS);
        Vacancy vacancy = new Vacancy(bucket, marked);
        vacancy.requireUnbroken();
        return vacancy;
    }

    void requireUnbroken() {
        BlobStore.Blob roll = bucket.get(Roll.KEY);
        if (roll == null || !Arrays.equals(roll.bytes(), marked)) throw occupied();
    }

    private static IllegalStateException occupied() {
        return new IllegalStateException(
                "a cluster is running on the bucket to copy to, or another copy is. Stop it, and run this again.");
    }
}
