package io.sluice.write.route;

import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.error.SluiceException;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.rest.RestRequest;
import io.sluice.rest.Route;
import io.sluice.rest.document.DocumentEndpoints;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Scheduler;
import io.sluice.search.LaggingCatalog;
import io.sluice.shard.FakeLink;
import io.sluice.shard.Primary;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedMatches;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import io.sluice.write.primary.Primaries;
import io.sluice.write.route.WriteRouter.Refresh;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router and the primaries of two nodes, joined by a network that the test controls. */
@Timeout(60)
class WriteRouterTest {
    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private final ShardId shard = catalog.index().shard(0);
    private final IndexResources resources = new IndexResources();
    private final List<FakeView> views = new ArrayList<>();
    private final Map<String, Transport.Handler> handlers = new HashMap<>();
    private final Map<String, Transport.Handler> successorsHandlers = new HashMap<>();
    private final Map<String, Primaries> nodes = new HashMap<>();
    private final AtomicInteger repliesToLose = new AtomicInteger();
    private final AtomicInteger calls = new AtomicInteger();

    /** Answers the calls that only ask a node for its time. */
    private volatile Transport.Handler clock;

    private final AtomicLong primariesAheadMillis = new AtomicLong();
    private long layouts;
    private WriteRouter router;
    private LuceneStorage storage;
    private Primary primary;
    private FakeLink link = new FakeLink();
    private long term;
    private long checkpoints;

    private final class Network implements Transport {
        private final String name;

        Network(String name) {
            this.name = name;
        }

        @Override
        public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
            if (!action.equals(WriteEnvelope.ACTION))
                return Objects.requireNonNull(successorsHandlers.get(node)).handle(name, request);
            if (new Decoder(request).list(WriteEnvelope::readFrom).isEmpty()) return clock.handle(name, request);
            calls.incrementAndGet();
            return Objects.requireNonNull(handlers.get(node))
                    .handle(name, request)
                    .thenApply(reply -> {
                        if (repliesToLose.getAndDecrement() > 0) throw new UnreachableException("closed", false);
                        return reply;
                    });
        }

