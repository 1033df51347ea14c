package io.sluice.index.folder;

import io.sluice.load.DiskReserve;
import io.sluice.shard.Crowding;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ReplicaDisk;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Says how much a node's shards may still grow: the free space, less the {@link DiskReserve}, less what new copies have yet to download,
 * and less what the node's primaries have accepted and their copies may not have on disk yet. It is thread-safe, and only the methods
 * that say so touch the disk.
 */
public final class DiskHeadroom {
    /** Health warns once the node's data could grow by less than a fifth. */
    private static final int WARN_AT_ONE_IN = 5;

    /** A checkpoint that only deletes writes small files, which take whole blocks. */
    private static final long LEAST_FREE_BYTES = 256 << 10;

    /** From a checkpoint's publication until a healthy replica has fetched it, and its primary has heard of that. */
    private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Set<Share> shares = ConcurrentHashMap.newKeySet();
    /** Of published writes, which the replicas' reports may not show yet. Each lasts until its {@link System#nanoTime}. */
    private final Deque<Reservation> unreported = new ConcurrentLinkedDeque<>();

    private final AtomicLong pendingBytes = new AtomicLong();
    /** What new copies have room for and have not downloaded yet. */
    private final AtomicLong incomingBytes = new AtomicLong();

    private final AtomicLong largestSegmentBytes = new AtomicLong();
    private volatile long dataBytes;
    private volatile DiskSpace space = new DiskSpace(0, 0);

    private record Reservation(long until, long bytes) {}

    /** What a write does to the disk, which decides how far into the reserve it may go. */
    public enum Use {
        /** It may take all that is free, since it is how room is made. */
        DELETE,
        WRITE,
        /** A rebuild's copy stops a floor earlier than a client's write, so that it does not starve live traffic. */
        COPY
    }

    public Share open(ShardFolder folder) {
        Share share = new Share(folder);
        shares.add(share);
        return share;
    }

    /** Call it every few seconds. It touches the disk. */
    public void measure() {
        releaseReported();
        addUpShares();
        space = shares.stream().findAny().map(share -> share.folder.space()).orElse(new DiskSpace(0, 0));
    }

    private void addUpShares() {
        dataBytes = shares.stream().mapToLong(share -> share.servedBytes).sum();
        largestSegmentBytes.set(
                shares.stream().mapToLong(share -> share.largestBytes).max().orElse(0));
    }

    private void releaseReported() {
        for (Reservation first = unreported.peek();
                first != null && first.until() - System.nanoTime() <= 0;
                first = unreported.peek()) {
            if (unreported.remove(first)) pendingBytes.addAndGet(-first.bytes());
        }
    }

    /** What is free beyond the reserve. It is negative if the reserve is short, and huge if the size is unknown. */
    private long spareBytes(DiskSpace of) {
        return of.totalBytes() == 0 ? Long.MAX_VALUE / 2 : of.freeBytes() - incomingBytes.get() - reserveBytes(of);
    }

    private long reserveBytes(DiskSpace of) {
        return DiskReserve.bytes(of.totalBytes(), largestSegmentBytes.get());
    }

    private Crowding pressureAt(long spareBytes, long floor) {
        if (spareBytes < floor) return Crowding.FULL;
        return spareBytes < Math.max(2 * floor, dataBytes / WARN_AT_ONE_IN) ? Crowding.CROWDED : Crowding.NONE;
    }

    /** What health should say of the disk, or null. */
    public @Nullable String problem() {
        DiskSpace now = space;
        long spare = spareBytes(now);
        if (pressureAt(spare, DiskReserve.floorBytes(now.totalBytes())) == Crowding.NONE) return null;
        String figures = "%,d MB are free, and %,d MB are kept for deletes, merges and replays"
                .formatted(now.freeBytes() / 1_000_000, reserveBytes(now) / 1_000_000);
        long incomingMb = incomingBytes.get() / 1_000_000;
        if (incomingMb > 0) figures += ", and %,d MB for new copies".formatted(incomingMb);
        return spare <= 0
                ? "the disk is full, so its shards take only deletes: " + figures
                : "the disk is nearly full, and its shards will take only deletes once it is: " + figures;
    }

    /** One open shard's part. */
    public final class Share {
        private final ShardFolder folder;
        /** Each lasts until its sequence number is served, oldest first. */
        private final Deque<Reservation> unpublished = new ArrayDeque<>();

        private final AtomicLong ownIncomingBytes = new AtomicLong();

        private long servedSeqNo = -1;
        private volatile long servedBytes;
        private volatile long largestBytes;
        private volatile @Nullable ReplicaDisk tightestReplica;

        private Share(ShardFolder folder) {
            this.folder = folder;
        }

        /** It touches the disk. */
        public void onServed(List<IndexFile> files, long maxSeqNo) {
            servedBytes = IndexFile.totalLength(files);
            largestBytes = files.stream().mapToLong(IndexFile::length).max().orElse(0);
            largestSegmentBytes.accumulateAndGet(largestBytes, Math::max);
            space = folder.space();
            if (!folder.isPartial()) setIncoming(0);
            releaseThrough(maxSeqNo);
        }

