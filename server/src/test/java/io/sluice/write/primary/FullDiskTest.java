package io.sluice.write.primary;

import static io.sluice.Waiting.eventually;
import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.script;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.IndexResources;
import io.sluice.index.Unaudited;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.DiskSpace;
import io.sluice.load.DiskReserve;
import io.sluice.memory.MemoryClaim;
import io.sluice.shard.Crowding;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ReplicaDisk;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk has 24 MB, less what the shard's folder holds and what the test says that others have taken. */
class FullDiskTest {
    private static final long DISK_BYTES = 24_000_000;

    private final Random random = new Random(1);
    private volatile long takenByOthers;
    private Path folder;
    private IndexResources resources;
    private ShardRig rig;
    private Set<String> served = Set.of();
    private int written;

    @BeforeEach
    void open(@TempDir Path temporary) throws IOException {
        folder = temporary;
        resources = Unaudited.resources(_ -> new DiskSpace(freeBytes(), DISK_BYTES));
        rig = new ShardRig(
                folder,
                "{'properties':{'blob':{'type':'text','index':false},'price':{'type':'long'}}}",
                1 << 30,
                4,
                resources);
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private long freeBytes() {
        long used =
                Stream.of(folder.toFile().listFiles()).mapToLong(File::length).sum();
        return Math.max(0, DISK_BYTES - takenByOthers - used);
    }

    private Operation[] listings(int count) {
        byte[] noise = new byte[5_000];
        return IntStream.range(written, written + count)
                .mapToObj(id -> {
                    random.nextBytes(noise);
                    return index(
                            "" + id, "{'price':1,'blob':'" + Base64.getEncoder().encodeToString(noise) + "'}");
                })
                .toArray(Operation[]::new);
    }

    /** As a request that has waited as long as it may. */
    private ShardReply sendImpatiently(Operation... operations) {
        var envelope = new WriteEnvelope(rig.catalog.index().shard(0), false, 60_000, rig.batch(operations));
        return rig.queue.handle(envelope, MemoryClaim.uncounted()).join();
    }

    private boolean tryWrite(int count) {
        boolean taken = sendImpatiently(listings(count)) instanceof ShardReply.Done;
        if (taken) written += count;
        return taken;
    }

    private void awaitMerges() {
        eventually(() -> assertThat(rig.primary.requests().writer().mergeStats().current())
                .isZero());
    }

    private void publishWithMerges() throws IOException {
        do {
            served = rig.publish().files().stream().map(IndexFile::name).collect(Collectors.toSet());
            rig.storage.keepOnly(served);
            resources.headroom().measure();
            rig.pass(0);
            awaitMerges();
        } while (rig.primary.changed());
        // Readers are closed in the background.
        eventually(() -> assertThat(folder.toFile().list((_, name) -> name.endsWith(".cfs")))
                .isSubsetOf(served));
    }

    private void assertRefused(ShardReply reply, String... words) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        ShardReply.Refused.class,
                        refused -> assertThat(refused.reason()).contains(words));
    }

    @Test
    void aShardStopsGrowingInTimeAndCanBeShrunk() throws IOException {
        int warnedAt = -1;
        while (tryWrite(20)) {
            publishWithMerges();
            assertThat(freeBytes()).isGreaterThan(DiskReserve.floorBytes(DISK_BYTES));
            if (warnedAt < 0 && resources.headroom().problem() != null) warnedAt = written;
        }
        int full = written;
        assertThat(freeBytes()).isLessThan(DISK_BYTES / 3);
        assertThat(warnedAt).isBetween(full / 2, full * 9 / 10);
        assertRefused(sendImpatiently(listings(20)), "disk", "is full", "not applied");
        assertThat(rig.get("0")).startsWith("v1");

        // Too few in each segment for the usual merges to care.
        assertThat(rig.write(IntStream.range(0, full)
                        .filter(id -> id % 7 == 0)
                        .mapToObj(id -> delete("" + id, WriteCondition.NONE))
                        .toArray(Operation[]::new)))
                .allMatch(outcome -> outcome.startsWith("DELETED"));
        publishWithMerges();
        while (tryWrite(20)) publishWithMerges();
        assertThat(written).isGreaterThan(full + full / 20);
        assertThat(rig.link.failures).isEmpty();
    }

    @Test
    void writesThatAreNotFlushedYetCountAndALoadWaitsForTheirCheckpoint() throws IOException {
        while (tryWrite(20)) assertThat(written * 5_000L).isLessThan(DISK_BYTES / 2);

        CompletableFuture<ShardReply> patient = rig.send(rig.batch(listings(20)), false);
        assertThat(patient).isNotDone();
        assertThat(rig.link.awaited).contains(written - 1L);
        rig.publish();
        assertThat(patient.join()).isInstanceOf(ShardReply.Done.class);
    }

    @Test
    void aFullDiskTakesOnlyDeletesAndAddsNoField() throws IOException {
        tryWrite(4);
        rig.publish();
        takenByOthers = DISK_BYTES - 1_000_000;

        assertRefused(sendImpatiently(update("0", "{'price':2}")), "disk");
        assertRefused(sendImpatiently(index("new", "{'fresh':1}")), "disk");
        assertThat(rig.catalog.index().mappings().path("properties").has("fresh"))
                .isFalse();
        assertThat(rig.write(
                        delete("0", WriteCondition.NONE), script("1", "ctx.op = 'delete'", "{}"), index("0", "{}")))
                .as("the router sends the last again")
                .map(outcome -> outcome.substring(0, 7))
                .containsExactly("DELETED", "DELETED");

        takenByOthers = DISK_BYTES;
        assertRefused(sendImpatiently(delete("2", WriteCondition.NONE)), "disk");
    }

    @Test
    void aMergeWaitsForRoomAndHealthSaysSo() throws IOException {
        for (int segment = 0; segment < 4; segment++) {
            assertThat(tryWrite(40)).isTrue();
            if (segment == 3) takenByOthers = freeBytes() - 1_000_000;
            rig.publish();
        }
        assertThat(resources.room().problem()).contains("waits for room");

        assertRefused(rig.send(new ShardRequest.Merge(1, false), false).join(), "has no room");
        takenByOthers = 0;
        resources.room().retryAll();
        publishWithMerges();
        assertThat(served).filteredOn(name -> name.endsWith(".cfs")).hasSize(1);
        assertThat(resources.room().problem()).isNull();
        assertThat(rig.link.failures).isEmpty();
    }

    @Test
    void aReplicasFullDiskStopsWritesButNotDeletes() {
        tryWrite(1);
        rig.storage.onTightestReplica(new ReplicaDisk("node-3", -1, DISK_BYTES / 20));
        assertRefused(sendImpatiently(listings(1)), "node [node-3]", "is full");
        assertThat(rig.write(delete("0", WriteCondition.NONE)).getFirst()).startsWith("DELETED");

        rig.storage.onTightestReplica(new ReplicaDisk("node-3", 1 << 20, DISK_BYTES / 20));
        assertThat(tryWrite(1)).isTrue();
    }

    /** This disk's floor is 1.2 MB, which is more than the replica has at all. */
    @Test
    void aSmallerReplicaIsJudgedByItsOwnFloor() {
        tryWrite(1);
        DiskHeadroom.Share headroom = rig.storage.headroom();
        rig.storage.onTightestReplica(new ReplicaDisk("node-3", 1_000_000, 50_000));
        assertThat(headroom.tryReserve(100_000, DiskHeadroom.Use.COPY)).isNull();
        assertThat(headroom.pressure()).isEqualTo(Crowding.NONE);

        rig.storage.onTightestReplica(new ReplicaDisk("node-3", 1_000_000, 1_000_001));
        assertThat(headroom.tryReserve(1, DiskHeadroom.Use.COPY)).isEqualTo(new DiskHeadroom.Shortage("node-3", false));
        assertThat(headroom.tryReserve(1, DiskHeadroom.Use.WRITE)).isNull();
        assertThat(headroom.pressure()).isEqualTo(Crowding.FULL);
    }

    /** Under a long refresh interval, each step of that would otherwise wait for 30 s. */
    @Test
    void aFullShardHasItsDeletesAndTheirMergesPublishedUnasked() throws IOException {
        while (tryWrite(20)) publishWithMerges();
        rig.write(IntStream.range(0, written)
                .filter(id -> id % 7 == 0)
                .mapToObj(id -> delete("" + id, WriteCondition.NONE))
                .toArray(Operation[]::new));
        rig.link.visible.complete(null);

        eventually(() -> {
            rig.link.awaited.clear();
            resources.headroom().measure();
            rig.pass(0);
            if (!rig.link.awaited.isEmpty())
                rig.storage.keepOnly(
                        rig.publish().files().stream().map(IndexFile::name).collect(Collectors.toSet()));
            assertThat(tryWrite(20)).isTrue();
        });
    }

    @Test
    void aPrimaryThatEndsGivesItsRoomBack() throws IOException {
        while (tryWrite(20)) assertThat(written).isLessThan(5_000);
        rig.failOver();
        assertThat(tryWrite(20)).isTrue();
    }
}
