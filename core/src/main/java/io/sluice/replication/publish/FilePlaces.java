package io.sluice.replication.publish;

import io.sluice.format.Keys;
import io.sluice.format.StoredFile;
import io.sluice.shard.IndexFile;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where in the bucket each file of one shard is, and which of them should move out of shared packs. */
final class FilePlaces {
    /** Files in an earlier term's packs count as this old, so that they move at once. */
    private static final long INHERITED = Long.MIN_VALUE / 2;

    static final int GRACES_AT_REST = 2;
    private static final int GRACES_WHILE_BUSY = 8;

    private record Place(StoredFile stored, long since) {}

    private final Map<String, Place> places = new TreeMap<>();

    void inherit(List<StoredFile> files) {
        add(files, INHERITED);
    }

    void add(List<StoredFile> files, long now) {
        files.forEach(stored -> places.put(stored.file().name(), new Place(stored, now)));
    }

    /** Notes new places for those of the files that are still in use. */
    void move(List<StoredFile> files, long now) {
        add(
                files.stream()
                        .filter(stored -> places.containsKey(stored.file().name()))
                        .toList(),
                now);
    }

    List<IndexFile> unplaced(List<IndexFile> files) {
        return files.stream().filter(file -> !places.containsKey(file.name())).toList();
    }

    /** Every file must have a place. */
    List<StoredFile> locate(List<IndexFile> files) {
        return files.stream()
                .map(file -> {
                    Place place = places.get(file.name());
                    if (place == null || !place.stored().file().equals(file)) {
                        throw new IllegalStateException(file + " is not the file that was stored under its name");
                    }
                    return place.stored();
                })
                .toList();
    }

    void keepOnly(Stream<IndexFile> files) {
        places.keySet().retainAll(files.map(IndexFile::name).collect(Collectors.toSet()));
    }

    /** While new files keep coming, merges replace most of those in packs if they are given the time. */
    List<IndexFile> dueToMove(long now, long graceMillis) {
        if (keys().noneMatch(Keys::isPack)) return List.of();
        boolean busy = !inPacksSince(now).equals(inPacksSince(now - graceMillis));
        long patience = (busy ? GRACES_WHILE_BUSY : GRACES_AT_REST) * graceMillis;
        if (inPacksSince(now - patience).isEmpty()) return List.of();
        // Those that are nearly as old come along, or each would soon need a request of its own.
        return inPacksSince(now - (busy ? patience : graceMillis) / 2);
    }

    private List<IndexFile> inPacksSince(long time) {
        return places.values().stream()
                .filter(place ->
                        place.since() <= time && Keys.isPack(place.stored().key()))
                .map(place -> place.stored().file())
                .toList();
    }

    boolean usesInheritedPack() {
        return !inPacksSince(INHERITED).isEmpty();
    }

    Stream<String> keys() {
        return places.values().stream().map(place -> place.stored().key());
    }
}