        /**
         * Sets room aside for a new copy's download, in place of any that it had. The floor and the room of unpublished writes are
         * never given out, and the rest of the reserve only to a primary. It touches the disk.
         *
         * @return null if it has the room. Otherwise why not, and it holds none
         */
        public @Nullable String tryReserveIncoming(long bytes, boolean forPrimary) {
            setIncoming(0);
            if (bytes == 0) return null;
            // It claims before it looks, as a write does, so that of two which race at least one sees the other.
            long others = setIncoming(bytes) - bytes;
            DiskSpace now = folder.space();
            releaseReported();
            long kept = DiskReserve.floorBytes(now.totalBytes()) + pendingBytes.get();
            if (!forPrimary) kept = Math.max(kept, reserveBytes(now));
            if (now.totalBytes() == 0 || bytes <= now.freeBytes() - others - kept) return null;
            setIncoming(0);
            return "it needs %,d bytes of disk, and of the %,d that are free, %,d are kept for writes and other copies"
                    .formatted(bytes, now.freeBytes(), Math.min(now.freeBytes(), others + kept));
        }

        /** Returns the node's total. */
        private long setIncoming(long bytes) {
            return incomingBytes.addAndGet(bytes - ownIncomingBytes.getAndSet(bytes));
        }

        /** The free space shows these bytes from now on. */
        public void onDownloaded(long bytes) {
            long before = ownIncomingBytes.getAndUpdate(left -> Math.max(0, left - bytes));
            if (before > 0) incomingBytes.addAndGet(-Math.min(before, bytes));
        }

        /** Keeps room that it has reserved until the copies have the write with that sequence number. */
        public synchronized void releaseOnceServed(long seqNo, long bytes) {
            unpublished.add(new Reservation(seqNo, bytes));
            releaseThrough(servedSeqNo);
        }

        private synchronized void releaseThrough(long seqNo) {
            servedSeqNo = seqNo;
            long bytes = 0;
            while (!unpublished.isEmpty() && unpublished.getFirst().until() <= seqNo)
                bytes += unpublished.removeFirst().bytes();
            if (tightestReplica == null) release(bytes);
            else if (bytes > 0) unreported.add(new Reservation(System.nanoTime() + REPORT_DELAY_NANOS, bytes));
        }

        /** For a primary that ends. What it has not published is replayed elsewhere, or reserves nothing. */
        public synchronized void releaseAll() {
            while (!unpublished.isEmpty()) release(unpublished.removeFirst().bytes());
            tightestReplica = null;
        }

        /** Whether publishing this shard would give room back. */
        public synchronized boolean holdsRoom() {
            return !unpublished.isEmpty();
        }

        /** As {@link io.sluice.shard.ShardStorage#spareDiskBytes}. */
        public @Nullable Long spareBytesToReport() {
            DiskSpace now = space;
            boolean unknown = now.totalBytes() == 0 || DiskReserve.isExhausted(now.freeBytes(), now.totalBytes());
            return unknown ? null : spareBytes(now);
        }

        public long floorBytes() {
            return DiskReserve.floorBytes(space.totalBytes());
        }

        public void onTightestReplica(@Nullable ReplicaDisk replica) {
            tightestReplica = replica;
        }

        /** The worse of this node's disk and the replicas'. */
        public Crowding pressure() {
            ReplicaDisk replica = tightestReplica;
            Crowding own = pressureAt(spareBytes(space), floorBytes());
            if (replica == null) return own;
            return Collections.max(List.of(own, pressureAt(replica.spareBytes(), replica.floorBytes())));
        }

        /**
         * Sets room aside on every copy's disk, to be {@linkplain #release released} once they have the writes. It touches the disk.
         *
         * @return null if it has the room. Otherwise it has taken none
         */
        public @Nullable Shortage tryReserve(long bytes, Use use) {
            DiskSpace now = folder.space();
            space = now;
            releaseReported();
            long pending = pendingBytes.addAndGet(bytes);
            Shortage shortage = shortageOf(pending, bytes, use, now);
            if (shortage != null) release(bytes);
            return shortage;
        }

        private @Nullable Shortage shortageOf(long pending, long bytes, Use use, DiskSpace now) {
            if (now.totalBytes() == 0) return null;
            long spare = use == Use.DELETE ? now.freeBytes() - LEAST_FREE_BYTES : spareBytes(now);
            if (use == Use.COPY) spare -= DiskReserve.floorBytes(now.totalBytes());
            String fullestReplica = null;
            ReplicaDisk replica = use == Use.DELETE ? null : tightestReplica;
            if (replica != null) {
                // Each disk has its own floor: this one's may be more than all of a small replica's.
                long onReplica = replica.spareBytes() - (use == Use.COPY ? replica.floorBytes() : 0);
                if (onReplica < spare) fullestReplica = replica.node();
                spare = Math.min(spare, onReplica);
            }
            return pending <= spare ? null : new Shortage(fullestReplica, bytes <= spare);
        }

        /** For room that writes have taken already. */
        public void forceReserve(long bytes) {
            pendingBytes.addAndGet(bytes);
        }

        public void release(long bytes) {
            pendingBytes.addAndGet(-bytes);
        }

        public void close() {
            releaseAll();
            setIncoming(0);
            shares.remove(this);
            addUpShares();
        }
    }

    /**
     * Why writes do not fit.
     *
     * @param replicaNode the node whose disk is the fullest, or null if that is this one
     * @param passing whether they may fit once earlier writes are published, since those are reckoned far larger than they turn out
     */
    public record Shortage(@Nullable String replicaNode, boolean passing) {}
}
