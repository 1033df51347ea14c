package io.sluice.index.folder;

import io.sluice.load.DiskReserve;
import io.sluice.shard.Crowding;
import io.sluice.shard.IndexFile;
import io.sluice.shard.NoRoomException;
import io.sluice.shard.ReplicaDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Says how much a node's shards may still grow: the free space, less the {@link DiskReserve}, less what copies have yet to download,
 * and less what the node's primaries have accepted and their copies may not have on disk yet. The {@link Ballast} holds that last part.
 * It is thread-safe, and only the methods that say so touch the disk.
 */
public final class DiskHeadroom {
    /** Health warns once the node's data could grow by less than a fifth. */
    private static final int WARN_AT_ONE_IN = 5;

    /** A checkpoint that only deletes writes small files, which take whole blocks. */
    private static final long LEAST_FREE_BYTES = 256 << 10;

    private static final long MOST_CUSHION_BYTES = 4 << 20;

    /** A file's last block, and its place in the folder. */
    private static final long BYTES_BESIDE_A_WRITE = 16 << 10;

    /** Another program may take what the ballast gives up before the write does. */
    private static final int TRIES_OF_A_WRITE = 4;

    /** From a checkpoint's publication until a healthy replica has fetched it, and its primary has heard of that. */
    private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** However rarely a shard refreshes, it has captured what it holds by then. */
    private static final long CAPTURE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(35);

    private final Set<Share> shares = ConcurrentHashMap.newKeySet();
    private final Disk disk;
    private final Ballast ballast;

    /** Of published writes, which the replicas' reports may not show yet. */
    private final TimedBytes unreported = new TimedBytes(REPORT_DELAY_NANOS);

    private final TimedBytes uncaptured = new TimedBytes(CAPTURE_DELAY_NANOS);

    /** What primaries have claimed, and may still have to write. */
    private final AtomicLong pendingBytes = new AtomicLong();

    /** What copies have room for and have not downloaded yet. */
    private final AtomicLong incomingBytes = new AtomicLong();

    /** What serving shards have or are getting beside their checkpoints: mostly merged segments, or the sources of those. */
    private final AtomicLong passingBytes = new AtomicLong();

    private final AtomicLong largestSegmentBytes = new AtomicLong();
    private volatile long dataBytes;
    private volatile long markerBytes;

    /** What deletes that found nothing have taken since the disk last had room. */
    private final AtomicLong idleMarkerBytes = new AtomicLong();

    private volatile boolean claimedLately;
    private volatile Reading last = new Reading(new DiskSpace(0, 0), 0, 0, 0);

    private record Reservation(long seqNo, long bytes) {}

    /** The disk at one moment. */
    private record Reading(DiskSpace space, long ballastBytes, long incomingBytes, long passingBytes) {
        boolean isKnown() {
            return space.totalBytes() > 0;
        }

        long floorBytes() {
            return DiskReserve.floorBytes(space.totalBytes());
        }

        /** The part of the ballast that stays when nothing is claimed, for what the claims miss. It counts as used. */
        long cushionBytes() {
            return Math.clamp(floorBytes() / 4, LEAST_FREE_BYTES, MOST_CUSHION_BYTES);
        }

        /** With the room that the ballast holds for claims. */
        long freeBytes() {
            return space.freeBytes() + Math.max(0, ballastBytes - cushionBytes());
        }

        boolean isExhausted() {
            return DiskReserve.isExhausted(space.freeBytes(), space.totalBytes());
        }
    }

    /** What a write does to the disk, which decides how far into the reserve it may go. */
    public enum Use {
        /** It is acknowledged already, and may take the cushion too. */
        REPLAY,

        /** It may take all that is free, since it is how room is made. */
        DELETE,
        WRITE,

        /** A rebuild's copy or a rewind stops a floor earlier than a client's write, so that it does not starve live traffic. */
        COPY
    }

    /** Whose download it is, which decides the same. */
    public enum Load {
        /** It leaves the whole reserve. */
        NEW_REPLICA,

        /** It may take the room for rewriting, or a full shard could not load on an empty disk of the same size. */
        NEW_PRIMARY,

        /** It replaces files or adds few, so it leaves only as much as it takes, up to the floor. */
        CATCH_UP
    }

    public DiskHeadroom(Disk disk) {
        this.disk = disk;
        this.ballast = new Ballast(disk);
    }

