package io.sluice.snapshot;

import java.util.Arrays;
import java.util.stream.Stream;

/** Keys as 64-bit hashes, since a node may know hundreds of large snapshots. A collision would only keep an object. */
final class KeySet {
    private final long[] hashes;

    KeySet(Stream<String> keys) {
        hashes = keys.mapToLong(KeySet::hash).sorted().toArray();
    }

    boolean contains(String key) {
        return Arrays.binarySearch(hashes, hash(key)) >= 0;
    }

    /** FNV-1a. */
    private static long hash(String key) {
        long hash = 0xCBF29CE484222325L;
        for (int i = 0; i < key.length(); i++) hash = (hash ^ key.charAt(i)) * 0x100000001B3L;
        return hash;
    }
}
