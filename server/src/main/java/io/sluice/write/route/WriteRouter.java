package io.sluice.write.route;

import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterView;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.Freshness;
import io.sluice.transport.Transport;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedMatches;
import io.sluice.write.Routing;
import io.sluice.write.ShardStats;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes document requests on any node and has the primaries carry them out. Thread-safe, and no call blocks. */
public final class WriteRouter implements AutoCloseable {
    /** From a request's arrival to its deadline. */
    public static final Duration MAX_WAIT = Duration.ofMillis(SafetyTimes.REQUEST_DEADLINE);

    private static final Duration MAX_HASTENING_WAIT = Duration.ofSeconds(2);
    private static final Duration MAX_MERGE_WAIT = Duration.ofDays(1);
    private static final Duration MAX_STATS_WAIT = Duration.ofSeconds(3);

    private final PrimaryDispatcher dispatcher;
    private final ShardShare.Services services;

    private final LongAdder rejected = new LongAdder();
    private final Clock clock;
    private final BatchStamps stamps;
    private final MemoryBudget budget;

    /** When to answer a write. */
    public enum Refresh {
        NO,
        WAIT_FOR,
        NOW
    }

    /** An operation, its index, and the alias through which a write was sent. */
    public record Item(
            IndexMetadata index,
            ShardId shard,
            Operation operation,
            @Nullable String alias) {
        public Item(IndexMetadata index, ShardId shard, Operation operation) {
            this(index, shard, operation, null);
        }

        public Item through(String name) {
            return new Item(index, shard, operation, name);
        }

        public static Item of(IndexMetadata index, Operation operation) {
            String key = Objects.requireNonNullElse(operation.routing(), operation.id());
            return new Item(index, index.shard(Routing.shardOf(index, key)), operation);
        }
    }

    /** One outcome for each item, in order, and a token that covers all that they wrote or read. */
    public record Results(List<Outcome> outcomes, Token token) {}

    public WriteRouter(
            CatalogService catalog,
            ClusterView cluster,
            Transport transport,
            Scheduler scheduler,
            MemoryBudget budget) {
        this.budget = budget;
        clock = scheduler;
        stamps = new BatchStamps(scheduler.uniqueNumber());
        dispatcher = new PrimaryDispatcher(catalog, cluster, transport, scheduler);

        catalog.onChange(next -> stamps.forget(shard -> next.byUuid(shard.indexUuid()) == null));
        services =
                new ShardShare.Services(catalog, dispatcher, stamps, new DoubtfulRefusals(new Schemas(catalog)), clock);
    }

    /** As below, for a request that arrives now and has not counted the items' memory. It fails, with a 429, only if none was sent. */
    public CompletableFuture<Results> execute(List<Item> items, Refresh refresh, Duration hold) {
        return execute(items, List.of(), refresh, new HoldLimit(hold, Deadline.after(Moment.now(clock), MAX_WAIT)));
    }

    /** What they take on their way. A job's script counts once for each shard. */
    public static long costBytes(List<Item> items) {
        Map<ShardId, Operation> previous = new HashMap<>();
        long bytes = 0;
        for (Item item : items) bytes += item.operation().costBytesAfter(previous.put(item.shard(), item.operation()));
        return bytes;
    }

    /** For writes to documents of one index that were chosen through its aliases. They are misdirected once one has changed. */
    public CompletableFuture<Results> execute(
            List<Item> items, List<Addressing.View> views, Refresh refresh, HoldLimit hold) {
        try (MemoryClaim memory = budget.open()) {
            if (memory.tryAdd(costBytes(items))) return execute(items, views, refresh, hold, memory);
            rejected.add(items.size());
            return CompletableFuture.failedFuture(memory.refusal());
        }
    }

