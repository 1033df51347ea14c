package io.sluice.history;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.history.HistoryEntry.Chapter;
import io.sluice.history.HistoryEntry.Waypoint;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The list of all that one shard keeps for rewinds, oldest first. Only its primary writes it, with {@code If-Match}, and each term
 * does so before it publishes. So a deposed primary can drop nothing from it, and a term that kept no history shows.
 *
 * @param revision makes each version's bytes differ from all before
 * @param term of the primary that wrote it
 * @param followsTerm of the checkpoint that this term started from
 * @param nextSlot the term's records in earlier slots of its writer's log are all in the entries
 */
public record HistoryManifest(
        long revision, long term, String writer, long followsTerm, long nextSlot, List<HistoryEntry> entries) {
    public static final HistoryManifest NONE = new HistoryManifest(0, 0, "", 0, 0, List.of());

    public HistoryManifest {
        entries = List.copyOf(entries);
    }

    /** Whether it has missed no term, given the last that has published. */
    public boolean reaches(long publishedTerm) {
        return !entries.isEmpty() && (publishedTerm == term || publishedTerm == followsTerm);
    }

    /** Of this list and that in the spare place, the one that counts. */
    public HistoryManifest orLater(HistoryManifest spare) {
        return spare.term >= term ? spare : this;
    }

    /** Whether it goes on from a list that was lost. What that one may name must stay, until this has expired its own start. */
    public boolean lacksStart() {
        return lastLoss() >= 0;
    }

    /** The part that follows the last lost list. */
    public HistoryManifest sinceLoss() {
        return with(entries.subList(lastLoss() + 1, entries.size()));
    }

    private int lastLoss() {
        for (int i = entries.size() - 1; i >= 0; i--)
            if (entries.get(i) instanceof HistoryEntry.Gap gap && (i == 0 || gap.isOfList())) return i;
        return -1;
    }

    /** Why it {@link #lacksStart}, or null. */
    public @Nullable String loss() {
        return lacksStart() && entries.get(lastLoss()) instanceof HistoryEntry.Gap gap
                ? gap.slotKey() + " is damaged or missing, so no rewind reaches that term until it is put back"
                : null;
    }

    /**
     * The first instant that it reaches. A waypoint with a lower stamp than those before it shows that some clock was wrong. It is
     * believed if the clock has stayed behind theirs since: until now, or for over a minute.
     */
    public long beginsAt(long nowMillis) {
        long earliest = each(Waypoint.class).findFirst().orElseThrow().atMillis();
        long doubted = earliest;
        for (HistoryEntry entry : entries) {
            if (entry instanceof Waypoint point && point.atMillis() < doubted) doubted = point.atMillis();
            long stamp = stampOf(entry, Long.MIN_VALUE);
            if (nowMillis < earliest || (stamp > doubted + WriteSeries.MINUTE_MILLIS && stamp < earliest))
                earliest = doubted;
        }
        return earliest;
    }

    public HistoryManifest inTerm(long nextTerm, String nextWriter, long publishedTerm) {
        return new HistoryManifest(revision, nextTerm, nextWriter, publishedTerm, 0, entries);
    }

    public HistoryManifest withRevision(long next) {
        return new HistoryManifest(next, term, writer, followsTerm, nextSlot, entries);
    }

    public HistoryManifest upToSlot(long slot) {
        return new HistoryManifest(revision, term, writer, followsTerm, slot, entries);
    }

    public HistoryManifest with(List<HistoryEntry> next) {
        return new HistoryManifest(revision, term, writer, followsTerm, nextSlot, next);
    }

    public HistoryManifest plus(List<? extends HistoryEntry> later) {
        return with(Stream.concat(entries.stream(), later.stream()).toList());
    }

    public HistoryManifest replacing(HistoryEntry old, List<HistoryEntry> replacement) {
        List<HistoryEntry> next = new ArrayList<>(entries);
        int place = next.lastIndexOf(old);
        next.remove(place);
        next.addAll(place, replacement);
        return with(next);
    }

    public <T extends HistoryEntry> Stream<T> each(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast);
    }

    public Stream<String> keys() {
        return entries.stream().flatMap(entry -> entry.keys().stream());
    }

    /**
     * Without what only instants before the retention need. A stamp from as far ahead is a clock's mistake, and holds nothing up.
     *
     * @param isOld whether a waypoint is known to be older than the retention, which its stamp alone does not prove
     */
    public HistoryManifest expiredAt(long nowMillis, long retentionMillis, Predicate<Waypoint> isOld) {
        int first = 0;
        for (int i = 0; i < entries.size(); i++) {
            long stamp = stampOf(entries.get(i), nowMillis);
            if (stamp > nowMillis - retentionMillis && stamp <= nowMillis + retentionMillis) break;
            if (entries.get(i) instanceof Waypoint point && stamp < nowMillis && isOld.test(point)) first = i;
        }
        return first == 0 ? this : with(entries.subList(first, entries.size()));
    }

    private static long stampOf(HistoryEntry entry, long ifUnread) {
        return switch (entry) {
            case Waypoint point -> point.atMillis();
            case Chapter chapter -> chapter.lastMillis();
            case HistoryEntry.Unread _ -> ifUnread;
            case HistoryEntry.Gap _ -> Long.MIN_VALUE;
        };
    }

    /** The shard's list or an earlier one, or null if none is found. For fibers only. */
    public static @Nullable HistoryManifest read(Fibers fibers, Requests requests, ShardId shard) {
        for (String key : List.of(Keys.history(shard), Keys.spareHistory(shard))) {
            BlobStore.Blob blob = requests.get(key);
            if (blob == null) return null;
            HistoryManifest found = fibers.call(
                    () -> Stored.of(key, blob, HistoryManifest::decode).value());
            if (found.term > 0) return found;
        }
        return null;
    }

    public byte[] encode() {
        return Envelope.HISTORY.wrapPacked(Records.toBytes(this));
    }

    public static HistoryManifest decode(byte[] bytes) {
        return Records.fromStoredBytes(Envelope.HISTORY.unwrapPacked(bytes), HistoryManifest.class);
    }
}
