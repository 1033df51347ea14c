package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Head;
import io.sluice.format.KeptBucket;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EarlyFormatGateTest {
    private final World world = new World(1);
    private final SimBucket objects = new SimBucket();
    private Head head;
    private ShardId shard;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void nodesPassIfNobodyAnswersASealThatTheOldReleaseCanRead(String release) throws IOException {
        load(release);
        int format = Envelope.HEAD.unwrap(storedHead()).format();
        List<CompletableFuture<Void>> nodes = List.of(pass(), pass(), pass());
        world.runFor(8_000);
        assertThat(nodes).noneMatch(CompletableFuture::isDone);
        assertThat(Head.decode(storedHead())).isEqualTo(head.seal(Head.LOG_OPEN));
        assertThat(Envelope.HEAD.unwrap(storedHead()).format()).isEqualTo(format);

        world.runFor(8_000);
        assertThat(nodes).allSatisfy(passed -> assertThat(passed).isCompleted());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void anOldNodeThatClaimsTheShardKeepsThemOut(String release) throws IOException {
        load(release);
        CompletableFuture<Void> sealer = pass();
        world.runFor(2_000);
        CompletableFuture<Void> latecomer = pass();
        world.runFor(2_000);
        claimAsTheOldRelease();
        world.runFor(2_000);

        for (CompletableFuture<Void> passed : List.of(sealer, latecomer))
            assertThatThrownBy(() -> passed.getNow(null)).hasMessageContaining("[node-1] still run an older release");
    }

    /** An expected failure. Without a coordinator an old replica only reads, which leaves no trace in the bucket. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void anOldReplicaWithNoCoordinatorIsNotNoticed(String release) throws IOException {
        load(release);
        SimFibers replica = new SimFibers(world);
        Requests reads = requestsOf(replica);
        CompletableFuture<Void> sawTheSeal = replica.run(() -> {
            while (!Head.decode(Objects.requireNonNull(reads.get(Keys.head(head.writer())))
                            .bytes())
                    .sealed()) replica.sleep(500);
        });
        CompletableFuture<Void> passed = pass();
        world.runFor(16_000);
        assertThat(sawTheSeal).isCompleted();
        assertThat(passed).isCompleted();
    }

    /** An owner record begins with its term. */
    private void claimAsTheOldRelease() {
        byte[] owner = objects.objects().get(Keys.owner(shard)).bytes().clone();
        owner[Integer.BYTES]++;
        CRC32C crc = new CRC32C();
        crc.update(owner, 0, owner.length - Integer.BYTES);
        ByteBuffer.wrap(owner).putInt(owner.length - Integer.BYTES, (int) crc.getValue());
        objects.objects().put(Keys.owner(shard), new BlobStore.Blob(owner, "claimed"));
    }

    private void load(String release) throws IOException {
        KeptBucket kept = KeptBucket.load(release);
        kept.objects().forEach((key, bytes) -> objects.objects().put(key, new BlobStore.Blob(bytes, "kept")));
        head = kept.liveHead();
        shard = head.entries().getFirst().shard();
    }

    private byte[] storedHead() {
        return objects.objects().get(Keys.head(head.writer())).bytes();
    }

    private CompletableFuture<Void> pass() {
        SimFibers fibers = new SimFibers(world);
        Requests requests = requestsOf(fibers);
        return fibers.run(
                () -> new EarlyFormatGate(fibers, requests).pass(List.of(new ShardId("never-opened", 0), shard)));
    }

    private Requests requestsOf(SimFibers fibers) {
        SimStore store = new SimStore(world, objects, fibers, new SimStore.Faults());
        return new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
    }
}