    /** From now on claims are backed by that file, which is on the shards' disk. It touches the disk. */
    public void keepBallastIn(Path file) {
        ballast.keepIn(file);
        Reading now = new Reading(
                disk.measure(Objects.requireNonNull(file.toAbsolutePath().getParent())), 0, 0, 0);
        if (now.isKnown() && !now.isExhausted()) ballast.growTo(now.cushionBytes());
    }

    public Share open(ShardFolder folder) {
        Share share = new Share(folder);
        shares.add(share);
        folder.watchSize(share::recount);
        return share;
    }

    /** Call it every few seconds. It touches the disk. */
    public void measure() {
        addUpShares();
        Share any = shares.stream().findAny().orElse(null);
        if (any == null) last = new Reading(new DiskSpace(0, 0), 0, 0, 0);
        else if (claimedLately) read(any.folder);
        else trimBallast(read(any.folder), 0);
        claimedLately = false;
        if (spareForWrites(last) > last.floorBytes() / 4) idleMarkerBytes.set(0);
    }

    private Reading read(ShardFolder folder) {
        Ballast.Measure now = ballast.measure(folder::space);
        Reading reading = new Reading(now.space(), now.heldBytes(), incomingBytes.get(), passingBytes.get());
        last = reading;
        return reading;
    }

    /** On a disk that something else has filled, what it gave up might never come back. */
    private void trimBallast(Reading now, long slackBytes) {
        if (!now.isExhausted()) ballast.shrinkTo(unwrittenBytes() + now.cushionBytes() + slackBytes);
    }

    /** False if the disk turns out not to have the room. It grows in steps, so that few batches pay for that. */
    private boolean backClaims(Reading now) {
        claimedLately = true;
        long claimed = unwrittenBytes();
        long cushion = now.cushionBytes();
        return ballast.bytes() >= claimed + cushion
                || ballast.growTo(claimed + 2 * cushion)
                || ballast.growTo(claimed + cushion)
                || ballast.growTo(claimed);
    }

    private long unwrittenBytes() {
        return pendingBytes.get() + uncaptured.bytes();
    }

    private long claimedBytes() {
        return unwrittenBytes() + unreported.bytes();
    }

    private void addUpShares() {
        dataBytes = shares.stream().mapToLong(share -> share.servedBytes).sum();
        markerBytes = shares.stream().mapToLong(share -> share.ownMarkerBytes).sum();
        largestSegmentBytes.set(
                shares.stream().mapToLong(share -> share.largestBytes).max().orElse(0));
    }

    /** What is free beyond the reserve. It is negative if the reserve is short, and huge if the size is unknown. */
    private long spareBytes(Reading of) {
        return of.isKnown() ? of.freeBytes() - of.incomingBytes() - reserveBytes(of) : Long.MAX_VALUE / 2;
    }

    /** The same for clients' writes. A merge under way is using the room that the reserve keeps for it, which is not kept twice. */
    private long spareForWrites(Reading of) {
        return spareBytes(of) + Math.min(of.passingBytes(), reserveBytes(of) - of.floorBytes());
    }

    private long reserveBytes(Reading of) {
        return DiskReserve.bytes(of.space().totalBytes(), largestSegmentBytes.get());
    }

    private Crowding pressureAt(long spareBytes, long floor) {
        if (spareBytes < floor) return Crowding.FULL;
        return spareBytes < Math.max(2 * floor, dataBytes / WARN_AT_ONE_IN) ? Crowding.CROWDED : Crowding.NONE;
    }

    /** What health should say of the disk, or null. */
    public @Nullable String problem() {
        Reading now = last;
        long spare = spareForWrites(now);
        if (pressureAt(spare, now.floorBytes()) == Crowding.NONE) return null;
        String figures = "%,d MB are free, and %,d MB are kept for deletes, merges and replays"
                .formatted(now.freeBytes() / 1_000_000, reserveBytes(now) / 1_000_000);
        long incomingMb = now.incomingBytes() / 1_000_000;
        if (incomingMb > 0) figures += ", and %,d MB for downloads".formatted(incomingMb);
        return spare <= 0
                ? "the disk is full, so its shards take only deletes: " + figures
                : "the disk is nearly full, and its shards will take only deletes once it is: " + figures;
    }

    /** One open shard's part. */
    public final class Share {
        private final ShardFolder folder;

        /** Each lasts until its sequence number is served, oldest first. */
        private final Deque<Reservation> unpublished = new ArrayDeque<>();

        private final Incoming incoming = new Incoming();
        private long servedSeqNo = -1;
        private volatile long servedBytes;
        private volatile long ownMarkerBytes;
        private volatile long largestBytes;
        private volatile @Nullable ReplicaDisk tightestReplica;

