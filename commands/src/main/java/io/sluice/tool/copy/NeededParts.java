package io.sluice.tool.copy;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Extent;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.runtime.Fibers;
import io.sluice.snapshot.PinnedShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** What a snapshot needs of one object. For fibers only. */
record NeededParts(String key, List<StoredFile> files, Map<Extent, byte[]> manifests) {
    private static final int MANIFESTS_AT_ONCE = 8;

    /** By key. The shards' manifests are read from that bucket. */
    static SortedMap<String, NeededParts> of(List<PinnedShard> shards, Fibers fibers, Requests bucket) {
        SortedMap<String, NeededParts> parts = new TreeMap<>();
        shards.forEach(shard -> shard.keys().forEach(key -> in(parts, key)));
        fibers.map(shards, MANIFESTS_AT_ONCE, shard -> {
            Extent place = shard.checkpoint().manifest();
            byte[] bytes =
                    bucket.read(place.key(), place.offset(), shard.checkpoint().manifestLength());
            in(parts, place.key()).manifests.put(place, bytes);
            try {
                Manifest.decode(bytes)
                        .files()
                        .forEach(file -> in(parts, file.key()).files.add(file));
            } catch (CorruptDataException e) {
                throw new CorruptDataException(place.key() + ": " + e.getMessage());
            }
            return shard;
        });
        return parts;
    }

    private static NeededParts in(Map<String, NeededParts> parts, String key) {
        return parts.computeIfAbsent(key, _ -> new NeededParts(key, new ArrayList<>(), new LinkedHashMap<>()));
    }

    /** The object may be longer. */
    long end() {
        return Stream.concat(files.stream().map(StoredFile::extent), manifests.keySet().stream())
                .mapToLong(Extent::end)
                .max()
                .orElse(0);
    }

    /** Reads them all. */
    boolean areWholeIn(Requests bucket, Fibers fibers) {
        BlobStore.Start start = bucket.getStart(key, ObjectCopy.PART_BYTES);
        if (start == null || start.length() < end()) return false;
        Check check = new Check();
        fibers.perform(() -> check.take(0, start.bytes()));
        for (long offset = start.bytes().length; offset < end(); offset += ObjectCopy.PART_BYTES) {
            long at = offset;
            byte[] piece = bucket.read(key, at, (int) Math.min(ObjectCopy.PART_BYTES, end() - at));
            fibers.perform(() -> check.take(at, piece));
        }
        return check.faults().isEmpty();
    }

    /** Is shown an object from its start. */
    final class Check {
        private final Map<StoredFile, CRC32C> checksums = new LinkedHashMap<>();
        private boolean manifestsMatch = true;
        private long seen;

        Check() {
            files.forEach(file -> checksums.put(file, new CRC32C()));
        }

        void take(long offset, byte[] piece) {
            seen = offset + piece.length;
            checksums.forEach((file, checksum) -> {
                long first = Math.max(offset, file.offset());
                long end = Math.min(seen, file.extent().end());
                if (first < end) checksum.update(piece, (int) (first - offset), (int) (end - first));
            });
            manifests.forEach((place, bytes) -> {
                long first = Math.max(offset, place.offset());
                long end = Math.min(seen, place.end());
                if (first < end)
                    manifestsMatch &= Arrays.equals(
                            piece,
                            (int) (first - offset),
                            (int) (end - offset),
                            bytes,
                            (int) (first - place.offset()),
                            (int) (end - place.offset()));
            });
        }

        List<String> faults() {
            List<String> faults = new ArrayList<>();
            if (seen < end()) faults.add("it ends at byte " + seen + " of " + end());
            if (!manifestsMatch) faults.add("its manifest has changed");
            checksums.forEach((stored, checksum) -> {
                if ((int) checksum.getValue() != stored.file().checksum())
                    faults.add("the file " + stored.file().name() + " fails its checksum");
            });
            return faults;
        }
    }
}
