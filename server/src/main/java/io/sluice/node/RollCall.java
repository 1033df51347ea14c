package io.sluice.node;

import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.roll.StoredRoll.Found;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@link Roll} in the bucket, for a node that no controller speaks for. A controller has a {@link RollKeeper}. For fibers only. */
final class RollCall {
    static final long LOOK_MILLIS = 100;
    static final long READ_MILLIS = 1_000;

    /** A controller that runs has checked the roll several times by then, and put it back. */
    static final long CHALLENGE_MILLIS = 8_000;

    /** A cluster that runs has undone a mark by then, unless the store fails. Writing the mark again shows that it does not. */
    private static final long REWRITE_MILLIS = 3_000;

    private static final long PATIENCE_MILLIS = 30_000;

    /** Its nodes have registered again by then, if this node's coordinator is theirs and has just restarted. */
    private static final long REGISTER_MILLIS = 15_000;

    /** Once or twice, a late write of a cluster that has died may undo a challenge. */
    private static final int ANSWERS_NEEDED = 3;

    /** Who is to undo a mark. Its lowest bit says. */
    enum Asked {
        CONTROLLER,
        ANY_NODE;

        static Asked by(long mark) {
            return (mark & 1) == 0 ? CONTROLLER : ANY_NODE;
        }

        long newMark(RandomGenerator random) {
            return this == ANY_NODE ? random.nextLong() | 1 : (random.nextLong() | 2) & ~1;
        }
    }

    /** The roll as a challenge last found it, and whether its cluster kept undoing the mark. */
    record Verdict(@Nullable Roll roll, boolean answered) {}

    private final Fibers fibers;
    private final Bucket bucket;
    private final StoredRoll stored;
    private final Incumbent incumbent;

    RollCall(Fibers fibers, Bucket bucket) {
        this.fibers = fibers;
        this.bucket = bucket;
        this.stored = new StoredRoll(fibers);
        this.incumbent = new Incumbent(fibers);
    }

    Fibers fibers() {
        return fibers;
    }

    Incumbent incumbent() {
        return incumbent;
    }

    /** Reads it for a node that has joined, whenever no controller that holds it calls. It then undoes a challenge in the controller's place. */
    void consult(Standing standing) {
        while (true) {
            fibers.sleep(LOOK_MILLIS);
            if (standing.isBacked() || (standing.state() == Standing.State.JOINING && !incumbent.mayBeAtWork()))
                continue;
            Moment sentAt = Moment.now(fibers);
            try {
                Found found = read();
                Roll roll = found.roll();
                if (roll != null && Asked.by(roll.challenge()) == Asked.ANY_NODE && standing.isLiveIn(roll)) {
                    // That mark may have been there for long, so only a later roll says that the name is still this
                    // node's.
                    replace(found, roll.challenged(0));
                    found = read();
                }
                standing.onRoll(found.roll(), found.at());
            } catch (CancellationException | BlobException _) {
                // It stays unsure.
            }
            // Under a low cap these reads would leave none for the copies' proofs.
            long gapMillis = bucket.budget().wasRefusedLately() ? Standing.NAME_KEPT_MILLIS / 2 : READ_MILLIS;
            fibers.sleep(Math.max(0, gapMillis - LOOK_MILLIS - sentAt.ageMillis()));
        }
    }

    /**
     * Returns once no earlier process with this node's name can be serving. One that is cut off goes on until it reads that it is
     * replaced, or its last reading is too old. False if the name was free.
     */
    boolean outlastPredecessor(Registration self) {
        if (awaitEntry(self, _ -> true) == null) return false;
        outlastKnownPredecessor(self);
        return true;
    }

    void outlastKnownPredecessor(Registration self) {
        awaitEntry(self, own -> own != null && own.incarnation() == self.incarnation());
        fibers.sleep(Standing.NAME_KEPT_MILLIS + LOOK_MILLIS);
    }

    private Roll.@Nullable Entry awaitEntry(Registration self, Predicate<Roll.@Nullable Entry> wanted) {
        for (; ; fibers.sleep(READ_MILLIS)) {
            try {
                Roll roll = read().roll();
                Roll.Entry own = roll == null ? null : roll.entry(self.name());
                if (wanted.test(own)) return own;
            } catch (CancellationException | BlobException _) {
                // Nothing is published either while the store is down.
            }
        }
    }

    /**
     * Finds out whether the roll's cluster still runs, by a mark that it would undo. Several nodes may ask at once, so each watches
     * whichever mark is there. It ends at once on a roll that {@code needsNone}.
     */
    Verdict challenge(Asked asked, Predicate<Roll> needsNone) {
        long startedAt = fibers.millis();
        long mark = 0;
        long markedAt = 0;
        long verdictAt = Long.MAX_VALUE;
        int answers = 0;
        while (true) {
            try {
                long sentAt = fibers.millis();
                Found found = read();
                Roll roll = found.roll();
                if (roll == null || needsNone.test(roll)) return new Verdict(roll, false);
                if (roll.challenge() != mark) {
                    if (mark != 0) answers++;
                    mark = roll.challenge();
                    verdictAt = Long.MAX_VALUE;
                    markedAt = fibers.millis();
                }
                if (answers >= ANSWERS_NEEDED && fibers.millis() - startedAt >= REGISTER_MILLIS)
                    return new Verdict(roll, true);
                long stayedMillis = mark == 0 ? 0 : sentAt - markedAt;
                boolean asksEnough = asked == Asked.CONTROLLER || Asked.by(mark) == Asked.ANY_NODE;
                if (sentAt >= verdictAt) return new Verdict(roll, false);
                if (asksEnough && verdictAt == Long.MAX_VALUE && stayedMillis >= REWRITE_MILLIS && replace(found, roll))
                    verdictAt = verdictTime(markedAt);
                long fresh = asked.newMark(fibers.random());
                // A mark that asks too few is left until its maker has had its verdict and used it.
                if ((mark == 0 || stayedMillis >= 2 * CHALLENGE_MILLIS) && replace(found, roll.challenged(fresh))) {
                    mark = fresh;
                    verdictAt = Long.MAX_VALUE;
                    markedAt = fibers.millis();
                }
            } catch (CancellationException | BlobException _) {
                // It waits for a store that is down, as a start does.
            }
            fibers.sleep(READ_MILLIS / 2);
        }
    }

    /**
     * For a mark that has just been written again. If an outage of the store held that up, it kept the cluster from answering too,
     * and the cluster's retries may by now be as far apart as the outage was long.
     */
    private long verdictTime(long markedAt) {
        long now = fibers.millis();
        return Math.max(markedAt + CHALLENGE_MILLIS, now + Math.min(now - markedAt, PATIENCE_MILLIS));
    }

    Found read() {
        Found found = stored.read(requests());
        Roll roll = found.roll();
        if (roll != null) incumbent.onRoll(roll);
        return found;
    }

    /** False if another node has changed it since. */
    boolean replace(Found found, Roll next) {
        return stored.replace(requests(), found, next);
    }

    private Requests requests() {
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        return bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline);
    }
}
