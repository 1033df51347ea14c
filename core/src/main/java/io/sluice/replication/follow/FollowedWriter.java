package io.sluice.replication.follow;

import io.sluice.format.Head;
import org.jspecify.annotations.Nullable;

/** Which writer a copy follows, and when its head must next be read. */
final class FollowedWriter {
    /** Leaves two more tries inside the 10 s limit, and keeps an idle cluster at a third of a request per node. */
    private static final long READ_EVERY_MILLIS = 3_000;

    /** Under a very low cap these reads are the largest part of the load. */
    private static final long READ_SPARINGLY_MILLIS = 4_000;

    /** With no hints, reads are also how checkpoints are found. */
    private static final long READ_WITHOUT_HINTS_MILLIS = 1_000;

    private static final long MIN_GAP_MILLIS = 50;

    private @Nullable String writer;
    private long term;
    private Head.@Nullable Entry entry;
    private long entryCounter;
    private boolean forfeited;
    private long hintOverdueAt;
    private long readAt = -READ_EVERY_MILLIS;
    private boolean readSoon;
    private long ownerDueAt;

    /** Null until an owner is known. */
    @Nullable
    String writer() {
        return writer;
    }

    long term() {
        return term;
    }

    /** The newest head entry seen. */
    Head.@Nullable Entry entry() {
        return entry;
    }

    boolean released(long ownerTerm) {
        return entry != null && entry.released() && entry.term() == ownerTerm;
    }

    /** The entry that has ended the term with a final checkpoint, or null. */
    Head.@Nullable Entry finalEntry(long ownerTerm) {
        return released(ownerTerm) && !forfeited ? entry : null;
    }

    void onOwner(long ownerTerm, String ownerWriter) {
        if (ownerTerm <= term) return;
        term = ownerTerm;
        writer = ownerWriter;
        ownerDueAt = 0;
    }

    /** False if the owner record of this term has been asked for lately. */
    boolean takeTurnAtOwner(long now) {
        if (now < ownerDueAt) return false;
        ownerDueAt = now + READ_EVERY_MILLIS - READ_WITHOUT_HINTS_MILLIS;
        return true;
    }

    /** Takes an entry of a stored head, unless a newer one came first. */
    void onEntry(Head head, Head.Entry seen) {
        onOwner(seen.term(), head.writer());
        if (entry == null
                || seen.term() > entry.term()
                || (seen.term() == entry.term() && head.counter() > entryCounter)) {
            entry = seen;
            entryCounter = head.counter();
            forfeited = seen.released() && head.forfeit(seen.shard(), seen.term()) != null;
        }
    }

    void onHint(String from, long now, long heartbeatMillis) {
        if (from.equals(writer)) hintOverdueAt = Math.max(hintOverdueAt, now + heartbeatMillis * 5 / 2);
    }

    void onRead(long sentAt) {
        readAt = sentAt;
        readSoon = false;
    }

    /** A read that was refused for a while proves as much as one that began with its last try. */
    void onAnswered(long sentAt) {
        readAt = Math.max(readAt, sentAt);
    }

    long readAt() {
        return readAt;
    }

    void readSoon() {
        readSoon = true;
    }

    /** @param sparing whether the store is refusing requests, so that only those for proofs should be made */
    long nextReadAt(boolean sparing) {
        if (readSoon) return readAt + MIN_GAP_MILLIS;
        if (sparing) return readAt + READ_SPARINGLY_MILLIS;
        return Math.clamp(hintOverdueAt, readAt + READ_WITHOUT_HINTS_MILLIS, readAt + READ_EVERY_MILLIS);
    }
}
