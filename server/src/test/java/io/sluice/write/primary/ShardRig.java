package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.index.Unaudited;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.runtime.HelperPool;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.write.FakeCatalog;
import io.sluice.write.LastCopies;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One shard on real Lucene, with a clock and a log that the test controls. Requests run on the calling thread. */
final class ShardRig implements AutoCloseable {
    final FakeCatalog catalog;
    final LuceneStorage storage;
    private final IndexResources resources;
    final Mappings mappings;

    /** That of the next primary's node. */
    PrimaryMemory memory;

    FakeLink link = new FakeLink();

    /** How the next primary's link admits merges. */
    Function<List<IndexFile>, CompletableFuture<Void>> onMerge = link.onMerge;

    PrimaryShard primary;
    long nowMillis;
    /** So much passes whenever the clock is read. */
    long tickMillis;

    /** Its last sequence number at a switch away from it. */
    long lastOriginal = -1;

    long term;
    ShardQueue queue;
    final MemoryBudget budget = new MemoryBudget(256 << 20);
    private final WriteHelpers helpers;
    private Primary.@Nullable Capture published;
    private long checkpoints;
    private long stamps;

    ShardRig(Path folder, String mappingsJson, long heapBytes) throws IOException {
        this(folder, mappingsJson, heapBytes, 4);
    }

    ShardRig(Path folder, String mappingsJson, long heapBytes, int cores) throws IOException {
        this(folder, mappingsJson, heapBytes, cores, Unaudited.resources());
    }

    ShardRig(Path folder, String mappingsJson, long heapBytes, int cores, IndexResources resources) throws IOException {
        HelperPool pool = new HelperPool(Scheduler.system().threads("helper"), cores);
        helpers = new WriteHelpers(pool, pool);
        catalog = new FakeCatalog(1, mappingsJson.replace('\'', '"'));
        mappings = new Mappings(catalog, new Schemas(catalog), "u1");
        memory = new PrimaryMemory(new MemoryLedger(heapBytes));
        this.resources = resources;
        storage = LuceneStorage.open(folder, resources, _ -> {});
        promote(List.of());
    }

    private void promote(List<byte[]> records) throws IOException {
        promote(List.of(records), List.of());
    }

    private void promote(List<List<byte[]>> slots, List<byte[]> afterGap) throws IOException {
        link = new FakeLink();
        link.onMerge = onMerge;
        primary = PrimaryShard.open(
                ++term,
                storage,
                published == null ? null : published.commitPoint(),
                link,
                new PrimaryShard.Host(
                        mappings,
                        0,
                        _ -> new LastCopies(List.of(), List.of(lastOriginal), -1),
                        memory,
                        budget,
                        helpers,
                        new StoppedClock(() -> tickMillis == 0 ? nowMillis : (nowMillis += tickMillis)),
                        _ -> {}));
        for (List<byte[]> records : slots) primary.replay(records);
        if (!afterGap.isEmpty()) {
            primary.allowGap();
            primary.replay(afterGap);
        }
        queue = new ShardQueue(
                primary,
                mappings,
                Scheduler.system(),
                new SendTimeClock(Scheduler.system()),
                new ShardQueue.Pools(Runnable::run, Runnable::run, Runnable::run, Runnable::run));
        publish();
        primary.start();
    }

    CommitPoint publish() throws IOException {
        Primary.Capture capture = primary.capture();
        primary.onPublishing();
        storage.serve(new CheckpointId(term, ++checkpoints), capture.commitPoint());
        if (published != null) published.release().run();
        published = capture;
        return capture.commitPoint();
    }

    /** The next primary is given the term's whole log, of which the last checkpoint holds the start. */
    void failOver() throws IOException {
        assertThat(link.failures).isEmpty();
        link.seal();
        primary.close();
        promote(link.records);
    }

    /** As if each record were in a slot of its own. */
    void failOverRecordByRecord() throws IOException {
        link.seal();
        primary.close();
        promote(link.records.stream().map(List::of).toList(), List.of());
    }

    /** A failover after an operator has given up that record of the term's log. */
    void failOverWithout(int record) throws IOException {
        link.seal();
        primary.close();
        promote(List.of(link.records.subList(0, record)), link.records.subList(record + 1, link.records.size()));
    }

    void pass(long millis) {
        nowMillis += millis;
        queue.expire();
    }

    CompletableFuture<ShardReply> send(ShardRequest request, boolean inDoubt) {
        return queue.handle(new WriteEnvelope(catalog.index().shard(0), inDoubt, 0, request), MemoryClaim.uncounted());
    }

    ShardRequest.Writes batch(Operation... operations) {
        stamps++;
        return new ShardRequest.Writes(new BatchStamp(1, stamps, stamps), 1, List.of(operations));
    }

    List<String> write(Operation... operations) {
        return outcomes(send(batch(operations), false));
    }

    String get(String id) {
        return outcomes(send(new ShardRequest.Reads(List.of(Operations.get(id))), false))
                .getFirst();
    }

    static List<String> outcomes(CompletableFuture<ShardReply> reply) {
        assertThat(reply).isDone();
        assertThat(reply.join()).isInstanceOf(ShardReply.Done.class);
        return Operations.describe(((ShardReply.Done) reply.join()).outcomes());
    }

    @Override
    public void close() throws IOException {
        primary.close();
        storage.close();
        resources.close();
        helpers.close();
    }
}
