package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with many shards, whose client gets through one request in 5 ms. */
final class UrgentLinesTest {
    private static final int SHARDS = 1_000;
    private static final long REQUEST_MILLIS = 5;
    private static final long DISTANT_MILLIS = 450;

    private final World world = new World(1);
    private final SimFibers fibers = new SimFibers(world);
    private final BlobStore store = (BlobStore) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {BlobStore.class}, (_, _, args) -> answer((String) args[0]));
    private final Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
    private long busyUntil;
    private long requestMillis = REQUEST_MILLIS;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestForEachShardNeitherHoldsUpTheLogNorCountsAgainstTheStore(boolean oneKey) {
        List<CompletableFuture<?>> burst = readMany(i -> oneKey ? Keys.head("old") : Keys.owner(new ShardId("big", i)));
        world.runFor(10);
        CompletableFuture<?> slot = read(Keys.log("own", 0));
        assertThat(world.runUntil(slot::isDone, 500)).isTrue();
        for (int i = 0; i < 55; i++) {
            world.runFor(100);
            assertThat(bucket.health().failingMillis()).isLessThan(500);
        }
        assertThat(burst).allMatch(CompletableFuture::isDone);
    }

    @Test
    void keysThatNeverAnswerLeaveTheLineToOthers() {
        readMany(i -> Keys.owner(new ShardId("silent", i)));
        world.runFor(30_000);
        assertThat(world.runUntil(read(Keys.owner(new ShardId("sound", 0)))::isDone, 100))
                .isTrue();
    }

    @Test
    void aNodeThatIsShortOfProcessorsSendsFewAtOnceAndDoesNotBlameTheStore() {
        requestMillis = 40;
        crowdFor(60_000);
        List<CompletableFuture<?>> burst = readMany(i -> Keys.owner(new ShardId("big", i)));
        world.runFor(5_000);
        for (int i = 0; i < 50; i++) {
            assertThat(world.runUntil(read(Keys.log("own", i))::isDone, 1_000)).isTrue();
            world.runFor(500);
        }
        assertThat(bucket.health().failingMillis()).isLessThan(500);
        world.runFor(60_000);
        assertThat(burst).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aSlowStoreGetsEveryStreamOnceTheNodeKeepsUpAgain() {
        crowdFor(3_000);
        List<CompletableFuture<?>> burst = readMany(i -> Keys.owner(new ShardId("distant", i)));
        world.runFor(3_000 + DISTANT_MILLIS * (SHARDS / 64 + 8));
        assertThat(burst).allMatch(CompletableFuture::isDone);
    }

    /** The node's fibers get a processor once in 100 ms. */
    private void crowdFor(long millis) {
        for (long at = 0; at < millis; at += 100) world.after(at, () -> fibers.pause(99, false));
    }

    private List<CompletableFuture<?>> readMany(IntFunction<String> key) {
        return IntStream.range(0, SHARDS)
                .<CompletableFuture<?>>mapToObj(i -> read(key.apply(i)))
                .toList();
    }

    private CompletableFuture<?> read(String key) {
        return fibers.run(() -> bucket.requests(Priority.URGENT, () -> true).get(key));
    }

    private CompletableFuture<BlobStore.Blob> answer(String key) {
        CompletableFuture<BlobStore.Blob> reply = new CompletableFuture<>();
        if (key.contains("silent")) return reply;
        Runnable send = () -> reply.complete(new BlobStore.Blob(new byte[1], "etag"));
        if (key.contains("distant")) {
            world.after(DISTANT_MILLIS, send);
            return reply;
        }
        busyUntil = Math.max(busyUntil, world.now()) + requestMillis;
        world.after(busyUntil - world.now(), send);
        return reply;
    }
}
