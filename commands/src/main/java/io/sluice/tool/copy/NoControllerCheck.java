package io.sluice.tool.copy;

import io.sluice.blob.Requests;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.Fibers;

/**
 * Shows that no controller runs on a bucket. Its cleanup would delete a retired shard's objects that no listed snapshot needs yet. A
 * controller undoes any mark on its {@link Roll}, and a new one writes its own. For fibers only.
 */
final class NoControllerCheck {
    /** A controller checks the roll every 2 s. */
    private static final long ANSWER_MILLIS = 12_000;

    private final StoredRoll stored;
    private final Requests bucket;
    private final Roll marked;

    private NoControllerCheck(StoredRoll stored, Requests bucket, Roll marked) {
        this.stored = stored;
        this.bucket = bucket;
        this.marked = marked;
    }

    /** Takes some seconds, and throws if a controller runs. */
    static NoControllerCheck establish(Fibers fibers, Requests bucket) {
        StoredRoll stored = new StoredRoll(fibers);
        StoredRoll.Found found = stored.read(bucket);
        Roll roll = found.roll();
        if (roll == null) throw occupied();
        Roll marked = roll.challenged(fibers.random().nextLong() | 1);
        stored.replace(bucket, found, marked);
        fibers.sleep(ANSWER_MILLIS);
        NoControllerCheck vacancy = new NoControllerCheck(stored, bucket, marked);
        vacancy.requireUnbroken();
        return vacancy;
    }

    void requireUnbroken() {
        if (!marked.equals(stored.read(bucket).roll())) throw occupied();
    }

    private static IllegalStateException occupied() {
        return new IllegalStateException(
                "a cluster is running on the bucket to copy to, or another copy is. Stop it, and run this again.");
    }
}
