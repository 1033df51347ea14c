package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.index.writer.MarkerFiles;
import io.sluice.write.Document;
import io.sluice.write.MarkerKey;
import io.sluice.write.MarkerScope;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last revision of each recently deleted document, so that a late write with an older external version cannot revive it.
 * The newest few ride in the writer state, and the rest lie in files of the checkpoint, so there may be any number. A marker
 * counts only while its id has no document.
 *
 * <p>A rebuild reads them to learn which ids may have a copy in a shard where they no longer belong. So a change of routing key leaves one
 * too, a new document leaves its id's marker alone, and expired markers can be <em>held</em>.
 *
 * <p>Markers are timed by the <em>shard's clock</em>, which runs while the shard has a primary and is handed from one to the
 * next, since the clocks of different machines cannot be compared. Callers give this process's monotonic time. Not thread-safe.
 */
final class DeleteMarkers {
    /** Every manifest repeats the recent markers, so they move to a file once they cost about as much as one does. */
    private static final int MAX_RECENT_BYTES = 16 << 10;

    private static final int BYTES_BESIDE_ID = 10;

    /** A marker's objects and its entry in a map. */
    private static final int HEAP_BYTES_BESIDE_ID = 130;

    /** Fewer take no more heap than an open file does. */
    private static final int LEAST_FILED_EARLY = 32;

    /** A larger file would hold up the write that makes it, and the refresh that carries it. */
    private static final long MAX_FILE_BYTES = 2 << 20;

    /** @param newestMillis no marker in it was made later */
    private record Filed(String name, long newestMillis) {}

    /** Oldest first, as are the files. */
    private final LinkedHashMap<String, Marker> recent = new LinkedHashMap<>();

    private final List<Filed> filed = new ArrayList<>();
    private final List<MarkerTable> tables = new ArrayList<>();
    private @Nullable MarkerFiles files;
    private int recentBytes;

    /** Those of the last manifest, which every copy holds. */
    private int writtenBytes;

    /** The process's time when the shard's clock showed zero. */
    private long originMillis;

    /** Markers made before this have expired. It never goes back, so a longer {@code gc_deletes} revives none. */
    private long keptFromMillis;

    /** A new primary holds them until it has read the catalog. */
    private boolean held = true;

    private long heldForMillis;

    DeleteMarkers(long nowMillis) {
        originMillis = nowMillis;
    }

    /** Opens the files that the writer state named. It comes before the first use of any marker. */
    void open(MarkerFiles opened) throws IOException {
        files = opened;
        for (Filed file : filed) tables.add(new MarkerTable(opened.read(file.name())));
    }

    @Nullable
    Document find(MarkerKey key) throws IOException {
        Marker marker = search(key.name(), keptFromMillis);
        return marker == null ? null : unlessExpired(key, marker);
    }

    /** Finds one that has expired too, as long as it is held. */
    @Nullable
    Revision findHeld(MarkerKey key) throws IOException {
        Marker marker = search(key.name(), Long.MIN_VALUE);
        return marker == null ? null : marker.revision();
    }

    private synchronized @Nullable Marker search(String name, long filedFromMillis) throws IOException {
        Marker marker = recent.get(name);
        for (int i = tables.size() - 1; marker == null && i >= 0 && filed.get(i).newestMillis() >= filedFromMillis; i--)
            marker = tables.get(i).find(name);
        return marker;
    }

    private @Nullable Document unlessExpired(MarkerKey key, Marker marker) {
        return marker.madeMillis() < keptFromMillis ? null : new Document(key.id(), marker.revision(), null, null);
    }

    /** All from after that sequence number up to some later one, in no order, and at most a file's worth. Empty if there are none. */
    List<ChangeScan.Mark> after(long seqNo) {
        // No file has earlier numbers than the one before, so any of its markers tells where it stands.
        int start = Math.max(0, tables.size() - 1);
        while (start > 0 && !startsBy(tables.get(start).inOrder(), seqNo)) start--;
        List<ChangeScan.Mark> found = new ArrayList<>();
        for (int i = start; i <= tables.size() && found.isEmpty(); i++) {
            Iterator<Marker> markers = i < tables.size()
                    ? tables.get(i).inOrder()
                    : recent.values().iterator();
            markers.forEachRemaining(marker -> {
                long own = marker.revision().seqNo();
                MarkerKey key = MarkerKey.ofName(marker.name());
                if (own > seqNo && !key.scope().equals(MarkerScope.REPLACED_ORIGINAL))
                    found.add(new ChangeScan.Mark(key, own, unlessExpired(key, marker)));
            });
        }
        return found;
    }

    private static boolean startsBy(Iterator<Marker> markers, long seqNo) {
        return markers.hasNext() && markers.next().revision().seqNo() <= seqNo;
    }

    /** While they are held, markers stop counting as they expire, but none is dropped. */
    void hold(boolean now) {
        held = now;
    }

