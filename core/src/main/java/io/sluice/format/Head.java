package io.sluice.format;

import io.sluice.binary.Formats;
import io.sluice.id.ShardId;
import io.sluice.schema.Appended;
import io.sluice.schema.EncodedBy;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Records;
import io.sluice.schema.Since;
import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one writer has published. A checkpoint is published at the instant a head that names it is stored, and the
 * writer is deposed at the instant its head is sealed.
 *
 * @param counter rises with each write, so that no two versions have the same bytes or ETag
 * @param logStart every record in an earlier slot is in one of these checkpoints, or in the log of a forfeit
 * @param logEnd the slot of the log's seal, noted before the log is removed; otherwise {@link #LOG_OPEN}
 * @param testimony null if every node that was told of the log has heard of each slot that was acknowledged
 * @param withheld in a sealed head, the places in {@code entries}, rising, of shards that nobody may claim yet. It only ever shrinks
 */
public record Head(
        String writer,
        long counter,
        boolean sealed,
        long logStart,
        @PlusOne long logEnd,
        List<Entry> entries,
        @Since(2) List<Forfeit> forfeits,
        @Tag(1) @Appended List<Unarchived> unarchived,
        @Tag(2) @Appended @Nullable Testimony testimony,
        @Tag(value = 3, critical = true) List<Integer> withheld,
        UnknownFields unknown) {
    public static final long LOG_OPEN = -1;

    /**
     * One shard, in the term of its checkpoint.
     *
     * @param released the checkpoint is final, and anybody may claim the shard without sealing this writer
     * @param settled no copy still needs a pack or log of an earlier term
     * @param copies the nodes that may serve the shard
     * @param leaving nodes dropped from {@code copies} so lately that they may still be serving
     * @param merges merged segments that a later checkpoint will use, each as its files in one object
     */
    public record Entry(
            ShardId shard,
            Pointer checkpoint,
            boolean released,
            boolean settled,
            List<String> copies,
            List<String> leaving,
            List<@EncodedBy(StoredFile.FileList.class) List<StoredFile>> merges) {

        public long term() {
            return checkpoint.id().term();
        }
    }

    /**
     * A term that this writer gave up without a final checkpoint, as when the shard's index failed. It will publish and
     * acknowledge nothing more in that term, so the shard may be claimed without sealing it. The shard's entry, if the term has one,
     * is released.
     *
     * @param log the slots with the records that the entry's checkpoint lacks, all stored; null if there are none
     */
    public record Forfeit(ShardId shard, long term, Owner.@Nullable LogRange log) {}

    /** The stored slots that may have records of a term which its shard's history lacks. They are kept for whoever has the shard. */
    public record Unarchived(ShardId shard, long term, Owner.LogRange log) {}

    /**
     * How to learn the log's length, once some witness of it may have missed a slot.
     *
     * @param storedSlots so many had been stored when this head was sent
     * @param reliable each of these nodes has heard of every later slot that was acknowledged
     */
    public record Testimony(long storedSlots, List<String> reliable) {}

    /** Every shard's entry is looked up in every head, and a writer may have thousands. */
    public Head {
        entries = entries.stream().sorted(Comparator.comparing(Entry::shard)).toList();
    }

    public static Head empty(String writer) {
        return new Head(
                writer, 0, false, 0, LOG_OPEN, List.of(), List.of(), List.of(), null, List.of(), UnknownFields.NONE);
    }

    public @Nullable Entry entry(ShardId shard) {
        int place = placeOf(shard);
        return place < 0 ? null : entries.get(place);
    }

    /** Whether nobody can have claimed the shard while this was the stored head. */
    public boolean holds(ShardId shard) {
        Entry entry = entry(shard);
        return entry != null && holds(entry);
    }

    /** The same for one of its entries. */
    public boolean holds(Entry entry) {
        return !entry.released() && (!sealed || withholds(entry.shard()));
    }

    public boolean withholds(ShardId shard) {
        return !withheld.isEmpty() && Collections.binarySearch(withheld, placeOf(shard)) >= 0;
    }

    private int placeOf(ShardId shard) {
        int place = ShardId.firstFrom(shard, entries, Entry::shard);
        return place < entries.size() && entries.get(place).shard().equals(shard) ? place : -1;
    }

    /** The shard's entry if it is of that term. A shard can return to an earlier writer, whose old entry is void. */
    public @Nullable Entry entry(ShardId shard, long term) {
        Entry entry = entry(shard);
        return entry != null && entry.term() == term ? entry : null;
    }

    public @Nullable Forfeit forfeit(ShardId shard, long term) {
        return forfeits.stream()
                .filter(it -> it.shard().equals(shard) && it.term() == term)
                .findFirst()
                .orElse(null);
    }

    public Owner.@Nullable LogRange unarchived(ShardId shard, long term) {
        for (Unarchived each : unarchived) {
            if (each.shard().equals(shard) && each.term() == term) return each.log();
        }
        return null;
    }

    /** No takeover and no history can need an earlier slot. */
    public long firstSlotKept() {
        return Stream.concat(
                        forfeits.stream().map(Forfeit::log).filter(Objects::nonNull),
                        unarchived.stream().map(Unarchived::log))
                .mapToLong(Owner.LogRange::from)
                .reduce(logStart, Math::min);
    }

    public Head next(long nextLogStart, List<Entry> nextEntries, List<Forfeit> nextForfeits) {
        return new Head(
                writer,
                counter + 1,
                false,
                nextLogStart,
                LOG_OPEN,
                nextEntries,
                nextForfeits,
                unarchived,
                testimony,
                withheld,
                unknown);
    }

    /** For a hint about an unsealed head: it says the same of those entries, and nothing of other shards. It is never stored. */
    public Head only(List<Entry> some) {
        return new Head(writer, counter, sealed, logStart, logEnd, some, forfeits, List.of(), null, List.of(), unknown);
    }

    public Head keeping(List<Unarchived> next) {
        return new Head(
                writer, counter, sealed, logStart, logEnd, entries, forfeits, next, testimony, withheld, unknown);
    }

    public Head testifying(@Nullable Testimony next) {
        return new Head(
                writer, counter, sealed, logStart, logEnd, entries, forfeits, unarchived, next, withheld, unknown);
    }

    public Head seal(long nextLogEnd) {
        return new Head(
                writer,
                counter + 1,
                true,
                logStart,
                nextLogEnd,
                entries,
                forfeits,
                unarchived,
                testimony,
                withheld,
                unknown);
    }

    /** Sealed, with those shards free to claim. Of the others it withholds all that it holds now. */
    public Head freeing(Set<ShardId> shards) {
        List<Integer> rest = (sealed
                        ? withheld.stream()
                        : IntStream.range(0, entries.size()).boxed())
                .filter(place -> !entries.get(place).released()
                        && !shards.contains(entries.get(place).shard()))
                .toList();
        return new Head(
                writer, counter + 1, true, logStart, logEnd, entries, forfeits, unarchived, testimony, rest, unknown);
    }

    public byte[] encode() {
        return encode(Formats.written());
    }

    public byte[] encode(int format) {
        return Envelope.HEAD.wrap(format, out -> Records.write(this, out));
    }

    public static Head decode(byte[] bytes) {
        return Envelope.HEAD.decode(bytes, Head.class);
    }
}
