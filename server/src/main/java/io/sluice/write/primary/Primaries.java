package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.id.ShardId;
import io.sluice.index.LuceneStorage;
import io.sluice.index.writer.DocumentLimit;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Crowding;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.transport.Transport;
import io.sluice.write.message.SendTime;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** This node's primaries, and the door through which routers reach them. Thread-safe. */
public final class Primaries implements AutoCloseable {
    /** Short, since the other requests in the same call wait as long. The router just sends it again. */
    private static final long MAX_PARK_MILLIS = 500;

    private final CatalogService catalog;
    private final Schemas schemas;
    private final ClusterView cluster;
    private final PrimaryMemory memory;
    private final Scheduler scheduler;
    private final SendTimeClock postmarks;
    private final MemoryBudget budget;
    private final WriteCapacity capacity;
    private final WriteHelpers helpers;
    private final Predecessors predecessors;
    private final LastSwitches lastSwitches = new LastSwitches();
    private final Map<ShardId, ShardQueue> active = new ConcurrentHashMap<>();
    private final Queue<Parked> parked = new ConcurrentLinkedQueue<>();
    private volatile boolean closed;
    private volatile Consumer<ShardId> awaited = _ -> {};
    private volatile ImportedShards imported = new ImportedShards(_ -> null);
    private volatile Feeder feeder = (_, _, _) -> CompletableFuture.completedFuture(new ShardReply.NotHere());

    /** Answers for the rebuilds that this node's primaries feed. */
    @FunctionalInterface
    public interface Feeder {
        CompletableFuture<ShardReply> answer(ShardId shard, ShardChanges changes, ShardRequest.Feed request);
    }

    private record Parked(WriteEnvelope envelope, CompletableFuture<Boolean> woken) {}

    public Primaries(
            CatalogService catalog,
            Schemas schemas,
            ClusterView cluster,
            Transport transport,
            Scheduler scheduler,
            MemoryLedger ledger) {
        this.budget = ledger.requests();
        this.memory = new PrimaryMemory(ledger);
        this.scheduler = scheduler;
        this.postmarks = new SendTimeClock(scheduler);
        this.capacity = new WriteCapacity(scheduler, scheduler.processors(), budget.limitBytes());
        this.helpers = WriteHelpers.of(scheduler);
        this.catalog = catalog;
        this.schemas = schemas;
        this.cluster = cluster;
        this.predecessors = new Predecessors(cluster, transport, scheduler);
        transport.register(WriteEnvelope.ACTION, (_, request) -> handleCall(request));
        catalog.onChange(next -> capacity.forget(uuid -> next.byUuid(uuid) == null));
        cluster.onChange(_ -> wakeParked());
        expireNowAndThen();
    }

    /** The listener is told of a shard whose takeover a request waits for. It must not block. */
    public void onAwaited(Consumer<ShardId> listener) {
        awaited = listener;
    }

    /** Gives the storage of a shard that is open on this node. */
    public void countImportedIn(Function<ShardId, @Nullable LuceneStorage> storages) {
        imported = new ImportedShards(storages);
    }

    public void feedWith(Feeder next) {
        feeder = next;
    }

    private void expireNowAndThen() {
        if (closed) return;
        scheduler.after(LoadPace.PERIOD_MILLIS, this::expireNowAndThen);
        active.values().forEach(ShardQueue::expire);
        memory.measure();
    }

    /** The longest that a request has now waited for its turn at any primary. */
    public long delayMillis() {
        return active.values().stream().mapToLong(ShardQueue::delayMillis).max().orElse(0);
    }

    /** For each primary, a running total of the documents that it has indexed whole. */
    public Map<ShardId, Long> indexedBytes() {
        Map<ShardId, Long> bytes = new HashMap<>();
        active.forEach((shard, queue) -> bytes.put(shard, queue.indexedBytes()));
        return bytes;
    }

    /** The Lucene documents of each primary that is near its {@link DocumentLimit}. It does not block. */
    public Map<ShardId, Long> nearDocumentLimit() {
        Map<ShardId, Long> near = new TreeMap<>();
        active.forEach((shard, queue) -> {
            long docs = queue.docsInShard();
            if (DocumentLimit.pressureAt(docs) != Crowding.NONE) near.put(shard, docs);
        });
        return near;
    }

