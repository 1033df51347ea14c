package io.sluice.history;

import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.schema.Tag;
import io.sluice.shard.HistoryContext;
import io.sluice.shard.HistoryContext.MappingId;
import java.util.ArrayList;
import java.util.List;

/** One stretch or point of a shard's history. */
public sealed interface HistoryEntry {
    /** The objects that it needs. */
    default List<String> keys() {
        return List.of();
    }

    /**
     * A checkpoint that uses no pack. It has every record of the entries before it, and perhaps the first few after it.
     *
     * @param atMillis no record in it has a later stamp of the same term
     * @param opensTerm the entries before it may not lead up to it, since a checkpoint can have records that never reached the log
     * @param mapping has every field that the checkpoint uses
     * @param oldestMapping no later record names a lower version
     * @param keptFromMillis the stamp by which it expires, which a primary's slow clock does not make earlier. 0 below feature level 4
     */
    @Tag(0)
    record Waypoint(
            long atMillis,
            boolean opensTerm,
            Pointer checkpoint,
            List<String> keys,
            MappingId mapping,
            long oldestMapping,
            @Tag(1) long keptFromMillis)
            implements HistoryEntry {
        /** Successive waypoints have most of their keys in common. */
        public Waypoint {
            keys = keys.stream().map(String::intern).toList();
        }
    }

    /**
     * Records of one term, in an object that has the form of a log slot.
     *
     * @param lastMillis the highest of their stamps
     * @param minutes their writes, by the minute
     */
    @Tag(1)
    record Chapter(
            String key, long bytes, long firstMillis, long lastMillis, List<MappingUse> mappings, WriteSeries minutes)
            implements HistoryEntry {
        public static Chapter of(String key, long bytes, List<LogSlot.Item> records, HistoryContext historyContext) {
            List<MappingUse> mappings = new ArrayList<>();
            WriteSeries minutes = WriteSeries.by(WriteSeries.MINUTE_MILLIS);
            long first = Long.MAX_VALUE;
            long last = 0;
            for (LogSlot.Item record : records) {
                HistoryContext.Gist gist = historyContext.gistOf(record.payload());
                first = Math.min(first, record.stampMillis());
                last = Math.max(last, record.stampMillis());
                if (mappings.isEmpty() || !mappings.getLast().mapping().equals(gist.mapping()))
                    mappings.add(new MappingUse(gist.mapping(), last));
                minutes.add(record.stampMillis(), gist.writes());
            }
            return new Chapter(key, bytes, first, last, List.copyOf(mappings), minutes);
        }

        @Override
        public List<String> keys() {
            return List.of(key);
        }
    }

    /** A chapter's records name this definition from that instant on. */
    record MappingUse(MappingId mapping, long fromMillis) {}

    /** Records of an earlier term that are still only in its writer's log. The shard is not settled while it has such an entry. */
    @Tag(2)
    record Unread(long term, Owner.LogRange log) implements HistoryEntry {
        /** What stands for it once that log is gone. */
        public Gap asGap() {
            return new Gap(Keys.log(log.writer(), log.from()));
        }
    }

    /** Records may be lost here, with that log slot. Nothing leads across it to the entries before the next waypoint. */
    @Tag(3)
    record Gap(String slotKey) implements HistoryEntry {
        private static final String OF_TERM = " of term ";

        /** Stands for all that a lost list had up to the end of that term. Any entries before it are from an outdated list. */
        public static Gap ofList(String key, long term) {
            return new Gap(key + OF_TERM + term);
        }

        public boolean isOfList() {
            return slotKey.contains(OF_TERM);
        }
    }
}