    /**
     * Carries out items that all write or all read. Those of one shard are applied in order. Cancelling the future does not
     * stop them.
     *
     * @param memory counts the items already, and is given their outcomes. Items for which it has no room get a 429.
     */
    public CompletableFuture<Results> execute(List<Item> items, Refresh refresh, HoldLimit hold, MemoryClaim memory) {
        return execute(items, List.of(), refresh, hold, memory);
    }

    private CompletableFuture<Results> execute(
            List<Item> items, List<Addressing.View> views, Refresh refresh, HoldLimit hold, MemoryClaim memory) {
        Outcome[] outcomes = new Outcome[items.size()];
        Map<ShardId, ShardShare> shares = new LinkedHashMap<>();
        for (int i = 0; i < items.size(); i++) {
            shares.computeIfAbsent(
                            items.get(i).shard(), _ -> new ShardShare(services, items, views, outcomes, hold, memory))
                    .add(i);
        }
        List<Delivery> first = new ArrayList<>(shares.size());
        CompletableFuture<?>[] done = shares.values().stream()
                .map(share -> share.send(first::add).thenCompose(_ -> share.awaitVisible(refresh)))
                .toArray(CompletableFuture[]::new);
        CompletableFuture<Void> all = CompletableFuture.allOf(done);
        memory.holdUntil(all);
        dispatcher.deliver(first);
        if (refresh != Refresh.NO) startSpreadingNames(shares.keySet());
        CompletableFuture<Void> visible = refresh == Refresh.NO ? all : all.thenCompose(_ -> awaitNames(shares, hold));
        return visible.thenApply(_ -> {
            SortedMap<ShardId, Long> seqNos = new TreeMap<>();
            shares.forEach((shard, share) -> seqNos.put(shard, share.maxSeqNo()));
            shares.values().forEach(ShardShare::spareRoomForAnswer);
            for (Outcome outcome : outcomes) {
                if (outcome.isRefusal() && !isMisdirected(outcome)) rejected.increment();
            }
            return new Results(
                    Arrays.asList(outcomes),
                    new Token(seqNos, services.catalog().current().version()));
        });
    }

    /** A copy that shows a write is of no use to a node whose names do not lead there. */
    private CompletableFuture<Void> awaitNames(Map<ShardId, ShardShare> shares, HoldLimit hold) {
        CompletableFuture<Void> spread = spreadNamesOf(shares.keySet());
        return spread.runAfterEither(hold.lastCall(), () -> {
            if (!spread.isDone()) shares.values().forEach(share -> share.failAsUnseen(Delivery.STOPPING));
        });
    }

    /** Whether an item was not applied because its name may lead elsewhere by now: its alias has changed, or its index is gone. */
    public static boolean isMisdirected(@Nullable Outcome outcome) {
        return outcome instanceof Outcome.Failed(SluiceException cause)
                && (cause.type().equals(Addressing.ALIAS_CHANGED)
                        || cause.type().equals(SluiceException.INDEX_NOT_FOUND));
    }

    /** How many items this node has answered with a 429. */
    public long rejectedItems() {
        return rejected.sum();
    }

    /**
     * Completes once every copy that may serve has every write that was acknowledged before the call, and every node's names lead to these
     * indices as this node's do.
     */
    public CompletableFuture<Void> refresh(List<IndexMetadata> indices) {
        Map<ShardId, String> shards = shardsOf(indices);
        startSpreadingNames(shards.keySet());
        return Delivery.all(ask(shards, new ShardRequest.Refresh(), MAX_WAIT))
                .thenCompose(_ -> spreadNamesOf(shards.keySet()));
    }

    /**
     * Completes with true once the indices' shards have stored every write that this node's catalog would not have let in, and can
     * take no other. That needs a primary for each.
     */
    public CompletableFuture<Boolean> settle(List<IndexMetadata> indices, Duration timeout) {
        ShardRequest barrier =
                new ShardRequest.Barrier(services.catalog().current().version());
        List<Delivery> deliveries = ask(shardsOf(indices), barrier, Delivery.Patience.from(clock, timeout, timeout));
        return Delivery.all(deliveries)
                .handle((_, _) -> deliveries.stream()
                        .map(Delivery::reply)
                        .allMatch(reply -> !reply.isCompletedExceptionally()
                                || (reply.exceptionNow() instanceof SluiceException deleted
                                        && deleted.status() == 404)));
    }