        /** Its part in the node's totals. A load plans for its files, and each file's download counts itself, so the larger holds. */
        private final class Incoming {
            long planned;
            long receiving;
            boolean serves;
            boolean closed;
            long counted;
            long countedPassing;

            synchronized void change(Runnable how) {
                how.run();
                long now = closed ? 0 : Math.max(planned, receiving);
                incomingBytes.addAndGet(now - counted);
                counted = now;
                long passing = serves && !closed ? Math.max(0, folder.storedBytes() + now - servedBytes) : 0;
                passingBytes.addAndGet(passing - countedPassing);
                countedPassing = passing;
            }

            synchronized long counted() {
                return counted;
            }
        }

        private Share(ShardFolder folder) {
            this.folder = folder;
        }

        private void recount() {
            incoming.change(() -> {});
        }

        /** It touches the disk. */
        public void onServed(List<IndexFile> files, long maxSeqNo) {
            servedBytes = IndexFile.totalLength(files);
            ownMarkerBytes = files.stream()
                    .filter(file -> SegmentFiles.holdsMarkers(file.name()))
                    .mapToLong(IndexFile::length)
                    .sum();
            largestBytes = files.stream().mapToLong(IndexFile::length).max().orElse(0);
            largestSegmentBytes.accumulateAndGet(largestBytes, Math::max);
            incoming.change(() -> {
                incoming.planned = 0;
                incoming.serves = true;
            });
            releaseThrough(maxSeqNo);
            Reading now = read(folder);
            // A roomy disk keeps it for the next batches, and a tight one needs it for merges.
            trimBallast(now, Math.max(0, spareBytes(now) / 8));
        }

        /**
         * Sets room aside for all that a checkpoint lacks, in place of any that the last load had. It touches the disk.
         *
         * @return null if it has the room. Otherwise why not, and it holds none
         */
        public @Nullable String tryPlanLoad(long bytes, Load load) {
            incoming.change(() -> incoming.planned = bytes == 0 ? 0 : incoming.receiving + bytes);
            String shortage = bytes == 0 ? null : shortageOfDownload(bytes, load);
            if (shortage != null) incoming.change(() -> incoming.planned = 0);
            return shortage;
        }

        /** The same for one file, until it is {@linkplain #onDownloaded here} or {@linkplain #onDownloadEnded given up}. */
        void claimDownload(long bytes) throws IOException {
            long before = incoming.counted();
            incoming.change(() -> incoming.receiving += bytes);
            String shortage = incoming.counted() > before ? shortageOfDownload(bytes, Load.CATCH_UP) : null;
            if (shortage == null) return;
            onDownloadEnded(bytes);
            throw new NoRoomException("no room for a file of shard " + folder + ": " + shortage);
        }

        /** The bytes are claimed already, as a write's are before it looks, so that of two which race at least one sees the other. */
        private @Nullable String shortageOfDownload(long bytes, Load load) {
            Reading now = read(folder);
            long kept = claimedBytes() + (load == Load.CATCH_UP ? Math.min(bytes, now.floorBytes()) : now.floorBytes());
            if (load == Load.NEW_REPLICA) kept = Math.max(kept, reserveBytes(now));
            // A refresh must not wait for the end of a long download that has planned for the same room.
            boolean slight = load == Load.CATCH_UP && bytes <= now.floorBytes() / 4;
            if (!slight) kept += now.incomingBytes() - bytes;
            if (!now.isKnown() || bytes <= now.freeBytes() - kept) return null;
            return "it needs %,d bytes of disk, and of the %,d that are free, %,d are kept for writes and other copies"
                    .formatted(bytes, now.freeBytes(), Math.min(now.freeBytes(), kept));
        }

        /** The free space shows these bytes from now on. */
        void onDownloaded(long bytes) {
            incoming.change(() -> {
                incoming.receiving -= bytes;
                incoming.planned = Math.max(0, incoming.planned - bytes);
            });
        }

        void onDownloadEnded(long lackingBytes) {
            incoming.change(() -> incoming.receiving -= lackingBytes);
        }

        /** Keeps room that it has reserved until the copies have the write with that sequence number. */
        public synchronized void releaseOnceServed(long seqNo, long bytes) {
            unpublished.add(new Reservation(seqNo, bytes));
            releaseThrough(servedSeqNo);
        }

        /** Keeps room that it has reserved for the next capture. */
        public void releaseOnceCaptured(long bytes) {
            uncaptured.add(bytes);
            release(bytes);
        }

