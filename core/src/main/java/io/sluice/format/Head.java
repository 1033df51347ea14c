package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
 */
public record Head(
        String writer,
        long counter,
        boolean sealed,
        long logStart,
        long logEnd,
        List<Entry> entries,
        List<Forfeit> forfeits,
        List<Unarchived> unarchived,
        @Nullable Testimony testimony) {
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
            List<List<StoredFile>> merges) {

        public long term() {
            return checkpoint.id().term();
        }

        private static Entry readFrom(Decoder in) {
            return new Entry(
                    ShardId.readFrom(in),
                    Pointer.readFrom(in),
                    in.flag(),
                    in.flag(),
                    in.strings(),
                    in.strings(),
                    in.list(StoredFile::readAll));
        }

        private void writeTo(Encoder out) {
            shard.writeTo(out);
            checkpoint.writeTo(out);
            out.flag(released).flag(settled).strings(copies).strings(leaving).list(merges, StoredFile::writeAll);
        }
    }

    /**
     * A term that this writer gave up without a final checkpoint, as when the shard's index failed. It will publish and
     * acknowledge nothing more in that term, so the shard may be claimed without sealing it. The shard's entry, if the term has one,
     * is released.
     *
     * @param log the slots with the records that the entry's checkpoint lacks, all stored; null if there are none
     */
    public record Forfeit(ShardId shard, long term, Owner.@Nullable LogRange log) {
        private static Forfeit readFrom(Decoder in) {
            return new Forfeit(ShardId.readFrom(in), in.number(), in.optional(Owner.LogRange::readFrom));
        }

        private void writeTo(Encoder out) {
            shard.writeTo(out);
            out.number(term).optional(log, Owner.LogRange::writeTo);
        }
    }

    /** The stored slots that may have records of a term which its shard's history lacks. They are kept for whoever has the shard. */
    public record Unarchived(ShardId shard, long term, Owner.LogRange log) {
        private static Unarchived readFrom(Decoder in) {
            return new Unarchived(ShardId.readFrom(in), in.number(), Owner.LogRange.readFrom(in));
        }

        private void writeTo(Encoder out) {
            shard.writeTo(out);
            log.writeTo(out.number(term));
        }
    }

    /**
     * How to learn the log's length, once some witness of it may have missed a slot.
     *
     * @param storedSlots so many had been stored when this head was sent
     * @param reliable each of these nodes has heard of every later slot that was acknowledged
     */
    public record Testimony(long storedSlots, List<String> reliable) {
        private static Testimony readFrom(Decoder in) {
            return new Testimony(in.number(), in.strings());
        }

        private void writeTo(Encoder out) {
            out.number(storedSlots).strings(reliable);
        }
    }

    /** Every shard's entry is looked up in every head, and a writer may have thousands. */
    public Head {
        entries = entries.stream().sorted(Comparator.comparing(Entry::shard)).toList();
    }

    public static Head empty(String writer) {
        return new Head(writer, 0, false, 0, LOG_OPEN, List.of(), List.of(), List.of(), null);
    }

    public @Nullable Entry entry(ShardId shard) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = entries.get(middle).shard().compareTo(shard);
            if (order == 0) return entries.get(middle);
            if (order < 0) low = middle + 1;
            else high = middle;
        }
        return null;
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
                writer, counter + 1, false, nextLogStart, LOG_OPEN, nextEntries, nextForfeits, unarchived, testimony);
    }

    public Head keeping(List<Unarchived> next) {
        return new Head(writer, counter, sealed, logStart, logEnd, entries, forfeits, next, testimony);
    }

    public Head testifying(@Nullable Testimony next) {
        return new Head(writer, counter, sealed, logStart, logEnd, entries, forfeits, unarchived, next);
    }

    public Head seal(long nextLogEnd) {
        return new Head(writer, counter + 1, true, logStart, nextLogEnd, entries, forfeits, unarchived, testimony);
    }

    public byte[] encode() {
        return Envelope.HEAD.wrap(out -> {
            out.string(writer)
                    .number(counter)
                    .flag(sealed)
                    .number(logStart)
                    .number(logEnd + 1)
                    .list(entries, Entry::writeTo)
                    .list(forfeits, Forfeit::writeTo);
            boolean testifies = testimony != null && out.atLevelTwo();
            if (testifies || !unarchived.isEmpty()) out.list(unarchived, Unarchived::writeTo);
            if (testifies) Objects.requireNonNull(testimony).writeTo(out);
        });
    }

    /** So that the release which stored it can still read it. Every format begins alike. */
    public static byte[] sealInItsFormat(byte[] stored) {
        Decoder in = Envelope.HEAD.unwrap(stored);
        return Envelope.HEAD.wrap(in.format(), out -> {
            out.string(in.string()).number(in.number() + 1).flag(true);
            var _ = in.flag();
            out.raw(stored, stored.length - Integer.BYTES - in.remaining(), in.remaining());
        });
    }

    public static Head decode(byte[] bytes) {
        Decoder in = Envelope.HEAD.unwrap(bytes);
        return new Head(
                in.string(),
                in.number(),
                in.flag(),
                in.number(),
                in.number() - 1,
                in.list(Entry::readFrom),
                in.format() == 1 ? List.of() : in.list(Forfeit::readFrom),
                in.remaining() == 0 ? List.of() : in.list(Unarchived::readFrom),
                in.remaining() == 0 ? null : Testimony.readFrom(in));
    }
}
