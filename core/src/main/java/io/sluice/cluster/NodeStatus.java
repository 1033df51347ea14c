package io.sluice.cluster;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Tag;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a node's replication side reports about itself.
 *
 * @param storeFailingMillis for how long its store requests have all failed or hung, or its reads have been overdue. A 503 SlowDown is not a failure.
 * @param storedShards shards with a folder on its disk, assigned or not
 * @param requestsPerSecond its store requests over the last few seconds
 * @param requestShare the store requests a second that the controller lets it use
 */
public record NodeStatus(
        long storeFailingMillis,
        long freeDiskBytes,
        long totalDiskBytes,
        double requestsPerSecond,
        double requestShare,
        List<ShardId> storedShards,
        List<CopyStatus> copies,
        List<PrimaryStatus> primaries,
        NodeLoad load,
        List<Problem> problems) {
    public NodeStatus with(List<CopyStatus> otherCopies, List<PrimaryStatus> otherPrimaries) {
        return new NodeStatus(
                storeFailingMillis,
                freeDiskBytes,
                totalDiskBytes,
                requestsPerSecond,
                requestShare,
                storedShards,
                otherCopies,
                otherPrimaries,
                load,
                problems);
    }

    /** The same, as far as health needs it for those indices. Its lists must be in the order of shards, as a node makes them. */
    public NodeStatus narrowedTo(Set<String> uuids) {
        return new NodeStatus(
                storeFailingMillis,
                freeDiskBytes,
                totalDiskBytes,
                requestsPerSecond,
                requestShare,
                ofIndices(uuids, storedShards, shard -> shard),
                ofIndices(uuids, copies, CopyStatus::shard),
                ofIndices(uuids, primaries, PrimaryStatus::shard),
                new NodeLoad(load.warm(), List.of(), load.processors(), Map.of()),
                problems);
    }

    /** Each index that is being created asks many times a second, of a node that may have thousands. */
    private static <T> List<T> ofIndices(Set<String> uuids, List<T> all, Function<T, ShardId> shardOf) {
        List<T> some = new ArrayList<>();
        for (String uuid : new TreeSet<>(uuids)) {
            int first = ShardId.firstFrom(new ShardId(uuid, 0), all, shardOf);
            all.subList(first, all.size()).stream()
                    .takeWhile(item -> shardOf.apply(item).indexUuid().equals(uuid))
                    .forEach(some::add);
        }
        return some;
    }

    /** If so, its primaries can neither publish nor hand over. */
    public boolean diskHangs() {
        return problems.stream().anyMatch(problem -> problem.slow() && problem.stopsWrites());
    }

    /**
     * Something that keeps the node from part of its work, for an operator to read.
     *
     * @param stopsWrites whether its primaries acknowledge nothing meanwhile
     * @param holdsUpFiles whether it may keep index files from being stored or fetched
     * @param slow whether the node is so much slower than its peers that it should hand its primaries over
     */
    public record Problem(
            String reason, boolean stopsWrites, boolean holdsUpFiles, List<ShardId> withoutPrimary, boolean slow) {
        public Problem(String reason, boolean stopsWrites, boolean holdsUpFiles, List<ShardId> withoutPrimary) {
            this(reason, stopsWrites, holdsUpFiles, withoutPrimary, false);
        }

        /** One that keeps no particular shard's primary from starting. */
        public Problem(String reason, boolean stopsWrites, boolean holdsUpFiles) {
            this(reason, stopsWrites, holdsUpFiles, List.of());
        }

        public static Problem slowness(String reason) {
            return new Problem(reason, false, false, List.of(), true);
        }

        /** It is both slow and stops writes, which no other problem does.  */
        public static Problem hungDisk(String reason) {
            return new Problem(reason, true, true, List.of(), true);
        }
    }

    /**
     * One searchable copy; a primary's node has one too.
     *
     * @param applied {@link CheckpointId#NONE} until it has caught up once
     * @param latest the newest checkpoint that it knows of
     * @param following whether it has had the latest checkpoint within the limit. It may refuse even so: see {@link #serving}
     * @param lagMillis for how long it has known of a checkpoint that it has not applied
     * @param proofAgeMillis its {@link Freshness}; {@link #NO_PROOF} if it has none, or its age is unknown
     * @param bytesFetched a running total
     * @param progress it grows while the copy is getting nearer, however slowly, waiting its turn included
     * @param failure why its disk keeps it out of service, or null
     * @param keepsUpInPart whether it is partial, and would otherwise {@linkplain #keepsUp keep up}. In all else a partial copy shows as
     *     loading, so that nothing relies on it
     * @param largestFileBytes by which its node reckons its reserve of disk. It is 0 if unknown, as it is below feature level 4
     */
    public record CopyStatus(
            ShardId shard,
            CheckpointId applied,
            CheckpointId latest,
            boolean following,
            long lagMillis,
            @PlusOne long proofAgeMillis,
            long sizeBytes,
            long bytesBehind,
            long bytesFetched,
            long progress,
            @Nullable String failure,
            @Tag(1) boolean keepsUpInPart,
            @Tag(2) long largestFileBytes) {
        public static final long NO_PROOF = -1;

        /** Proofs come every 3 s. */
        private static final long PROOF_OVERDUE_MILLIS = 5_000;

        /** A copy may serve while it is seconds behind, as it does on its way back from an absence. */
        public static final long KEEPS_UP_MILLIS = 1_500;

        /** For a copy that is not partial. */
        public CopyStatus(
                ShardId shard,
                CheckpointId applied,
                CheckpointId latest,
                boolean following,
                long lagMillis,
                long proofAgeMillis,
                long sizeBytes,
                long bytesBehind,
                long bytesFetched,
                long progress,
                @Nullable String failure) {
            this(
                    shard,
                    applied,
                    latest,
                    following,
                    lagMillis,
                    proofAgeMillis,
                    sizeBytes,
                    bytesBehind,
                    bytesFetched,
                    progress,
                    failure,
                    false,
                    0);
        }

        /** As it shows while it is partial. */
        public CopyStatus asPartial() {
            return new CopyStatus(
                    shard,
                    CheckpointId.NONE,
                    latest,
                    false,
                    lagMillis,
                    NO_PROOF,
                    sizeBytes,
                    bytesBehind,
                    bytesFetched,
                    progress,
                    failure,
                    keepsUp(),
                    largestFileBytes);
        }

        /** False while it refuses searches. */
        public boolean serving() {
            return following && proofAgeMillis != NO_PROOF && proofAgeMillis <= Freshness.LIMIT_MILLIS;
        }

        /** Whether it has loaded a checkpoint, and is too stale to serve it. */
        public boolean refuses() {
            return !serving() && (following || proofAgeMillis != NO_PROOF);
        }

        /** Whether it refuses only because acknowledged writes may be overdue. That is its primary's fault, as a rule. */
        public boolean awaitsPublishing() {
            return following && !serving();
        }

        public boolean keepsUp() {
            return following && lagMillis < KEEPS_UP_MILLIS;
        }

        /** The lag to show. A copy that is cut off hears of no checkpoint, and may have been behind since its last proof. */
        public long worstLagMillis() {
            return lagMillis == 0 && proofAgeMillis > PROOF_OVERDUE_MILLIS ? proofAgeMillis : lagMillis;
        }
    }

    /**
     * A shard that this node holds as primary or is ordered to.
     *
     * @param term the highest owner term that it has seen, which is its own while it is active
     * @param backlog whether a successor might have much to wait for, even one that seems to keep up
     * @param refusesWrites whether its writes get a lasting 429, because it or its writer cannot publish
     * @param agesMillis how long ago it published its last few checkpoints, the newest first
     */
    public record PrimaryStatus(
            ShardId shard,
            PrimaryState state,
            long term,
            CheckpointId published,
            int mergesInFlight,
            boolean backlog,
            boolean refusesWrites,
            List<Long> agesMillis) {
        /** One that has no backlog and refuses nothing. */
        public PrimaryStatus(ShardId shard, PrimaryState state, long term, CheckpointId published, int mergesInFlight) {
            this(shard, state, term, published, mergesInFlight, false, false, List.of());
        }

        /** For at least how long a copy with that checkpoint has lacked a later one. */
        public long millisSinceReplacing(CheckpointId checkpoint) {
            long later = Math.min(published.number() - checkpoint.number(), agesMillis.size());
            return later <= 0 ? 0 : agesMillis.get((int) later - 1);
        }
    }

    public enum PrimaryState {
        TAKING_OVER,
        ACTIVE,
        RELEASING,
        /** The owner's term is above the order's. The node waits for a new order. */
        ORDER_VOID,
        /** Its disk or index failed. Another node should take it; this one tries again if given a new order. */
        FAILED
    }
}
