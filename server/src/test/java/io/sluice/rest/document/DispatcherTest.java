package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Encoder;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.runtime.Scheduler;
import io.sluice.transport.Transport;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Outcome;
import io.sluice.write.message.ShardReply;
import io.sluice.write.route.WriteRouter;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class DispatcherTest {
    @Test
    void aGetThatLosesItsIndexAtEveryTryIsNotToldThatItsNameIsMissing() {
        FakeCatalog catalog = new FakeCatalog(1, "{}");
        FakeView view = new FakeView("a");
        var assignment = new Layout.Assignment("a", 0, false, List.of(), List.of());
        view.accept(new Layout(
                1, 1, "a", new TreeMap<>(), new TreeMap<>(Map.of(catalog.index().shard(0), assignment))));
        ShardReply gone = new ShardReply.Done(List.of(new Outcome.Failed(SluiceException.indexNotFound("old"))), 0);
        Transport primary = (Transport) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, _, _) -> CompletableFuture.completedFuture(
                        new Encoder().list(List.of(gone), ShardReply::writeTo).toBytes()));
        GetRequest get = new GetRequest(new RestRequest("GET", Map.of("index", "items", "id", "1"), new byte[0]));

        try (WriteRouter router = new WriteRouter(catalog, view, primary, Scheduler.system(), MemoryBudget.UNLIMITED)) {
            new Dispatcher(router, new IndexResolver(catalog), null, new Schemas(catalog))
                    .get(List.of(get), false, MemoryClaim.uncounted())
                    .join();
        }

        assertThat(get.error()).extracting(SluiceException::status).isEqualTo(503);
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