        @Override
        public void register(Action action, Handler handler) {
            (action.equals(WriteEnvelope.ACTION) ? handlers : successorsHandlers).put(name, handler);
        }
    }

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        for (String name : List.of("a", "b"))
            nodes.put(
                    name,
                    new Primaries(
                            catalog,
                            new Schemas(catalog),
                            viewOf(name),
                            new Network(name),
                            withClock("wallMillis", () -> System.currentTimeMillis() + primariesAheadMillis.get()),
                            MemoryLedger.forWholeHeap()));
        clock = Objects.requireNonNull(handlers.get("a"));
        router = new WriteRouter(
                catalog, viewOf("router"), new Network("router"), Scheduler.system(), MemoryBudget.UNLIMITED);
        storage = LuceneStorage.open(folder, resources, _ -> {});
        assign("a");
        promote("a");
    }

    @AfterEach
    void stop() throws IOException {
        router.close();
        primary.close();
        nodes.values().forEach(Primaries::close);
        storage.close();
        resources.close();
    }

    private FakeView viewOf(String node) {
        views.add(new FakeView(node));
        return views.getLast();
    }

    private void assign(@Nullable String node) {
        Layout layout = new Layout(
                1,
                ++layouts,
                "a",
                new TreeMap<>(),
                new TreeMap<>(Map.of(shard, new Layout.Assignment(node, 0, false, List.of(), List.of()))));
        views.forEach(view -> view.accept(layout));
    }

    /** Starts from nothing and replays the one term before, whose primary is never told. */
    private void promote(String node) throws IOException {
        List<byte[]> records = link.records;
        link = new FakeLink();
        primary = Objects.requireNonNull(nodes.get(node)).promote(shard, storage, ++term, null, link);
        primary.replay(records);
        primary.start();
    }

    private CompletableFuture<List<Outcome>> send(Refresh refresh, Duration hold, Operation... operations) {
        return router.execute(
                        Stream.of(operations)
                                .map(operation -> WriteRouter.Item.of(catalog.index(), operation))
                                .toList(),
                        refresh,
                        hold)
                .thenApply(WriteRouter.Results::outcomes);
    }

    private CompletableFuture<List<String>> send(Operation... operations) {
        return send(Refresh.NO, WriteRouter.MAX_WAIT, operations).thenApply(Operations::describe);
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) Thread.sleep(5);
    }

    @Test
    void aWriteWhoseRepliesAreLostIsAppliedOnce() {
        repliesToLose.set(3);
        assertThat(send(index("x", "{}")).join()).containsExactly("CREATED v1 s0 t1");
        assertThat(calls).hasValue(4);
        assertThat(link.records).hasSize(1);
    }

    @Test
    void theCopiesOfASharedScriptCountOnlyWhileTheirBatchIsOnItsWay() {
        String source = "ctx._source.n = 1; /*" + " ".repeat(20_000) + "*/";
        List<WriteRouter.Item> items = IntStream.range(0, 200)
                .mapToObj(i -> WriteRouter.Item.of(catalog.index(), Operations.script("x" + i, source, "{}")))
                .toList();
        HoldLimit hold = new HoldLimit(WriteRouter.MAX_WAIT, Deadline.NONE);
        try (MemoryClaim some = new MemoryBudget(1 << 20).open();
                MemoryClaim none = new MemoryBudget(1 << 10).open()) {
            assertThat(router.execute(items, Refresh.NO, hold, some).join().outcomes())
                    .allMatch(Outcome.Written.class::isInstance);
            assertThat(some.bytes()).isZero();
            assertThat(router.execute(items, Refresh.NO, hold, none).join().outcomes())
                    .allMatch(Outcome::isRefusal);
        }
    }

    @Test
    void aWriteLeavesASilentPrimaryAndWaitsForTheNext() throws Exception {
        link.hold();
        CompletableFuture<List<String>> write = send(index("x", "{}", WriteCondition.ABSENT));
        await(() -> !link.records.isEmpty());
        assign("b");
        await(() -> calls.get() >= 2);
        assertThat(write).isNotDone();
        promote("b");
        assertThat(write.join()).containsExactly("CREATED v1 s0 t1");
        assertThat(link.records).isEmpty();
    }

    @Test
    void aLaterAttemptSaysHowLongTheWriteHasWaited() throws Exception {
        List<Long> waits = new CopyOnWriteArrayList<>();
        Transport.Handler primaries = handlers.get("a");
        handlers.put("a", (from, request) -> {
            new Decoder(request).list(WriteEnvelope::readFrom).forEach(envelope -> waits.add(envelope.waitedMillis()));
            return primaries.handle(from, request);
        });
        assign(null);
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        Thread.sleep(200);
        assign("a");
        write.join();
        assertThat(waits.getFirst()).isGreaterThanOrEqualTo(200);
    }

    @Test
    void overloadIsA429OnlyIfNoAttemptIsInDoubt() throws Exception {
        link.full = true;
        assertThat(send(index("x", "{}")).join()).containsExactly("failed 429");
        repliesToLose.set(1);
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        await(() -> calls.get() >= 5);
        assertThat(write).isNotDone();
        link.full = false;
        assertThat(write.join()).containsExactly("CREATED v1 s0 t1");
    }

    @Test
    void a503SaysWhetherTheWriteMayHaveBeenSaved() throws Exception {
        assign(null);
        assertThat(reason(send(Refresh.NO, Duration.ofMillis(30), index("x", "{}"))))
                .contains("[items][0]", "was not saved");
        assign("a");
        link.hold();
        CompletableFuture<List<Outcome>> write = send(Refresh.NO, Duration.ofMillis(30), index("x", "{}"));
        await(() -> !link.records.isEmpty());
        router.close();
        assertThat(reason(write)).contains("may have been saved");
    }

    private static String reason(CompletableFuture<List<Outcome>> write) {
        SluiceException cause = ((Outcome.Failed) write.join().getFirst()).cause();
        assertThat(cause.type()).isEqualTo("unavailable_shards_exception");
        return cause.reason();
    }

    @Test
    void aWriteIsVisibleOnlyOnceTheOtherNodesKnowItsNames() throws Exception {
        catalog.namesSpread = new CompletableFuture<>();
        var unseen = router.execute(
                List.of(WriteRouter.Item.of(catalog.index(), index("x", "{}"))), Refresh.NO, WriteRouter.MAX_WAIT);
        assertThat(unseen.join().token().catalogVersion())
                .isEqualTo(catalog.current().version());

        CompletableFuture<List<Outcome>> write = send(Refresh.WAIT_FOR, WriteRouter.MAX_WAIT, index("y", "{}"));
        await(() -> write.isDone() || catalog.namesSpread.getNumberOfDependents() > 0);
        assertThat(write).isNotDone();
        catalog.namesSpread.complete(null);
        assertThat(Operations.describe(write.join())).containsExactly("CREATED v1 s1 t1");
    }

    @Test
    void aRefreshOfAnIndexWithOldNamesTellsNobody() {
        CompletableFuture<Void> told = new CompletableFuture<>();
        catalog.onSpreadingNames = () -> told.complete(null);
        catalog.hasNewNames = false;
        assertThat(Operations.describe(send(Refresh.NOW, WriteRouter.MAX_WAIT, index("x", "{}"))
                        .join()))
                .containsExactly("CREATED v1 s0 t1");
        router.refresh(List.of(catalog.index())).join();
        assertThat(told).isNotDone();
    }

    @Test
    void namesAreSpreadWhileTheCopiesAreAwaited() {
        Thread caller = Thread.currentThread();
        List<String> steps = new ArrayList<>();
        catalog.onSpreadingNames = () -> {
            if (Thread.currentThread().equals(caller)) steps.add("spread");
        };
        var write = send(Refresh.NOW, WriteRouter.MAX_WAIT, index("x", "{}"));
        assertThat(steps).isNotEmpty();
        write.join();
        steps.clear();
        var refresh = router.refresh(List.of(catalog.index()));
        assertThat(steps).isNotEmpty();
        refresh.join();
    }

    @Test
    void whatAGetHasFoundLeavesTheHeapWithItsAnswer() throws Exception {
        send(index("x", "{}")).join();
        WeakReference<Outcome> found = get("x");
        // A pool's thread may keep its last task.
        get("y");
        await(() -> {
            System.gc();
            return found.refersTo(null);
        });
    }

    private WeakReference<Outcome> get(String id) {
        var get = new Operation(id, null, WriteCondition.NONE, new Operation.Get(true));
        var items = List.of(WriteRouter.Item.of(catalog.index(), get));
        return new WeakReference<>(router.execute(items, Refresh.NO, HoldLimit.forReads(), MemoryClaim.uncounted())
                .join()
                .outcomes()
                .getFirst());
    }

    @Test
    void aStoppingNodeSaysWhichWritesWereSaved() throws Exception {
        catalog.namesSpread = new CompletableFuture<>();
        HoldLimit hold = new HoldLimit(WriteRouter.MAX_WAIT, Deadline.NONE);
        var items = List.of(WriteRouter.Item.of(catalog.index(), index("x", "{}")));
        var saved = router.execute(items, List.of(), Refresh.NOW, hold);
        await(() -> catalog.namesSpread.getNumberOfDependents() > 0);
        hold.lastCall().complete(null);
        assertThat(((Outcome.Failed) saved.join().outcomes().getFirst()).cause().type())
                .isEqualTo(SluiceException.AFTER_SAVING);

        int callsBefore = calls.get();
        var unsent = router.execute(items, List.of(), Refresh.NO, hold);
        assertThat(((Outcome.Failed) unsent.join().outcomes().getFirst()).cause())
                .hasMessageContaining("was not saved");
        assertThat(calls).hasValue(callsBefore);
    }

    @Test
    void aRefreshOfAPatternGoesByTheLatestCatalog() {
        LaggingCatalog lagging = new LaggingCatalog(catalog);
        IndexResolver resolver = new IndexResolver(lagging);
        Route refresh = new DocumentEndpoints(
                        router, resolver, (name, _) -> resolver.forWrite(name, Scope.ALL), new Schemas(catalog))
                .routes().stream()
                        .filter(route -> route.name().equals("refresh"))
                        .findFirst()
                        .orElseThrow();
        refresh.handler()
                .handle(new RestRequest("POST", Map.of("index", "items"), new byte[0]))
                .join();
        assertThat(lagging.refreshes).hasValue(0);
        refresh.handler()
                .handle(new RestRequest("POST", Map.of("index", "it*"), new byte[0]))
                .join();
        assertThat(lagging.refreshes).hasValue(1);
    }

    @Test
    void waitingForVisibilityMovesToTheNextPrimary() throws Exception {
        link.visible = new CompletableFuture<>();
        CompletableFuture<List<Outcome>> write = send(Refresh.WAIT_FOR, WriteRouter.MAX_WAIT, index("x", "{}"));
        await(() -> !link.awaited.isEmpty());
        assertThat(write).isNotDone();
        promote("b");
        assign("b");
        assertThat(Operations.describe(write.join())).containsExactly("CREATED v1 s0 t1");
        assertThat(link.awaited).containsExactly(0L);
    }

    @Test
    void aHeldWriteIsNotResentInOneCallWithASlowerRequest() throws Exception {
        link.visible = new CompletableFuture<>();
        CompletableFuture<Void> refresh = router.refresh(List.of(catalog.index()));
        link.hold();
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        await(() -> !link.records.isEmpty());
        promote("b");
        link.visible = new CompletableFuture<>();
        assign("b");
        assertThat(write.get(30, TimeUnit.SECONDS)).containsExactly("CREATED v1 s0 t1");
        assertThat(refresh).isNotDone();
    }

    @Test
    void aLargeRequestIsSplitAndKeepsItsOrder() {
        Operation[] operations = IntStream.range(0, 4000)
                .mapToObj(i -> i == 0 ? index("x", "{'n':0}") : update("x", "{'n':" + i + "}"))
                .toArray(Operation[]::new);
        assertThat(send(operations).join()).hasSize(4000).last().isEqualTo("UPDATED v4000 s3999 t1");
        assertThat(link.records).hasSizeGreaterThan(1);
        assertThat(send(Operations.get("x")).join()).containsExactly("v4000 s3999 t1 {'n':3999}");
    }

    @Test
    void aBatchThatIsTurnedAwayLeavesTheEarlierOnesInTheTokenAndTheWait() throws Exception {
        IndexMetadata aliased = catalog.index().withAliases(Json.object().set("shop", Json.object()));
        catalog.update(current -> current.with(aliased)).join();
        link.hold();
        var bulk = router.execute(
                IntStream.range(0, 2_000)
                        .mapToObj(i -> WriteRouter.Item.of(aliased, index("" + i, "{}"))
                                .through("shop"))
                        .toList(),
                Refresh.WAIT_FOR,
                WriteRouter.MAX_WAIT);
        await(() -> !link.records.isEmpty());
        catalog.update(current -> current.with(aliased.withAliases(Json.object())))
                .join();
        link.stored.complete(null);

        long saved = bulk.join().outcomes().stream()
                .filter(Outcome.Written.class::isInstance)
                .count();
        assertThat(saved).isBetween(1L, 1_999L);
        assertThat(link.awaited).containsExactly(saved - 1);
        assertThat(bulk.join().token())
                .isEqualTo(send(Operations.get("0"), aliased).token());
    }

    private WriteRouter.Results send(Operation operation, IndexMetadata index) {
        return router.execute(List.of(WriteRouter.Item.of(index, operation)), Refresh.NO, WriteRouter.MAX_WAIT)
                .join();
    }

    @Test
    void aSavedWriteWaitsNoLongerOnceItsIndexIsDeleted() throws Exception {
        var write = savedButUnseen();
        catalog.update(current -> current.without(catalog.index())).join();
        assign(null);
        assertThat(write.join()).singleElement().isInstanceOf(Outcome.Written.class);
    }

    @Test
    void aSavedWriteWhoseRefreshFailsGetsNoStatusThatClientsRetry() throws Exception {
        var write = savedButUnseen();
        router.close();
        assertThat(((Outcome.Failed) write.join().getFirst()).cause())
                .hasMessageContaining("was saved")
                .extracting("status")
                .isEqualTo(500);
    }

    private CompletableFuture<List<Outcome>> savedButUnseen() throws InterruptedException {
        link.visible = new CompletableFuture<>();
        var write = send(Refresh.WAIT_FOR, WriteRouter.MAX_WAIT, index("x", "{}"));
        await(() -> !link.awaited.isEmpty());
        return write;
    }

    @Test
    void aWriteToADeletedIndexStopsWaiting() {
        assign(null);
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        catalog.update(current -> current.without(catalog.index())).join();
        assertThat(write.join()).containsExactly("failed 404");
    }

    @Test
    void aWriteInDoubtIsNoClientErrorWhenItsIndexIsDeleted() throws Exception {
        link.hold();
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        await(() -> !link.records.isEmpty());
        assign(null);
        catalog.update(current -> current.without(catalog.index())).join();
        assertThat(write.join()).containsExactly("failed 503");
    }

    private void block() {
        // The update keeps the definition that the log names.
        catalog.update(current -> current).join();
        catalog.replaceSettings("{\"blocks\":{\"write\":true}}");
    }

    @Test
    void aHeldWriteIsRefusedIfItsIndexIsClosedMeanwhileAndAddsNoField() {
        assign(null);
        CompletableFuture<List<String>> write = send(index("x", "{'fresh':1}"));
        catalog.update(current -> current.with(catalog.index().withClosed(true)))
                .join();
        assign("a");
        assertThat(write.join()).containsExactly("failed 400");
        assertThat(link.records).isEmpty();
        assertThat(catalog.index().mappings().toString()).doesNotContain("fresh");
    }

    @Test
    void aWriteThatLandedBeforeABlockIsStillAcknowledged() throws Exception {
        link.hold();
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        await(() -> !link.records.isEmpty());
        block();
        promote("b");
        assign("b");
        assertThat(write.join()).containsExactly("CREATED v1 s0 t1");
        assertThat(send(index("y", "{}")).join()).containsExactly("failed 403");
    }

    @Test
    void aWriteThroughAnAliasThatHasChangedIsSentBack() {
        IndexMetadata aliased = catalog.index().withAliases(Json.object().set("shop", Json.object()));
        List<WriteRouter.Item> write =
                List.of(WriteRouter.Item.of(aliased, index("x", "{}")).through("shop"));
        Supplier<Outcome> outcome = () -> router.execute(write, Refresh.NO, WriteRouter.MAX_WAIT)
                .join()
                .outcomes()
                .getFirst();
        for (String options : List.of("{}", "{'shop':{'is_write_index':false}}", "{'shop':{'index_routing':'7'}}")) {
            ObjectNode aliases =
                    (ObjectNode) Json.parse(options.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            catalog.update(current -> current.with(aliased.withAliases(aliases)))
                    .join();
            assertThat(outcome.get()).as(options).matches(WriteRouter::isMisdirected);
        }
        assertThat(link.records).isEmpty();
        catalog.update(current -> current.with(aliased)).join();
        assertThat(outcome.get()).isInstanceOf(Outcome.Written.class);
    }

    @Test
    void aWriteToWhatAnAliasShowedIsSentBackOnceThatHasChanged() {
        IndexMetadata aliased = catalog.index()
                .withAliases(Json.object().set("shop", Json.object().put("is_write_index", false)));
        Supplier<Outcome> outcome = () -> router.execute(
                        List.of(WriteRouter.Item.of(aliased, index("x", "{}"))),
                        List.of(Addressing.View.of(aliased, "shop")),
                        Refresh.NO,
                        new HoldLimit(WriteRouter.MAX_WAIT, Deadline.NONE))
                .join()
                .outcomes()
                .getFirst();
        for (String options : List.of("{}", "{'shop':{'is_write_index':false,'filter':{'match_none':{}}}}")) {
            ObjectNode aliases =
                    (ObjectNode) Json.parse(options.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            catalog.update(current -> current.with(aliased.withAliases(aliases)))
                    .join();
            assertThat(outcome.get()).as(options).matches(WriteRouter::isMisdirected);
        }
        assertThat(link.records).isEmpty();
        catalog.update(current -> current.with(aliased)).join();
        assertThat(outcome.get()).isInstanceOf(Outcome.Written.class);
    }

    @Test
    void aWriteIsSentBackOnceItsIndexHasAnAliasThatExcludesIt() {
        IndexMetadata before = catalog.index();
        Function<String, Outcome> withAlias = alias -> {
            catalog.update(current ->
                            current.with(before.withAliases(Json.object().set(alias, Json.object()))))
                    .join();
            return router.execute(
                            List.of(WriteRouter.Item.of(before, index("x", "{}"))),
                            List.of(Addressing.View.of(before, "keep-*")),
                            Refresh.NO,
                            new HoldLimit(WriteRouter.MAX_WAIT, Deadline.NONE))
                    .join()
                    .outcomes()
                    .getFirst();
        };
        assertThat(withAlias.apply("keep-1")).matches(WriteRouter::isMisdirected);
        assertThat(withAlias.apply("other")).isInstanceOf(Outcome.Written.class);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aQueryThatIsHeldUpDoesNotChooseWhatWasWrittenMeanwhile(boolean onTheWire) throws Exception {
        send(index("old", "{}")).join();
        publish();
        Thread.sleep(200);
        CompletableFuture<Void> healed = holdUpQueries(onTheWire);
        var reply = findAll(RequestAge.NONE);
        // Within a few milliseconds, a primary cannot tell which came first, and the query is refused.
        Thread.sleep(20);
        send(index("new", "{}")).join();
        publish();
        Thread.sleep(20);
        healed.complete(null);

        assertThat(chosen(reply)).containsExactly(0L);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aWriteRightAfterAQueryMayGetItRefusedButIsNeverChosen(boolean onTheWire) throws Exception {
        send(index("old", "{}")).join();
        publish();
        Thread.sleep(200);
        CompletableFuture<Void> healed = holdUpQueries(onTheWire);
        var reply = findAll(RequestAge.NONE);
        send(index("new", "{}")).join();
        publish();
        healed.complete(null);

        try {
            assertThat(chosen(reply)).containsExactly(0L);
        } catch (CompletionException refused) {
            assertThat(refused).hasMessageContaining("cannot tell whether some matches were written before");
        }
    }

    /** None reaches the first node until the result is completed. */
    private CompletableFuture<Void> holdUpQueries(boolean onTheWire) {
        Transport.Handler primaries = Objects.requireNonNull(handlers.get("a"));
        CompletableFuture<Void> healed = new CompletableFuture<>();
        handlers.put("a", (from, request) -> {
            boolean finds = new Decoder(request)
                            .list(WriteEnvelope::readFrom)
                            .getFirst()
                            .request()
                    instanceof ShardRequest.Find;
            if (!finds || healed.isDone()) return primaries.handle(from, request);
            return onTheWire
                    ? healed.thenCompose(_ -> primaries.handle(from, request))
                    : CompletableFuture.failedFuture(new UnreachableException("refused", false));
        });
        return healed;
    }

    @Test
    void aQueryWaitsForThePrimarysCopyToOpenWhatIsPublished() throws Exception {
        publish();
        send(index("x", "{}")).join();
        Primary.Capture capture = primary.capture();
        primary.onPublishing();
        Thread.sleep(200);
        var reply = findAll(RequestAge.NONE);
        Thread.sleep(200);
        serve(capture);
        assertThat(chosen(reply)).containsExactly(0L);
    }

    private CompletableFuture<ShardReply> findAll(RequestAge age) {
        return router.find(catalog.index(), shard, new PublishedMatches.OfQuery("{\"match_all\":{}}", null, 0), age);
    }

    private static List<Long> chosen(CompletableFuture<ShardReply> reply) {
        return LongStream.of(((ShardReply.Chosen) reply.join()).matches().toArray())
                .boxed()
                .toList();
    }

    private void publish() throws IOException {
        Primary.Capture capture = primary.capture();
        primary.onPublishing();
        serve(capture);
    }

    private void serve(Primary.Capture capture) throws IOException {
        storage.serve(new CheckpointId(term, ++checkpoints), capture.commitPoint());
        capture.release().run();
    }

    @Test
    void aBlockIsSettledOnceTheWritesBeforeItAreStored() throws Exception {
        link.hold();
        CompletableFuture<List<String>> write = send(index("x", "{}"));
        await(() -> !link.records.isEmpty());
        block();
        CompletableFuture<Boolean> settled = router.settle(List.of(catalog.index()), WriteRouter.MAX_WAIT);
        Thread.sleep(100);
        assertThat(settled).isNotDone();
        link.stored.complete(null);
        assertThat(settled.join()).isTrue();
        assertThat(write.join()).containsExactly("CREATED v1 s0 t1");
    }

    @Test
    void aDeposedPrimaryCannotSettleABlock() {
        link.seal();
        assertThat(router.settle(List.of(catalog.index()), Duration.ofMillis(100))
                        .join())
                .isFalse();
    }

    @Test
    void noBatchFollowsARefusalThatEndsInA503() {
        Outcome refused = new Outcome.Failed(SluiceException.rejected("full"));
        Outcome unfinished = new Outcome.Failed(Delivery.unavailable("its new fields were added"));
        handlers.put("a", (_, request) -> {
            var writes = (ShardRequest.Writes) new Decoder(request)
                    .list(WriteEnvelope::readFrom)
                    .getFirst()
                    .request();
            List<Outcome> outcomes =
                    new ArrayList<>(Collections.nCopies(writes.operations().size() - 1, refused));
            outcomes.add(unfinished);
            return CompletableFuture.completedFuture(new Encoder()
                    .list(List.of(new ShardReply.Done(outcomes, 0)), ShardReply::writeTo)
                    .fixedLong(System.currentTimeMillis())
                    .toBytes());
        });
        Operation large = index("x", "{'text':'" + "x".repeat(1 << 19) + "'}");
        assertThat(send(Collections.nCopies(20, large).toArray(Operation[]::new))
                        .join())
                .last()
                .isEqualTo("failed 429");
        assertThat(calls).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"10, 2, true", "10, 3, false", "2000000, 1, true", "2000000, 2, false"})
    void aWriteIsNotSentToNodeAfterNodeThatDropsIt(int length, int dropping, boolean saved) throws Exception {
        List<String> path = Stream.concat(
                        Stream.of("dead"),
                        Stream.concat(Stream.of("x", "y", "z").limit(dropping), Stream.of("a")))
                .toList();
        for (int i = 0; i < path.size() - 1; i++) {
            String next = path.get(i + 1);
            var refused = new UnreachableException("closed", false);
            var failure = i == 0 ? refused : refused.afterSending();
            AtomicInteger attempts = new AtomicInteger();
            handlers.put(path.get(i), (_, _) -> {
                // A failover comes after the router has seen the connection break.
                if (attempts.incrementAndGet() == 2) assign(next);
                return CompletableFuture.failedFuture(failure);
            });
        }
        assign("dead");
        var write = send(Refresh.NO, WriteRouter.MAX_WAIT, index("x", "{'t':'" + "x ".repeat(length / 2) + "'}"));
        if (saved) assertThat(write.join().getFirst()).isInstanceOf(Outcome.Written.class);
        else assertThat(reason(write)).contains("may have been saved", "sent to no other");
        assertThat(link.records).hasSize(saved ? 1 : 0);
    }

    @Test
    void aCallThatWasHeldUpForMinutesIsNotAppliedButAWrongClockIsNoObstacle() {
        Transport.Handler primaries = handlers.get("a");
        Function<byte[], CompletableFuture<byte[]>> elevenMinutesLater = request -> {
            ByteBuffer call = ByteBuffer.wrap(request.clone());
            int postmark = request.length - Long.BYTES;
            return primaries.handle(
                    "router",
                    call.putLong(postmark, call.getLong(postmark) - 660_000).array());
        };
        List<byte[]> held = new CopyOnWriteArrayList<>();
        handlers.put("a", (_, request) -> {
            held.add(request);
            return CompletableFuture.failedFuture(SluiceException.rejected("full"));
        });
        send(index("x", "{}")).join();
        assertThat(new Decoder(elevenMinutesLater.apply(held.getFirst()).join()).list(ShardReply::readFrom))
                .containsExactly(new ShardReply.NotHere());
        assertThat(link.records).isEmpty();

        handlers.put("a", primaries);
        routeWithClock("wallMillis", () -> System.currentTimeMillis() - 3_600_000);
        assertThat(send(index("x", "{}")).join()).containsExactly("CREATED v1 s0 t1");
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, false",
        "60000, 0, false",
        "-60000, 0, false",
        "33000, 0, false",
        "0, 20000, false",
        "0, -20000, false",
        "0, 0, true",
        "60000, 0, true",
        "-60000, 0, true",
        "33000, 0, true",
        "0, 20000, true"
    })
    void aCallThatIsHeldUpUntilItsSenderHasGivenUpIsNotApplied(
            long senderAheadMillis, long senderClockStepMillis, boolean first) {
        AtomicLong ahead = new AtomicLong(senderAheadMillis);
        routeWithClock("wallMillis", () -> System.currentTimeMillis() + ahead.get());
        if (!first) assertThat(send(index("y", "{}")).join()).containsExactly("CREATED v1 s0 t1");
        int earlier = first ? 0 : 1;

        Transport.Handler primaries = handlers.get("a");
        List<byte[]> held = new CopyOnWriteArrayList<>();
        handlers.put("a", (_, request) -> {
            held.add(request);
            return CompletableFuture.failedFuture(SluiceException.rejected("full"));
        });
        ahead.addAndGet(senderClockStepMillis);
        send(index("x", "{'n':1}")).join();
        primariesAheadMillis.set(33_000);
        assertThat(new Decoder(primaries.handle("router", held.getFirst()).join()).list(ShardReply::readFrom))
                .containsExactly(new ShardReply.NotHere());
        assertThat(link.records).hasSize(earlier);

        handlers.put("a", primaries);
        assertThat(send(index("x", "{'n':2}")).join()).containsExactly("CREATED v1 s" + earlier + " t1");
    }

    @ParameterizedTest
    @ValueSource(longs = {-5_000, -60_000, 60_000, 3_600_000})
    void aStepOfThePrimarysClockFailsNoImpatientRequest(long stepMillis) {
        send(index("x", "{}")).join();
        primariesAheadMillis.set(stepMillis);
        assertThat(send(Refresh.NO, Duration.ZERO, index("x", "{}")).join())
                .singleElement()
                .isInstanceOf(Outcome.Written.class);
    }

    @Test
    void aStepBackOfThePrimarysClockGivesAHeldUpCallNoMoreTime() {
        Transport.Handler primaries = handlers.get("a");
        List<byte[]> held = new CopyOnWriteArrayList<>();
        handlers.put("a", (_, request) -> {
            held.add(request);
            return CompletableFuture.failedFuture(SluiceException.rejected("full"));
        });
        send(index("x", "{}")).join();

        for (long aheadMillis : List.of(33_000L, 0L)) {
            primariesAheadMillis.set(aheadMillis);
            primaries.handle("router", held.getFirst()).join();
        }
        assertThat(link.records).isEmpty();
    }

    @Test
    void aMisdatedCallIsNotRepeatedOnceItsWriteHasGoneToAnotherNode() throws Exception {
        send(index("x", "{}")).join();
        primariesAheadMillis.set(3_600_000);
        Transport.Handler primaries = handlers.get("a");
        CompletableFuture<Void> replyArrives = new CompletableFuture<>();
        AtomicInteger callsToOld = new AtomicInteger();
        handlers.put("a", (from, request) -> {
            callsToOld.incrementAndGet();
            return primaries.handle(from, request).thenCombine(replyArrives, (reply, _) -> reply);
        });
        CompletableFuture<Void> reachedNew = new CompletableFuture<>();
        handlers.put("b", (_, _) -> {
            reachedNew.complete(null);
            return new CompletableFuture<>();
        });
        var _ = send(index("y", "{}"));
        await(() -> callsToOld.get() == 1);
        assign("b");
        reachedNew.get();
        replyArrives.complete(null);
        assertThat(callsToOld).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 60_000, -60_000, -3_600_000})
    void aWrongClockFailsNoImpatientRequest(long aheadMillis) {
        routeWithClock("wallMillis", () -> System.currentTimeMillis() + aheadMillis);
        assertThat(send(Refresh.NO, Duration.ZERO, index("x", "{}")).join())
                .singleElement()
                .isInstanceOf(Outcome.Written.class);
    }

    @Test
    void aWriteThatMayHaveOutwaitedItsHoldInAPausedNodeIsNotSent() {
        LongFunction<Outcome> afterStanding = millis -> router.execute(
                        List.of(WriteRouter.Item.of(catalog.index(), index("x", "{}"))),
                        Refresh.NO,
                        new HoldLimit(Duration.ofSeconds(1), () -> WriteRouter.MAX_WAIT.toMillis() - millis),
                        MemoryClaim.uncounted())
                .join()
                .outcomes()
                .getFirst();
        assertThat(afterStanding.apply(20_000)).isInstanceOf(Outcome.Written.class);
        assertThat(afterStanding.apply(30_000))
                .isInstanceOfSatisfying(
                        Outcome.Failed.class,
                        failed -> assertThat(failed.cause().reason()).contains("was not saved", "stood still"));
        assertThat(link.records).hasSize(1);
    }

    @Test
    void aPrimaryThatIsYoungerThanAQueryChoosesNothingThatItHasInherited() throws Exception {
        var _ = holdUpQueries(false);
        var reply = findAll(RequestAge.NONE);
        send(index("x", "{}")).join();
        primary.close();
        promote("b");
        assign("b");
        publish();

        assertThat(reply)
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .havingCause()
                .isInstanceOfSatisfying(
                        SluiceException.class, e -> assertThat(e.status()).isEqualTo(503));
        assertThat(chosen(findAll(RequestAge.NONE))).containsExactly(0L);
    }

    @Test
    void aQueryThatMeetsAMoveChoosesWhatTheOldPrimaryHadPublishedWhenItBegan() throws Exception {
        send(index("old", "{}")).join();
        Thread.sleep(200);
        // The successor's copy never serves this one.
        Primary.Capture capture = primary.capture();
        primary.onPublishing();
        capture.release().run();
        long begun = Clock.SYSTEM.millis();
        Thread.sleep(200);
        send(index("new", "{}")).join();
        publish();
        primary.close();
        assign("b");
        promote("b");
        publish();

        long age = Clock.SYSTEM.millis() - begun;
        assertThat(chosen(findAll(new RequestAge(age, age)))).containsExactly(0L);
    }

    @Test
    void aNewPrimaryChoosesWhatItsCopyServedBeforeTheQueryBegan() throws Exception {
        send(index("x", "{}")).join();
        publish();
        Thread.sleep(200);
        long begun = Clock.SYSTEM.millis();
        primary.close();
        promote("b");
        assign("b");
        publish();

        long age = Clock.SYSTEM.millis() - begun;
        assertThat(chosen(findAll(new RequestAge(age, age)))).containsExactly(0L);
    }

    /** Replaces the router with one that reads one of its two clocks from the supplier. */
    private void routeWithClock(String name, LongSupplier reading) {
        router.close();
        router = new WriteRouter(
                catalog, views.getLast(), new Network("router"), withClock(name, reading), MemoryBudget.UNLIMITED);
    }

    private Scheduler withClock(String name, LongSupplier reading) {
        return (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) -> method.getName().equals(name)
                        ? (Object) reading.getAsLong()
                        : method.invoke(Scheduler.system(), arguments));
    }
}
