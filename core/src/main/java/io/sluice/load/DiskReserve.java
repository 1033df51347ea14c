package io.sluice.load;

/**
 * How much of a node's disk neither writes nor new copies may take. It has two parts: a <em>floor</em> for flushes, replays and deletes,
 * and room to rewrite the largest segment, without which deleting documents would free nothing. See journal/room-for-writes.md.
 */
public final class DiskReserve {
    private static final long MAX_FLOOR_BYTES = 1L << 30;

    /** As in Lucene's {@code TieredMergePolicy}. */
    public static final long MAX_SEGMENT_BYTES = 5L << 30;

    private DiskReserve() {}

    /** The whole reserve of a disk whose largest segment has that size. */
    public static long bytes(long diskBytes, long largestSegmentBytes) {
        return floorBytes(diskBytes) + roomToMerge(Math.min(largestSegmentBytes, maxSegmentBytes(diskBytes)));
    }

    public static long floorBytes(long diskBytes) {
        return Math.min(diskBytes / 20, MAX_FLOOR_BYTES);
    }

    /** Only a forced merge makes a larger segment. So the room to rewrite any other is at most a sixth of the disk. */
    public static long maxSegmentBytes(long diskBytes) {
        return diskBytes == 0 ? MAX_SEGMENT_BYTES : Math.min(diskBytes / 12, MAX_SEGMENT_BYTES);
    }

    /** A merged segment is written as separate files, which are then copied into one. */
    public static long roomToMerge(long segmentBytes) {
        return 2 * segmentBytes;
    }

    /**
     * Whether so little is free that something other than writes must have taken it. Refusing writes cannot keep such a node's
     * copies in service, so their shards go on without it. A disk of unknown size, given as 0, never is.
     */
    public static boolean isExhausted(long freeBytes, long diskBytes) {
        return freeBytes < floorBytes(diskBytes) / 4;
    }
}
