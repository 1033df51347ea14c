package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Document;
import io.sluice.write.Revision;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The last revision of each recently deleted document, so that a late write with an older external version cannot
 * revive it. Not thread-safe. Times are milliseconds on this process's monotonic clock.
 */
final class DeleteMarkers {
    static final long KEEP_MILLIS = 60_000;
    private static final int OVERHEAD_BYTES = 160;

    /** Oldest first. */
    private final LinkedHashMap<String, Marker> markers = new LinkedHashMap<>();

    private final AtomicLong heapBytes = new AtomicLong();

    private record Marker(Revision revision, long madeMillis) {}

    @Nullable
    Document find(String id) {
        Marker marker = markers.get(id);
        return marker == null ? null : new Document(id, marker.revision(), null, null);
    }

    /** Takes note of a write: a delete leaves a marker, and anything else removes it. */
    void record(Document written, long nowMillis) {
        if (markers.remove(written.id()) != null) heapBytes.addAndGet(-heapBytes(written.id()));
        if (written.deleted()) put(written.id(), new Marker(written.revision(), nowMillis));
    }

    void expire(long nowMillis) {
        while (!markers.isEmpty() && nowMillis - markers.firstEntry().getValue().madeMillis() >= KEEP_MILLIS) {
            heapBytes.addAndGet(-heapBytes(markers.pollFirstEntry().getKey()));
        }
    }

    /** Any thread may ask. */
    long heapBytes() {
        return heapBytes.get();
    }

    /** Stores ages, since clocks of different machines cannot be compared. Time without a primary does not count. */
    void writeTo(Encoder out, long nowMillis) {
        out.number(markers.size());
        markers.forEach((id, marker) -> {
            marker.revision().writeTo(out.string(id));
            out.number((nowMillis - marker.madeMillis()) / 1000);
        });
    }

    void readFrom(Decoder in, long nowMillis) {
        for (int left = in.count(); left > 0; left--) {
            put(in.string(), new Marker(Revision.readFrom(in), nowMillis - in.count() * 1000L));
        }
    }

    private void put(String id, Marker marker) {
        markers.put(id, marker);
        heapBytes.addAndGet(heapBytes(id));
    }

    private static long heapBytes(String id) {
        return OVERHEAD_BYTES + 2L * id.length();
    }
}
