package io.sluice.history;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.shard.WriteCounts;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes over time, by the start of each interval that has any. Not thread-safe while it is added to. */
public record WriteSeries(long intervalMillis, SortedMap<Long, WriteCounts> counts) {
    public static final long MINUTE_MILLIS = 60_000;

    public WriteSeries {
        if (intervalMillis <= 0) throw new CorruptDataException("a series of writes has no interval");
    }

    public static WriteSeries by(long intervalMillis) {
        return new WriteSeries(intervalMillis, new TreeMap<>());
    }

    public void add(long atMillis, WriteCounts writes) {
        if (writes.total() > 0)
            counts.merge(atMillis - Math.floorMod(atMillis, intervalMillis), writes, WriteCounts::plus);
    }

    public static WriteSeries readFrom(Decoder in) {
        WriteSeries series = by(in.number());
        for (int left = in.count(); left > 0; left--)
            series.add(in.number() * series.intervalMillis, WriteCounts.readFrom(in));
        return series;
    }

    public void writeTo(Encoder out) {
        out.number(intervalMillis)
                .list(
                        counts.entrySet(),
                        (each, _) -> each.getValue().writeTo(out.number(each.getKey() / intervalMillis)));
    }
}
