package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.error.SluiceException;
import io.sluice.id.Token;
import io.sluice.indices.IndexResolver;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Scheduler;
import io.sluice.transport.Transport;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.WriteRouter;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispatcherTest {
    @Test
    void aGetThatLosesItsIndexAtEveryTryIsNotToldThatItsNameIsMissing() {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        FakeView view = viewWithPrimary(catalog);
        ShardReply gone = new ShardReply.Done(List.of(new Outcome.Failed(SluiceException.indexNotFound("old"))), 0);
        Transport primary = (Transport) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, _, _) -> CompletableFuture.completedFuture(new Encoder()
                        .list(List.of(gone), ShardReply::writeTo)
                        .fixedLong(0)
                        .toBytes()));
        GetRequest get = new GetRequest(new RestRequest("GET", Map.of("index", "items", "id", "1"), new byte[0]));

        try (WriteRouter router = new WriteRouter(catalog, view, primary, Scheduler.system(), MemoryBudget.UNLIMITED)) {
            new Dispatcher(router, new IndexResolver(catalog), null, new Schemas(catalog))
                    .get(List.of(get), false, MemoryClaim.uncounted())
                    .join();
        }

        assertThat(get.error())
                .extracting(SluiceException::status, SluiceException::type)
                .containsExactly(503, "alias_changed_exception");
    }

    /** Each step on this node asks for the catalog, so a refusal there stands for one by any of them. */
    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void noItemPassesOneThatWasRefusedOnThisNode(int status) {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        Set<Long> savedCounts = new HashSet<>();
        try (WriteRouter router = routerToSavingPrimary(catalog)) {
            for (int step = 0; step < 20; step++) {
                AtomicInteger left = new AtomicInteger(step);
                CatalogService refusing = (CatalogService) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {CatalogService.class}, (_, method, arguments) -> {
                            if (left.getAndDecrement() == 0) throw new SluiceException(status, "busy", "not now");
                            return method.invoke(catalog, arguments);
                        });
                List<WriteRequest> writes = bulk("{'delete':{'_index':'items','_id':'x'}}\n".repeat(3));
                var _ = CompletableFuture.completedFuture(catalog)
                        .thenCompose(_ -> write(writes, router, refusing, catalog))
                        .exceptionally(_ -> null)
                        .join();
                assertThat(writes.stream().dropWhile(WriteRequest::wasSaved)).noneMatch(WriteRequest::wasSaved);
                savedCounts.add(writes.stream().filter(WriteRequest::wasSaved).count());
            }
        }
        assertThat(savedCounts).containsExactlyInAnyOrder(0L, 1L, 2L, 3L);
    }

    @Test
    void aNameThatCannotBeLookedUpHoldsBackItsIdsUnderOtherNames() {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        catalog.readable = CompletableFuture.failedFuture(new SluiceException(503, "down", "the store is down"));
        List<WriteRequest> writes = bulk("""
                {'delete':{'_index':'new-alias','_id':'x'}}
                {'delete':{'_index':'items','_id':'y'}}
                {'delete':{'_index':'items','_id':'x'}}""");
        try (WriteRouter router = routerToSavingPrimary(catalog)) {
            write(writes, router, catalog, catalog).join();
        }
        assertThat(writes).map(WriteRequest::wasSaved).containsExactly(false, true, false);
    }

    @Test
    void aScriptThatFindsNoRoomToBeParsedRefusesItsWholeBulk() {
        MemoryBudget budget = new MemoryBudget(1 << 20);
        budget.open().force(1 << 20);
        assertThatThrownBy(() -> BulkParser.parse(
                        Operations.json("{'update':{'_index':'items','_id':'x'}}\n{'script':'ctx._source.n++'}"),
                        verb -> new WriteRequest(verb, budget.open())))
                .extracting("status")
                .isEqualTo(429);
    }

    @Test
    void aPrimaryIsAskedForItsLastRefreshOnlyOnceThatHasTheTokensWrite() {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        CompletableFuture<ShardReply> visible = new CompletableFuture<>();
        GetRequest get = new GetRequest(
                new RestRequest("GET", Map.of("index", "items", "id", "1", "realtime", "false"), new byte[0]));
        try (WriteRouter router = routerTo(
                catalog,
                request -> request.equals(new ShardRequest.AwaitVisible(7, false))
                        ? visible
                        : CompletableFuture.completedFuture(new ShardReply.Done(List.of(new Outcome.Missing()), 7)))) {
            CompletableFuture<Token> answer = new Dispatcher(
                            router, new IndexResolver(catalog), null, new Schemas(catalog))
                    .getAfter(
                            Token.of(Map.of(catalog.index().shard(0), 7L)),
                            List.of(get),
                            false,
                            MemoryClaim.uncounted());
            assertThat(answer).isNotDone();
            visible.complete(new ShardReply.Done(List.of(), 7));
            answer.join();
        }
        assertThat(get.outcome).isEqualTo(new Outcome.Missing());
    }

    private static List<WriteRequest> bulk(String lines) {
        return BulkParser.parse(Operations.json(lines), verb -> new WriteRequest(verb, MemoryClaim.uncounted()));
    }

    private static CompletableFuture<Token> write(
            List<WriteRequest> writes, WriteRouter router, CatalogService names, CatalogService schemas) {
        return new Dispatcher(router, new IndexResolver(names), null, new Schemas(schemas))
                .write(
                        writes,
                        WriteRouter.Refresh.NO,
                        new HoldLimit(WriteRouter.MAX_WAIT, Deadline.NONE),
                        MemoryClaim.uncounted(),
                        () -> {});
    }

    private WriteRouter routerToSavingPrimary(FakeCatalog catalog) {
        Outcome saved = new Outcome.Written(Outcome.Result.DELETED, new Revision(1, 1, 1), null);
        return routerTo(
                catalog,
                request -> CompletableFuture.completedFuture(new ShardReply.Done(
                        Collections.nCopies(
                                ((ShardRequest.Writes) request).operations().size(), saved),
                        1)));
    }

    private WriteRouter routerTo(FakeCatalog catalog, Function<ShardRequest, CompletableFuture<ShardReply>> answers) {
        Transport primary = (Transport) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Transport.class}, (_, _, arguments) -> {
                    List<WriteEnvelope> call = new Decoder((byte[]) arguments[2]).list(WriteEnvelope::readFrom);
                    CompletableFuture<List<ShardReply>> replies = call.isEmpty()
                            ? CompletableFuture.completedFuture(List.of())
                            : answers.apply(call.getFirst().request()).thenApply(List::of);
                    return replies.thenApply(all -> new Encoder()
                            .list(all, ShardReply::writeTo)
                            .fixedLong(0)
                            .toBytes());
                });
        return new WriteRouter(catalog, viewWithPrimary(catalog), primary, Scheduler.system(), MemoryBudget.UNLIMITED);
    }

    private static FakeView viewWithPrimary(FakeCatalog catalog) {
        FakeView view = new FakeView("a");
        var assignment = new Layout.Assignment("a", 0, false, List.of(), List.of());
        view.accept(new Layout(
                1, 1, "a", new TreeMap<>(), new TreeMap<>(Map.of(catalog.index().shard(0), assignment))));
        return view;
    }

    @Test
    void coldAnalysisIsNotCompiledOnTheCallersThread() {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        catalog.replaceSettings("""
                {"analysis": {"filter": {"s": {"type": "synonym", "synonyms": ["tv, telly"]}}}}""");
        Set<Thread> compilers = ConcurrentHashMap.newKeySet();
        Schemas schemas = new Schemas((CatalogService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CatalogService.class}, (_, method, arguments) -> {
                    compilers.add(Thread.currentThread());
                    return method.invoke(catalog, arguments);
                }));
        WriteRouter stopped =
                new WriteRouter(catalog, new FakeView("a"), null, Scheduler.system(), MemoryBudget.UNLIMITED);
        stopped.close();
        GetRequest get = new GetRequest(new RestRequest("GET", Map.of("index", "items", "id", "1"), new byte[0]));

        new Dispatcher(stopped, new IndexResolver(catalog), null, schemas)
                .get(List.of(get), false, MemoryClaim.uncounted())
                .join();

        assertThat(compilers).anyMatch(thread -> !thread.equals(Thread.currentThread()));
    }
}
