package io.sluice.write.primary;

import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the bytes that a writer stores for one shard, if each refresh stands for a second. */
final class Uploads {
    private static final String WRITER = "node-1-0123456789abcdef";
    private static final int SLOTS_A_REFRESH = 10;
    private static final long LARGEST_IN_A_PACK = 4 << 20;

    private record Place(StoredFile stored, long since) {}

    private final Manifest base;
    private final long secondsInPacks;
    private final long secondsToComeAlong;
    private final Map<String, Long> totals = new TreeMap<>();
    private Map<IndexFile, Place> places = new HashMap<>();

    /** A file is stored again under its shard after so long in a pack, and takes those of the second age with it. */
    Uploads(Manifest base, long secondsInPacks, long secondsToComeAlong) {
        this.base = base;
        this.secondsInPacks = secondsInPacks;
        this.secondsToComeAlong = secondsToComeAlong;
        base.files().forEach(stored -> places.put(stored.file(), place(stored.file(), false, 0)));
    }

    /** A real slot also has the records of the writer's other shards, and so is compressed better. */
    void onLogged(List<byte[]> records) {
        for (int slot = 0; slot < SLOTS_A_REFRESH; slot++) {
            List<LogSlot.Item> items = records
                    .subList(slot * records.size() / SLOTS_A_REFRESH, (slot + 1) * records.size() / SLOTS_A_REFRESH)
                    .stream()
                    .map(record -> new LogSlot.Item(base.shard(), 1, record))
                    .toList();
            add("log", new LogSlot(false, items).encode().length);
        }
    }

    void onPublished(CheckpointId id, CommitPoint commitPoint) {
        long now = id.number();
        boolean moving = places.values().stream().anyMatch(place -> isInPackFor(place, secondsInPacks, now));
        Map<IndexFile, Place> next = new HashMap<>();
        List<StoredFile> files = new ArrayList<>();
        for (IndexFile file : commitPoint.files()) {
            Place place = places.get(file);
            if (place == null) {
                add(kindOf(file), file.length());
                place = place(file, file.length() <= LARGEST_IN_A_PACK, now);
            } else if (moving && isInPackFor(place, secondsToComeAlong, now)) {
                add("moved out of packs", file.length());
                place = place(file, false, now);
            }
            next.put(file, place);
            files.add(place.stored());
        }
        places = next;
        Manifest manifest = new Manifest(
                base.shard(),
                id,
                files,
                commitPoint.readerState(),
                commitPoint.writerState(),
                commitPoint.maxSeqNo(),
                1);
        add("manifests", manifest.encode().length);
    }

    private static boolean isInPackFor(Place place, long seconds, long now) {
        return now - place.since() >= seconds && Keys.isPack(place.stored().key());
    }

    private Place place(IndexFile file, boolean inPack, long now) {
        String key = inPack ? Keys.pack(WRITER, now) : Keys.segment(base.shard(), 1, now);
        return new Place(new StoredFile(file, key, 0), now);
    }

    private static String kindOf(IndexFile file) {
        return file.name().endsWith(".cfs")
                ? "segments under 1e" + Long.toString(file.length()).length()
                : "other files";
    }

    private void add(String what, long bytes) {
        totals.merge(what, bytes, Long::sum);
    }

    Map<String, Long> totals() {
        return totals;
    }
}