        private synchronized void releaseThrough(long seqNo) {
            servedSeqNo = seqNo;
            long bytes = 0;
            while (!unpublished.isEmpty() && unpublished.getFirst().seqNo() <= seqNo)
                bytes += unpublished.removeFirst().bytes();
            if (tightestReplica != null && bytes > 0) unreported.add(bytes);
            release(bytes);
        }

        /** For a primary that ends. What it has not published is replayed elsewhere, or is claimed again by the replay. */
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
            Reading now = last;
            return !now.isKnown() || now.isExhausted() ? null : spareForWrites(now);
        }

        public long floorBytes() {
            return last.floorBytes();
        }

        /** Counts the markers of deletes that find nothing. False once those have taken half the floor of a full disk. */
        public boolean allowsIdleMarkers(long bytes) {
            if (spareForWrites(last) > bytes) return true;
            if (Math.min(idleMarkerBytes.get(), markerBytes) > floorBytes() / 2) return false;
            idleMarkerBytes.addAndGet(bytes);
            return true;
        }

        public void onTightestReplica(@Nullable ReplicaDisk replica) {
            tightestReplica = replica;
        }

        /** The worse of this node's disk and the replicas'. */
        public Crowding pressure() {
            ReplicaDisk replica = tightestReplica;
            Crowding own = pressureAt(spareBytes(last), floorBytes());
            if (replica == null) return own;
            return Collections.max(List.of(own, pressureAt(replica.spareBytes(), replica.floorBytes())));
        }

        /**
         * Sets room aside on every copy's disk, to be {@linkplain #release released} once they have the writes. It touches the disk.
         *
         * @return null if it has the room. Otherwise it has taken none
         */
        public @Nullable Shortage tryReserve(long bytes, Use use) {
            Reading now = read(folder);
            pendingBytes.addAndGet(bytes);
            if (!now.isKnown()) return null;
            Shortage shortage = shortageOf(use == Use.REPLAY ? unwrittenBytes() : claimedBytes(), bytes, use, now);
            if (shortage == null && !backClaims(now)) shortage = new Shortage(null, false);
            if (shortage != null) release(bytes);
            return shortage;
        }

        /** Whether so much would fit, once other writes are published. It touches the disk. */
        public boolean couldReserve(long bytes, Use use) {
            Reading now = read(folder);
            Shortage shortage = now.isKnown() ? shortageOf(bytes, bytes, use, now) : null;
            return bytes == 0 || shortage == null;
        }

        private @Nullable Shortage shortageOf(long claimed, long bytes, Use use, Reading now) {
            long spare = switch (use) {
                case REPLAY -> now.space().freeBytes() + now.ballastBytes();
                case DELETE -> now.freeBytes() - LEAST_FREE_BYTES;
                case WRITE -> spareForWrites(now);
                case COPY -> spareBytes(now) - now.floorBytes();
            };
            String fullestReplica = null;
            ReplicaDisk replica = use == Use.WRITE || use == Use.COPY ? tightestReplica : null;
            if (replica != null) {
                // Each disk has its own floor: this one's may be more than all of a small replica's.
                long onReplica = replica.spareBytes() - (use == Use.COPY ? replica.floorBytes() : 0);
                if (onReplica < spare) fullestReplica = replica.node();
                spare = Math.min(spare, onReplica);
            }
            return claimed <= spare ? null : new Shortage(fullestReplica, bytes <= spare);
        }

        /** For room that writes have taken already. It touches the disk. */
        public void forceReserve(long bytes) {
            pendingBytes.addAndGet(bytes);
            if (bytes > 0 && last.isKnown()) backClaims(last);
        }

        public void release(long bytes) {
            pendingBytes.addAndGet(-bytes);
        }

        /** Writes bytes that were claimed, with room from the ballast if the disk is short of it. The write may be repeated. */
        public void spend(int bytes, IORunnable write) throws IOException {
            long needed = bytes + BYTES_BESIDE_A_WRITE;
            if (ballast.bytes() > 0 && folder.space().freeBytes() < floorBytes() + needed) ballast.giveUp(needed);
            for (int tries = 1; ; tries++) {
                try {
                    write.run();
                    return;
                } catch (IOException e) {
                    if (tries == TRIES_OF_A_WRITE || folder.space().freeBytes() >= needed || !ballast.giveUp(needed))
                        throw e;
                }
            }
        }

        public void close() {
            releaseAll();
            incoming.change(() -> incoming.closed = true);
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