    /** Opens a primary, as {@link ShardHost#promote} describes. It blocks. */
    public Primary promote(
            ShardId shard, LuceneStorage storage, long term, @Nullable CommitPoint base, PrimaryLink link)
            throws IOException {
        Mappings mappings = new Mappings(catalog, schemas, shard.indexUuid());
        PrimaryShard.Host host = new PrimaryShard.Host(
                mappings,
                shard.number(),
                known -> lastSwitches.from(shard.indexUuid(), known),
                memory,
                budget,
                helpers,
                scheduler,
                primary -> startedOrStopped(shard, term, primary, mappings));
        PrimaryShard primary = PrimaryShard.open(term, storage, base, link, host);
        predecessors.onOpened(shard, term, primary.writeTimes());
        return primary;
    }

    private void startedOrStopped(ShardId shard, long term, PrimaryShard primary, Mappings mappings) {
        if (!primary.isActive()) predecessors.onStopped(shard, term);
        active.compute(shard, (_, queue) -> {
            if (queue != null && queue.serves(primary)) return primary.isActive() ? queue : null;
            return primary.isActive()
                    ? new ShardQueue(primary, mappings, scheduler, postmarks, capacity.pools(shard.indexUuid()))
                    : queue;
        });
        if (!parked.isEmpty()) scheduler.after(0, this::wakeParked);
    }

    private CompletableFuture<byte[]> handleCall(byte[] request) {
        Decoder in = new Decoder(request);
        List<WriteEnvelope> envelopes = in.list(WriteEnvelope::readFrom);
        if (!SendTime.isCurrent(in.fixedLong(), postmarks.millis()))
            return CompletableFuture.completedFuture(
                    encode(Collections.nCopies(envelopes.size(), new ShardReply.NotHere())));
        MemoryClaim claim = budget.open();
        List<CompletableFuture<ShardReply>> replies = new ArrayList<>();
        for (WriteEnvelope envelope : envelopes)
            replies.add(capacity.admit(envelope, claim, () -> handle(envelope, claim)));
        // The last step is a copy, since a caller that gives up cancels it, and the work goes on.
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenApply(_ ->
                        encode(replies.stream().map(CompletableFuture::join).toList()))
                .whenComplete((_, _) -> claim.close())
                .copy();
    }

    private byte[] encode(List<ShardReply> replies) {
        return new Encoder()
                .list(replies, ShardReply::writeTo)
                .fixedLong(postmarks.millis())
                .toBytes();
    }

    private CompletableFuture<ShardReply> handle(WriteEnvelope envelope, MemoryClaim claim) {
        ShardReply instead = imported.answer(envelope, catalog.current());
        if (instead != null) return CompletableFuture.completedFuture(instead);
        long arrivedMillis = scheduler.millis();
        return park(envelope)
                .thenCompose(_ -> {
                    ShardQueue queue = queueFor(envelope);
                    long parkedMillis = scheduler.millis() - arrivedMillis;
                    if (queue == null) return CompletableFuture.completedFuture(new ShardReply.NotHere());
                    return envelope.request() instanceof ShardRequest.Feed feed
                            ? feeder.answer(envelope.shard(), queue.changes(), feed)
                            : queue.handle(envelope.afterWaiting(parkedMillis), claim);
                })
                .exceptionally(failure ->
                        new ShardReply.Unknown(Failures.unwrap(failure).toString()));
    }

    /** Holds a request for a shard that this node is taking over, so that it is applied the moment that it starts. */
    private CompletableFuture<Boolean> park(WriteEnvelope envelope) {
        if (envelope.request() instanceof ShardRequest.Stats || !awaitsTakeover(envelope))
            return CompletableFuture.completedFuture(true);
        CompletableFuture<Boolean> woken = new CompletableFuture<>();
        Parked entry = new Parked(envelope, woken);
        parked.add(entry);
        awaited.accept(envelope.shard());
        if (!awaitsTakeover(envelope)) woken.complete(true);
        return scheduler.completeOnTimeout(woken, false, MAX_PARK_MILLIS).whenComplete((_, _) -> parked.remove(entry));
    }

    private void wakeParked() {
        for (Parked entry : parked) {
            if (!awaitsTakeover(entry.envelope())) entry.woken().complete(true);
        }
    }

    private @Nullable ShardQueue queueFor(WriteEnvelope envelope) {
        ShardQueue queue = active.get(envelope.shard());
        return queue != null && queue.takes(envelope.request()) ? queue : null;
    }

    private boolean awaitsTakeover(WriteEnvelope envelope) {
        if (queueFor(envelope) != null) return false;
        Layout.Assignment assignment = cluster.layout().shards().get(envelope.shard());
        return assignment != null && cluster.localNode().equals(assignment.primary());
    }

    /** Stops the threads. Replication closes the primaries themselves. */
    @Override
    public void close() {
        closed = true;
        capacity.close();
        helpers.close();
    }
}
