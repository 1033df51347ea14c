package io.sluice.replication.follow;

import io.sluice.format.Head;
import io.sluice.format.Owner;
import io.sluice.id.CheckpointId;
import io.sluice.replication.message.Acknowledged;
import io.sluice.runtime.Moment;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a copy knows of the acknowledged writes that it lacks, and so since when it may be stale. A write is <i>due</i> one refresh
 * interval after its acknowledgment. The copy cannot see that instant, so it dates each write that it learns of from the last moment
 * at which it knew of all writes. Every moment here is on this node's clocks, and is never later than the truth.
 *
 * <p>It covers the term of the newest checkpoint that the copy has heard of. {@link Proofs} rule out later terms, since a primary
 * publishes before it acknowledges a write. {@code model/unseen-writes.pml} and {@code raised-interval.pml} check this. Any thread may
 * call {@link #currentAsOf()}.
 */
final class UnseenWrites {
    /** Where a log ends that may still grow. */
    private static final long OPEN = Long.MAX_VALUE;

    /** A copy that is this far behind jumps to the newest checkpoint, so the times between are of no use. */
    private static final int MAX_PENDING = 1_024;

    /** Nothing stored says which interval an index had, so one that the copy may have missed counts as the shortest possible. */
    private static final long ANY_INTERVAL = 0;

    /** The writes of a checkpoint, and those of its term up to a sequence number. */
    private record Position(CheckpointId checkpoint, long seqNo) {}

    /** The writes up to that position, apart from those of earlier entries. */
    private record Pending(Position upTo, Moment acknowledgedAfter, long refreshMillis) {}

    private final Moment longAgo;
    private final LongSupplier refreshMillis;
    private final List<Pending> pending = new ArrayList<>();
    private Position applied = new Position(CheckpointId.NONE, -1);

    /** The copy has, or {@link #pending} lists, every write up to here. No other was acknowledged before {@link #knownAsOf}. */
    private Position known = applied;

    private Moment knownAsOf;

    /** The shortest interval since {@link #knownAsOf}, which a write that it does not know of may have been taken under. */
    private long shortestMillis = ANY_INTERVAL;

    private long lastSeenMillis = ANY_INTERVAL;
    private Moment raisedBy;
    private Moment lastProven;

    /** The last write that it has read in the log and given a shorter interval than today's, or -1. */
    private long doubtedSeqNo = -1;

    /** The slots that may hold acknowledged writes beyond {@link #known}, or null if there can be none. */
    private Owner.@Nullable LogRange unread;

    /** Some of those slots, each with a moment after which it was still free. */
    private final NavigableMap<Long, Moment> freeSlots = new TreeMap<>();

    private volatile Moment currentAsOf;

    /** @param refreshMillis as {@link Freshness#dueAfterMillis} */
    UnseenWrites(Moment now, LongSupplier refreshMillis) {
        this.longAgo = now.plus(-Freshness.UNKNOWN_AGE_MILLIS);
        this.refreshMillis = refreshMillis;
        this.knownAsOf = longAgo;
        this.raisedBy = longAgo;
        this.lastProven = now;
        this.currentAsOf = longAgo;
    }

    /** The slots that may hold acknowledged writes which the entry's checkpoint lacks, or null if there are none. */
    static Owner.@Nullable LogRange logOf(Head head, Head.Entry entry) {
        if (!entry.released()) return new Owner.LogRange(head.writer(), head.logStart(), OPEN);
        Head.Forfeit forfeit = head.forfeit(entry.shard(), entry.term());
        return forfeit == null ? null : forfeit.log();
    }

    /** A moment at which the applied checkpoint was the latest, or newer than that, and lacked no write that was due. */
    Moment currentAsOf() {
        return currentAsOf;
    }

    /** Brings {@link #currentAsOf()} up to date, given the copy's proof of its checkpoint. */
    void review(Moment proven) {
        // A node that was paused or cut off may have missed changes of the catalog.
        if (proven.millis() - lastProven.millis() > Freshness.LIMIT_MILLIS)
            lastSeenMillis = shortestMillis = ANY_INTERVAL;
        lastProven = lastProven.orYounger(proven);
        if (applied.checkpoint().term() > term()) return;
        long interval = refreshMillis.getAsLong();
        Moment bound = unread == null ? proven : proven.orEarlier(knownAsOf.plus(shortestInterval()));
        for (Pending writes : pending)
            bound = bound.orEarlier(writes.acknowledgedAfter().plus(Math.min(writes.refreshMillis(), interval)));
        // It never falls, so writes that a lowered interval makes due at once still get their time to be published.
        currentAsOf = currentAsOf.orYounger(bound);
    }

    /** A moment up to which that checkpoint, with the later writes up to that one, has all that were acknowledged. Null if it is older than the applied. */
    @Nullable
    Moment completeAsOf(CheckpointId checkpoint, long seqNo, Moment proven) {
        if (applied.checkpoint().isAfter(checkpoint)) return null;
        Moment bound = unread == null ? proven : proven.orEarlier(knownAsOf);
        for (Pending writes : pending) {
            if (writes.upTo().checkpoint().isAfter(checkpoint) || writes.upTo().seqNo() > seqNo)
                bound = bound.orEarlier(writes.acknowledgedAfter());
        }
        return bound;
    }

    /** The last write that it knows of, or -1. */
    long knownSeqNo() {
        return Math.max(known.seqNo(), applied.seqNo());
    }

    void onApplied(CheckpointId checkpoint, long maxSeqNo) {
        if (checkpoint.isAfter(applied.checkpoint())) applied = new Position(checkpoint, maxSeqNo);
        pending.removeIf(writes -> !lacks(writes.upTo()));
    }

    /**
     * The bucket has shown that each acknowledged write which the checkpoint lacks, in its term, is in that range of a log.
     *
     * @param log null if there is none
     * @param proven the copy's proof so far
     * @return whether that is the first news of the term
     */
    boolean onCheckpoint(CheckpointId checkpoint, Owner.@Nullable LogRange log, @Nullable Moment proven) {
        boolean newTerm = checkpoint.term() > term();
        if (newTerm) {
            pending.clear();
            freeSlots.clear();
            known = new Position(checkpoint, -1);
            add(longAgo, shortestInterval());
            doubtedSeqNo = -1;
            // The term acknowledged no write while an earlier term's checkpoint was the latest.
            knownAsOf = proven != null && applied.checkpoint().term() < term() ? proven : longAgo;
            // Whatever the last term's writer has said since a raise, this term may have taken writes before it.
            if (knownAsOf.millis() < raisedBy.millis()) shortestMillis = ANY_INTERVAL;
            setUnread(log);
        } else if (checkpoint.term() == term() && unread != null) {
            if (log == null || log.from() > unread.from()) learn(checkpoint, -1, knownAsOf, shortestInterval());
            setUnread(log == null ? null : overlap(unread, log));
        }
        return newTerm;
    }

    private static Owner.LogRange overlap(Owner.LogRange one, Owner.LogRange other) {
        return new Owner.LogRange(one.writer(), Math.max(one.from(), other.from()), Math.min(one.to(), other.to()));
    }

    /** Takes the writer's answer to a question that was sent at {@code askedAt}. */
    void onAnswer(Acknowledged.Shard answer, long slots, Moment askedAt) {
        if (answer.published().term() != term()) return;
        learn(answer.published(), -1, knownAsOf, shortestInterval());
        Moment firstUnpublished = askedAt.plus(-answer.ageMillis());
        learn(answer.published(), answer.maxSeqNo(), knownAsOf.orYounger(firstUnpublished), answer.refreshMillis());
        // Only the writer knows how old a write is that this copy first met in the log, and which interval it had.
        if (!known.checkpoint().isAfter(applied.checkpoint()) && knownAsOf.millis() <= askedAt.millis())
            pending.replaceAll(writes -> new Pending(
                    writes.upTo(), writes.acknowledgedAfter().orYounger(firstUnpublished), answer.refreshMillis()));
        knownAsOf = knownAsOf.orYounger(askedAt);
        if (unread != null && slots > unread.from()) setUnread(unread.startingAt(slots));
    }

    /** The next unread slot has been read, and has the term's writes up to {@code maxSeqNo}, or none if that is -1. */
    void onSlot(long maxSeqNo) {
        if (unread == null) return;
        long interval = shortestInterval();
        if (interval < lastSeenMillis && maxSeqNo > Math.max(known.seqNo(), applied.seqNo())) doubtedSeqNo = maxSeqNo;
        learn(known.checkpoint(), maxSeqNo, knownAsOf, interval);
        setUnread(unread.startingAt(unread.from() + 1));
    }

    /** The next unread slot was free at some time after {@code readAt}, or is the seal. */
    void onEndOfLog(boolean sealed, Moment readAt) {
        // A gap in a range that is known to be stored is a loss, and may have been anything.
        if (unread == null || unread.to() != OPEN) return;
        knownAsOf = knownAsOf.orYounger(readAt);
        if (sealed) unread = null;
    }

    /** A later slot was free at some time after {@code readAt}. Writes are acknowledged in the log's order, so all from before are in earlier ones. */
    void onFreeSlot(long slot, Moment readAt) {
        if (unread == null || unread.to() != OPEN) return;
        freeSlots.put(slot, readAt);
        setUnread(unread);
    }

    /**
     * A record does not say which interval it had, so one from just after a raise counts as one from before. Its primary may be in no
     * hurry, and must be asked to publish it. Returns the last such write since the previous call, or -1.
     */
    long takeDoubted() {
        long doubted = doubtedSeqNo;
        doubtedSeqNo = -1;
        return doubted;
    }

    long term() {
        return known.checkpoint().term();
    }

    Owner.@Nullable LogRange unread() {
        return unread;
    }

    /**
     * For how long a write that it does not know of may have been due, or 0 if knowing more would not help. That is so while it lacks a
     * write that is not published, and that falls due no later.
     */
    long blindForMillis() {
        long interval = shortestInterval();
        boolean awaitsPublishing = lacks(known)
                && !known.checkpoint().isAfter(applied.checkpoint())
                && pending.stream().anyMatch(writes -> Math.min(writes.refreshMillis(), lastSeenMillis) <= interval);
        return unread == null || awaitsPublishing ? 0 : knownAsOf.plus(interval).ageMillis();
    }

    /** Since it last knew of all writes. */
    long unwatchedMillis() {
        return knownAsOf.ageMillis();
    }

    /** The interval may have changed, and may change back before anything else asks for it. */
    void onCatalog() {
        shortestInterval();
    }

    /** A raised interval counts only once it knows of all the writes from before it heard of that. So does the first that it sees. */
    private long shortestInterval() {
        long interval = refreshMillis.getAsLong();
        if (interval > lastSeenMillis) raisedBy = Moment.now(longAgo.clock());
        lastSeenMillis = interval;
        shortestMillis = knownAsOf.millis() >= raisedBy.millis() ? interval : Math.min(shortestMillis, interval);
        return shortestMillis;
    }

    private void setUnread(Owner.@Nullable LogRange log) {
        unread = log == null || log.from() >= log.to() ? null : log;
        while (unread != null && !freeSlots.isEmpty() && freeSlots.firstKey() <= unread.from())
            knownAsOf = knownAsOf.orYounger(freeSlots.pollFirstEntry().getValue());
    }

    private void learn(CheckpointId checkpoint, long seqNo, Moment acknowledgedAfter, long interval) {
        if (!checkpoint.isAfter(known.checkpoint()) && seqNo <= known.seqNo()) return;
        known = new Position(
                checkpoint.isAfter(known.checkpoint()) ? checkpoint : known.checkpoint(),
                Math.max(seqNo, known.seqNo()));
        add(acknowledgedAfter, interval);
    }

    private void add(Moment acknowledgedAfter, long interval) {
        if (!lacks(known)) return;
        if (pending.size() < MAX_PENDING) {
            pending.add(new Pending(known, acknowledgedAfter, interval));
            return;
        }
        Pending last = pending.removeLast();
        pending.add(new Pending(known, last.acknowledgedAfter(), Math.min(interval, last.refreshMillis())));
    }

    private boolean lacks(Position position) {
        return position.checkpoint().isAfter(applied.checkpoint()) || position.seqNo() > applied.seqNo();
    }
}
