package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Scheduler;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.PublishedMatches;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardQueueTest {
    @Test
    void aPrimaryThatIsFarBehindRefusesUntilItCatchesUp(@TempDir Path folder) throws IOException, InterruptedException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            Queue<Runnable> stalled = new ArrayDeque<>();
            ShardQueue queue = queueOf(rig, stalled::add, stalled::add);
            var running = queue.handle(write(rig, "running"), MemoryClaim.uncounted());
            var waiting = queue.handle(write(rig, "waiting"), MemoryClaim.uncounted());
            Thread.sleep(5_100);

            assertThat(queue.handle(write(rig, "refused"), MemoryClaim.uncounted()))
                    .isCompletedWithValueMatching(ShardReply.Refused.class::isInstance);

            runAll(stalled);
            CompletableFuture<ShardReply> later = queue.handle(write(rig, "later"), MemoryClaim.uncounted());
            runAll(stalled);
            assertThat(ShardRig.outcomes(running)).containsExactly("CREATED v1 s0 t1");
            assertThat(ShardRig.outcomes(waiting)).containsExactly("CREATED v1 s1 t1");
            assertThat(ShardRig.outcomes(later)).containsExactly("CREATED v1 s2 t1");
        }
    }

    @Test
    void aWriteOrQueryWhoseSenderGaveUpWhileItWaitedIsDropped(@TempDir Path folder)
            throws IOException, InterruptedException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            rig.publish();
            Queue<Runnable> stalled = new ArrayDeque<>();
            ShardQueue queue = queueOf(rig, stalled::add, stalled::add);
            var find = new ShardRequest.Find(1, new PublishedMatches.OfQuery("{\"match_all\":{}}", null, 0));
            long soon = System.currentTimeMillis() + 200;
            var replies = Stream.of(
                            write(rig, "late"),
                            new WriteEnvelope(rig.catalog.index().shard(0), false, 0, find))
                    .map(envelope -> queue.handle(envelope.wantedUntil(soon), MemoryClaim.uncounted()))
                    .toList();
            Thread.sleep(300);
            runAll(stalled);
            assertThat(replies).extracting(CompletableFuture::join).containsOnly(new ShardReply.NotHere());
            assertThat(rig.link.records).isEmpty();
        }
    }

    @Test
    void aNewPrimaryReadsTheCatalogBeforeItAnswersAGetByAlias(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            Mappings unread = new Mappings(rig.catalog, new Schemas(rig.catalog), "u1");
            Addressing moved = new Addressing(0, List.of(new Addressing.Alias("shop", null)), List.of());
            var reads = new ShardRequest.Reads(moved, List.of(Operations.get("a")));
            var reply = queueOf(rig, unread, Runnable::run, Runnable::run)
                    .handle(new WriteEnvelope(rig.catalog.index().shard(0), false, 0, reads), MemoryClaim.uncounted());
            assertThat(((ShardReply.Done) reply.join()).outcomes())
                    .singleElement()
                    .matches(WriteRouter::isMisdirected);
        }
    }

    @Test
    void onlyANewPrimarysFirstReadOfTheCatalogSkipsThePause() {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        catalog.pause = new CompletableFuture<>();
        Mappings mappings = new Mappings(catalog, new Schemas(catalog), "u1");
        assertThat(mappings.refresh()).isCompleted();
        assertThat(mappings.forWrites()).isNotNull();
        assertThat(mappings.refresh()).isNotDone();
    }

    @Test
    void aBacklogIsServedOldestFirst(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            Queue<Runnable> stalled = new ArrayDeque<>();
            ShardQueue queue = queueOf(rig, stalled::add, stalled::add);
            var running = queue.handle(write(rig, "running"), MemoryClaim.uncounted());
            WriteEnvelope first = write(rig, "oldest").afterWaiting(40_000);
            WriteEnvelope second = write(rig, "old").afterWaiting(20_000);
            var fresh = queue.handle(write(rig, "fresh"), MemoryClaim.uncounted());
            var old = queue.handle(second, MemoryClaim.uncounted());
            var oldest = queue.handle(first, MemoryClaim.uncounted());
            runAll(stalled);
            assertThat(Stream.of(running, oldest, old, fresh).flatMap(reply -> ShardRig.outcomes(reply).stream()))
                    .containsExactly("CREATED v1 s0 t1", "CREATED v1 s1 t1", "CREATED v1 s2 t1", "CREATED v1 s3 t1");
        }
    }

    @Test
    void writesWaitForRoomInTheLogWhileGetsGoOn(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            rig.link.full = true;
            rig.link.room = new CompletableFuture<>();
            var waiting = rig.queue.handle(write(rig, "waiting"), MemoryClaim.uncounted());
            var late = rig.queue.handle(write(rig, "late").afterWaiting(6_000), MemoryClaim.uncounted());
            assertThat(late.join()).isInstanceOf(ShardReply.Refused.class);
            var reads = new ShardRequest.Reads(
                    List.of(new Operation("waiting", null, WriteCondition.NONE, new Operation.Get(true))));
            assertThat(rig.queue.handle(
                            new WriteEnvelope(rig.catalog.index().shard(0), false, 0, reads), MemoryClaim.uncounted()))
                    .isDone();
            assertThat(waiting).isNotDone();

            rig.link.full = false;
            rig.link.room.complete(null);
            assertThat(ShardRig.outcomes(waiting)).containsExactly("CREATED v1 s0 t1");
        }
    }

    @Test
    void aBatchHoldsItsRoomInTheLogUntilItIsAppended(@TempDir Path folder) throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            WriteEnvelope batch = write(rig, "a");
            assertThat(ShardRig.outcomes(rig.queue.handle(batch, MemoryClaim.uncounted())))
                    .hasSize(1);
            assertThat(rig.link.admittedAtLastAppend).isEqualTo(batch.request().costBytes());
            assertThat(rig.link.admittedBytes).hasValue(0);
        }
    }

    @Test
    void aBusyShardWorksAndAnswersOnThreadsOfItsOwnUntilItHasBeenQuietForAWhile(@TempDir Path folder)
            throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{}", 1 << 30)) {
            Queue<Runnable> busy = new ArrayDeque<>();
            ShardQueue queue = queueOf(rig, Runnable::run, busy::add);
            rig.write(IntStream.range(0, 7_000)
                    .mapToObj(i -> Operations.index("id" + i, "{}"))
                    .toArray(Operation[]::new));
            assertThat(rig.publish().maxSeqNo()).isEqualTo(6_999);

            rig.link.hold();
            var reply = queue.handle(write(rig, "one more"), MemoryClaim.uncounted());
            assertThat(rig.link.records).hasSize(1);
            runAll(busy);
            rig.link.stored.complete(null);
            assertThat(reply).isNotDone();
            runAll(busy);
            assertThat(ShardRig.outcomes(reply)).containsExactly("CREATED v1 s7000 t1");

            rig.pass(5_000);
            assertThat(rig.primary.isBusy()).isTrue();
            rig.pass(5_000);
            assertThat(queue.handle(write(rig, "quiet"), MemoryClaim.uncounted()))
                    .isDone();
        }
    }

    private static ShardQueue queueOf(ShardRig rig, Executor usual, Executor busy) {
        return queueOf(rig, rig.mappings, usual, busy);
    }

    private static ShardQueue queueOf(ShardRig rig, Mappings mappings, Executor usual, Executor busy) {
        return new ShardQueue(
                rig.primary,
                mappings,
                Scheduler.system(),
                new SendTimeClock(Scheduler.system()),
                new ShardQueue.Pools(usual, usual, busy, usual));
    }

    private static WriteEnvelope write(ShardRig rig, String id) {
        return new WriteEnvelope(rig.catalog.index().shard(0), false, 0, rig.batch(Operations.index(id, "{}")));
    }

    private static void runAll(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) tasks.remove().run();
    }
}
