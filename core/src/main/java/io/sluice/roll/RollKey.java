package io.sluice.roll;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll.Version;
import io.sluice.format.Roll.Vote;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One of the roll's keys, as it was at some time after {@code sentAt}. For fibers only.
 *
 * <p>A key is created with no vote and a random bidder, and votes only once its {@linkplain Keys#rollKeyBegun mark} is a copy of that
 * first state. So a missing key without a mark has never voted. {@code model/roll-creation.pml} checks this.
 */
record RollKey(String key, Vote vote, Condition unchanged, Moment sentAt, SeenKeys seen) {
    /** A ballot is one above a promise that its node has seen, so none is this far ahead of two keys. */
    private static final long FENCE_BALLOTS = 1 << 20;

    static RollKey fetch(Fibers fibers, Requests requests, String key, SeenKeys seen) {
        boolean existed = seen.existed(key);
        Moment firstSentAt = Moment.now(fibers);
        Requests.Dated<Blob> read = requests.getDated(key);
        if (read == null) {
            RollKey blank = new RollKey(key, Vote.BLANK, Condition.ABSENT, firstSentAt, seen);
            if (existed) return blank.rebuilt(fibers, requests);
            if (requests.get(Keys.rollKeyBegun(key)) == null) return blank.toBeCreated(fibers);
            // It was lost, or has been created since the read. Another read tells which.
            seen.onFound(key);
            return fetch(fibers, requests, key, seen);
        }
        seen.onFound(key);
        return whole(fibers, requests, key, read.value(), read.sentAt(), seen);
    }

    boolean isMissing() {
        return unchanged.equals(Condition.ABSENT);
    }

    /** The highest promise and the newest version among them. */
    static Vote furthest(List<Vote> votes) {
        return new Vote(
                votes.stream().mapToLong(Vote::promised).max().orElseThrow(),
                0,
                votes.stream()
                        .map(Vote::accepted)
                        .max(Comparator.comparingLong(Version::ballot))
                        .orElseThrow());
    }

    /** Applies a rule to the key in one atomic step. A rule that leaves a vote alone must leave all later ones alone too. */
    RollKey update(Fibers fibers, Requests requests, UnaryOperator<Vote> rule) {
        Vote next = rule.apply(vote);
        if (next.equals(vote)) return this;
        return write(fibers, requests, isMissing() && hasNeverVoted() ? vote : next)
                .update(fibers, requests, rule);
    }

    /** Stores its own vote again, unless the key has changed. */
    RollKey writtenAgain(Fibers fibers, Requests requests) {
        return write(fibers, requests, vote);
    }

    /** Returns what the key then holds, which may be another node's vote. */
    private RollKey write(Fibers fibers, Requests requests, Vote next) {
        return switch (requests.write(key, next.encode(), unchanged)) {
            case Requests.Outcome.Won won -> {
                seen.onWhole(key, next.promised());
                yield new RollKey(key, next, new Condition.Matches(won.etag()), sentAt, seen).marked(fibers, requests);
            }
            case Requests.Outcome.Lost lost -> whole(fibers, requests, key, lost.stored(), sentAt, seen);
        };
    }

    private static RollKey whole(
            Fibers fibers, Requests requests, String key, Blob blob, Moment sentAt, SeenKeys seen) {
        Optional<Vote> vote = decode(blob);
        RollKey found = new RollKey(key, vote.orElse(Vote.BLANK), new Condition.Matches(blob.etag()), sentAt, seen);
        if (vote.isEmpty()) return found.rebuilt(fibers, requests);
        seen.onWhole(key, found.vote().promised());
        return found.marked(fibers, requests);
    }

    /** A missing key that has never voted, with the state in which it is to be created. */
    private RollKey toBeCreated(Fibers fibers) {
        var first = new Vote(0, fibers.random().nextLong() | 1, Vote.BLANK.accepted());
        return new RollKey(key, first, unchanged, sentAt, seen);
    }

    private boolean hasNeverVoted() {
        return isFirstState(vote);
    }

    static boolean mayHaveVoted(@Nullable Blob stored) {
        return stored != null && decode(stored).filter(RollKey::isFirstState).isEmpty();
    }

    private static boolean isFirstState(Vote vote) {
        return vote.promised() == 0 && vote.bidder() != 0;
    }

    /** Stores the mark of a key that was just created. A different mark shows that the key has been lost, and created again. */
    private RollKey marked(Fibers fibers, Requests requests) {
        if (!hasNeverVoted()) return this;
        return requests.write(Keys.rollKeyBegun(key), vote.encode(), Condition.ABSENT) instanceof Requests.Outcome.Won
                ? this
                : rebuilt(fibers, requests);
    }

    /**
     * A lost vote may have made a majority with either of the other keys, so this one has no say until it is rebuilt from both. A round
     * that is under way may still count on that vote, so they first promise a ballot that ends it. {@code model/roll-repair.pml} checks this.
     */
    private RollKey rebuilt(Fibers fibers, Requests requests) {
        List<RollKey> others = readOthers(fibers, requests);
        if (others.size() == 1) {
            // A key that is not there takes no fence, so it is read again as late as one that is slow to take it.
            fibers.sleep(Quorum.SLOW_MILLIS);
            others = readOthers(fibers, requests);
        }
        if (others.isEmpty()) return isMissing() ? this : write(fibers, requests, Vote.BLANK);
        long fence = seen.fenceFor(
                key, furthest(others.stream().map(RollKey::vote).toList()).promised() + FENCE_BALLOTS);
        List<Vote> votes = fibers.map(others, others.size(), other -> other.voteAfterFence(fibers, requests, fence));
        return write(fibers, requests, furthest(votes));
    }

    private List<RollKey> readOthers(Fibers fibers, Requests requests) {
        List<String> names =
                Keys.ROLL.stream().filter(other -> !other.equals(key)).toList();
        return fibers.map(names, names.size(), other -> readIfWhole(requests, other)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** A key that is slow to take it is only read again. The repair must end with the round that began it, or each would end the next. */
    private Vote voteAfterFence(Fibers fibers, Requests requests, long fence) {
        long deadline = fibers.millis() + Quorum.SLOW_MILLIS;
        CompletableFuture<RollKey> fenced = fibers.supply(() -> update(
                fibers,
                requests.onlyWhile(() -> fibers.millis() <= deadline),
                old -> old.promised() < fence ? new Vote(fence, 0, old.accepted()) : old));
        return fibers.waitFor(fenced, Quorum.SLOW_MILLIS)
                ? fibers.await(fenced).vote()
                : readIfWhole(requests, key).orElse(this).vote();
    }

    private Optional<RollKey> readIfWhole(Requests requests, String other) {
        Blob blob = requests.get(other);
        return blob == null
                ? Optional.empty()
                : decode(blob)
                        .map(found -> new RollKey(other, found, new Condition.Matches(blob.etag()), sentAt, seen))
                        .filter(found -> !found.hasNeverVoted());
    }

    private static Optional<Vote> decode(Blob blob) {
        try {
            return Optional.of(Vote.decode(blob.bytes()));
        } catch (CorruptDataException _) {
            return Optional.empty();
        }
    }
}