    /** See {@link CatalogService#spreadNames}. It waits for nobody unless the index of one of these shards has new names. */
    private CompletableFuture<Void> spreadNamesOf(Iterable<ShardId> shards) {
        for (ShardId shard : shards) {
            if (services.catalog().mayHaveNewNames(shard.indexUuid()))
                return services.catalog().spreadNames();
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Or a silent node would be waited for twice in a row: for its copy, and then for its catalog. */
    private void startSpreadingNames(Iterable<ShardId> shards) {
        var _ = spreadNamesOf(shards);
    }

    /** Has the primary publish that operation now, unless it has already. Nobody is told the outcome. */
    public void hasten(String index, ShardId shard, long seqNo) {
        ask(Map.of(shard, index), new ShardRequest.AwaitVisible(seqNo, true), MAX_HASTENING_WAIT);
    }

    /** As {@link #refresh}, for just the items' shards. */
    public CompletableFuture<Void> refreshShardsOf(List<Item> items) {
        Map<ShardId, String> names = new LinkedHashMap<>();
        items.forEach(item -> names.put(item.shard(), item.index().name()));
        return Delivery.all(ask(names, new ShardRequest.Refresh(), MAX_WAIT));
    }

    /** Completes once every copy of the items' shards that may serve has the token's writes. A refresh that is far off is brought forward. */
    public CompletableFuture<Void> awaitVisible(List<Item> items, Token token) {
        Map<ShardId, IndexMetadata> indices = new LinkedHashMap<>();
        items.forEach(item -> indices.put(item.shard(), item.index()));
        List<Delivery> deliveries = new ArrayList<>();
        indices.forEach((shard, index) -> {
            long seqNo = index.seqNoIn(token, shard.number());
            boolean isFarOff = Freshness.dueAfterMillis(index.refreshMillis()) > MAX_HASTENING_WAIT.toMillis();
            if (seqNo >= 0)
                deliveries.addAll(
                        ask(Map.of(shard, index.name()), new ShardRequest.AwaitVisible(seqNo, isFarOff), MAX_WAIT));
        });
        return Delivery.all(deliveries);
    }

    /**
     * Completes once every copy that may serve has the merged segments.
     *
     * @param maxSegments 0 to merge no more than the merge policy would
     */
    public CompletableFuture<Void> forceMerge(List<IndexMetadata> indices, int maxSegments, boolean onlyDeletes) {
        return Delivery.all(ask(shardsOf(indices), new ShardRequest.Merge(maxSegments, onlyDeletes), MAX_MERGE_WAIT));
    }

    /**
     * Completes with {@code Chosen}, or with {@code Done}, whose one outcome is the failure.
     *
     * @param age of the client's request
     */
    public CompletableFuture<ShardReply> find(
            IndexMetadata index, ShardId shard, PublishedMatches matches, RequestAge age) {
        ShardRequest request = new ShardRequest.Find(index.mappingVersion(), matches);
        Delivery delivery =
                new Delivery(index.name(), shard, request, Delivery.Patience.from(clock, MAX_WAIT, MAX_WAIT), age);
        deliver(List.of(delivery), request.costBytes());
        return delivery.reply();
    }

    /**
     * Sends steps of a job, each shard's in their order. A reply is {@code Tallied}, or {@code Done} with the reason that the catalog
     * forbids the step. The caller has counted their memory.
     */
    public Map<ShardId, List<CompletableFuture<ShardReply>>> advance(
            Map<ShardId, List<ShardRequest.Writes>> steps, HoldLimit hold) {
        Delivery.Patience patience = Delivery.Patience.of(clock, hold);
        List<Delivery> deliveries = new ArrayList<>();
        steps.forEach((shard, own) -> own.forEach(writes -> deliveries.add(
                new Delivery(Objects.requireNonNull(writes.step()).index(), shard, writes, patience))));
        return repliesTo(deliveries);
    }

    /** Sends requests of a rebuild to shards of one index. The caller has counted their memory. */
    public Map<ShardId, List<CompletableFuture<ShardReply>>> send(
            IndexMetadata index, Map<ShardId, ? extends List<? extends ShardRequest>> requests, Duration limit) {
        Delivery.Patience patience = Delivery.Patience.from(clock, limit, limit);
        List<Delivery> deliveries = new ArrayList<>();
        requests.forEach((shard, own) ->
                own.forEach(request -> deliveries.add(new Delivery(index.name(), shard, request, patience))));
        return repliesTo(deliveries);
    }

    private Map<ShardId, List<CompletableFuture<ShardReply>>> repliesTo(List<Delivery> deliveries) {
        dispatcher.deliver(deliveries);
        return deliveries.stream()
                .collect(Collectors.groupingBy(
                        Delivery::shard, Collectors.mapping(Delivery::reply, Collectors.toList())));
    }

    /** Whether a write failed because it may be what ends nodes, so that it must not be sent again. */
    public static boolean mayEndNodes(SluiceException failure) {
        return failure.reason().endsWith(Delivery.ENDED_NODES);
    }

    /** Whether a failed write may have been applied, or may yet be. */
    public static boolean mayHaveBeenSaved(SluiceException failure) {
        return failure.status() >= 500 && failure.reason().contains(Delivery.IN_DOUBT);
    }

    /** The primaries' figures. A shard whose primary does not answer at once is left out. */
    public CompletableFuture<Map<ShardId, ShardStats>> stats(List<IndexMetadata> indices) {
        Delivery.Patience patience = Delivery.Patience.from(clock, Duration.ZERO, MAX_STATS_WAIT);
        List<Delivery> deliveries = ask(shardsOf(indices), new ShardRequest.Stats(), patience);
        return Delivery.all(deliveries).handle((_, _) -> {
            Map<ShardId, ShardStats> stats = new TreeMap<>();
            for (Delivery delivery : deliveries) {
                if (!delivery.reply().isCompletedExceptionally()
                        && delivery.reply().join() instanceof ShardReply.Counted counted) {
                    stats.put(delivery.shard(), counted.stats());
                }
            }
            return stats;
        });
    }

    /** Every shard of the indices, with the name of its index. */
    private static Map<ShardId, String> shardsOf(List<IndexMetadata> indices) {
        Map<ShardId, String> names = new LinkedHashMap<>();
        for (IndexMetadata index : indices) index.shardIds().forEach(shard -> names.put(shard, index.name()));
        return names;
    }

    @Override
    public void close() {
        dispatcher.close();
    }

    private List<Delivery> ask(Map<ShardId, String> indexNames, ShardRequest request, Duration limit) {
        return ask(indexNames, request, Delivery.Patience.from(clock, MAX_WAIT, limit));
    }

    private List<Delivery> ask(Map<ShardId, String> indexNames, ShardRequest request, Delivery.Patience patience) {
        List<Delivery> deliveries = new ArrayList<>();
        indexNames.forEach((shard, name) -> deliveries.add(new Delivery(name, shard, request, patience)));
        deliver(deliveries, indexNames.size() * request.costBytes());
        return deliveries;
    }

    private void deliver(List<Delivery> deliveries, long cost) {
        MemoryClaim memory = budget.open();
        if (memory.tryAdd(cost)) {
            var _ = memory.closeAfter(Delivery.all(deliveries));
            dispatcher.deliver(deliveries);
        } else {
            SluiceException refusal = memory.refusal();
            deliveries.forEach(delivery -> delivery.reply().completeExceptionally(refusal));
        }
    }
}