    /** Likewise for each marker until it is that old. */
    void holdFor(long millis) {
        heldForMillis = millis;
    }

    private long droppedBefore(long clockMillis) {
        return held ? Long.MIN_VALUE : Math.min(keptFromMillis, clockMillis - heldForMillis + 1);
    }

    /** Takes note of a write that leaves a marker. */
    void record(MarkerKey key, Revision revision, long nowMillis) throws IOException {
        String name = key.name();
        forget(name);
        remember(new Marker(name, revision, nowMillis - originMillis));
        if (recentBytes > MAX_RECENT_BYTES) fileRecent();
    }

    /**
     * The new file takes in the newest files that are no larger, so each marker is rewritten only a few times. The served checkpoint still
     * has those, so that needs room, and is left for later if there is none.
     */
    private void fileRecent() throws IOException {
        int kept = tables.size();
        long bytes = 2L * recentBytes;
        for (; kept > 0; kept--) {
            long older = tables.get(kept - 1).bytes();
            if (older > bytes || older + bytes > MAX_FILE_BYTES) break;
            bytes += older;
        }
        Runnable giveRoomBack = kept == tables.size() ? null : files().claim(bytes);
        try {
            fileRecent(giveRoomBack == null ? tables.size() : kept);
        } finally {
            if (giveRoomBack != null) giveRoomBack.run();
        }
    }

    /** What the recent markers take, here and in the last manifest. */
    long heapBytes() {
        return (long) HEAP_BYTES_BESIDE_ID * recent.size() + recentBytes + writtenBytes;
    }

    /** Moves the recent markers out of the heap, if they are worth a file and the disk has room for it. */
    void fileEarly() throws IOException {
        Runnable giveRoomBack = recent.size() < LEAST_FILED_EARLY ? null : files().claim(2L * recentBytes);
        if (giveRoomBack == null) return;
        try {
            fileRecent();
        } finally {
            giveRoomBack.run();
        }
    }

    /** With all but so many of the files. */
    private void fileRecent(int kept) throws IOException {
        List<Iterator<Marker>> sources = new ArrayList<>();
        sources.add(recent.values().stream().sorted(Marker.ORDER).iterator());
        tables.subList(kept, tables.size()).forEach(older -> sources.add(older.inOrder()));
        long newestMillis = recent.lastEntry().getValue().madeMillis();
        String name = files().write(out -> MarkerTable.write(sources, droppedBefore(newestMillis), out));
        while (tables.size() > kept) drop(kept);
        filed.add(new Filed(name, newestMillis));
        tables.add(new MarkerTable(files().read(name)));
        recent.clear();
        recentBytes = 0;
    }

    /** Returns whether a file or many recent markers went. Only a new checkpoint frees those, in the bucket or in copies' heaps. */
    boolean expire(long nowMillis, long keepMillis) throws IOException {
        keptFromMillis = Math.max(keptFromMillis, nowMillis - originMillis - keepMillis + 1);
        long limitMillis = droppedBefore(nowMillis - originMillis);
        while (!recent.isEmpty() && recent.firstEntry().getValue().madeMillis() < limitMillis)
            forget(recent.firstEntry().getKey());
        int before = filed.size();
        while (!filed.isEmpty() && filed.getFirst().newestMillis() < limitMillis) drop(0);
        return filed.size() < before || writtenBytes - recentBytes > MAX_RECENT_BYTES / 4;
    }

    void writeTo(Encoder out, long nowMillis) {
        long clock = nowMillis - originMillis;
        writtenBytes = recentBytes;
        out.number(clock).number(keptFromMillis);
        out.list(filed, (file, _) -> out.string(file.name()).number(file.newestMillis()));
        out.list(recent.values(), (marker, _) -> {
            marker.revision().writeTo(out.string(marker.name()));
            out.number((clock - marker.madeMillis()) / 1000);
        });
    }

    /** Format 1 has no clock and no files. Its clock starts high enough for any age that it can hold. */
    void readFrom(Decoder in, long nowMillis) {
        long clock = in.format() == 1 ? Integer.MAX_VALUE : in.number();
        originMillis = nowMillis - clock;
        if (in.format() > 1) {
            keptFromMillis = in.number();
            filed.addAll(in.list(_ -> new Filed(in.string(), in.number())));
        }
        for (int left = in.count(); left > 0; left--)
            remember(new Marker(in.string(), Revision.readFrom(in), clock - in.count() * 1000L));
    }

    private void remember(Marker marker) {
        recent.put(marker.name(), marker);
        recentBytes += BYTES_BESIDE_ID + marker.name().length();
    }

    private void forget(String name) {
        if (recent.remove(name) != null) recentBytes -= BYTES_BESIDE_ID + name.length();
    }

    private void drop(int place) throws IOException {
        tables.remove(place);
        files().delete(filed.remove(place).name());
    }

    private MarkerFiles files() {
        return Objects.requireNonNull(files);
    }
}
