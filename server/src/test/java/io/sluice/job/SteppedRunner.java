package io.sluice.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.access.Scope;
import io.sluice.binary.Decoder;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.FakeView;
import io.sluice.error.Failures;
import io.sluice.indices.IndexCreator;
import io.sluice.indices.IndexResolver;
import io.sluice.job.byquery.JobMeans;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.rest.RestRequest;
import io.sluice.rest.Route;
import io.sluice.rest.byquery.ByQueryEndpoints;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Scheduler;
import io.sluice.runtime.ThreadFibers;
import io.sluice.transport.Transport;
import io.sluice.write.Operations;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import io.sluice.write.route.WriteRouter;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A node that runs jobs by query. Each of its calls to a primary, the bucket or the catalog waits until a test takes that step. */
final class SteppedRunner implements AutoCloseable {
    /**
     * One call. Taking it returns once it has had its effect.
     *
     * @param requests those that it brings to primaries
     * @param key the object that it asks the bucket about, or empty
     */
    record Step(SteppedRunner runner, List<ShardRequest> requests, String key, Runnable take) {
        boolean isAboutAList() {
            return key.startsWith("jobs/parts/");
        }

        boolean writesDocuments() {
            return requests.stream()
                    .anyMatch(request -> request instanceof ShardRequest.Writes writes
                            && !writes.operations().isEmpty());
        }
    }

    private final Queue<Step> steps;
    private final CompletableFuture<Void> killed = new CompletableFuture<>();
    private final JobService jobs;
    private final WriteRouter router;
    private final List<Route> routes;

    SteppedRunner(RebuiltShop shop, BlobStore store, Queue<Step> steps) {
        this.steps = steps;
        CatalogService catalog = stepped(CatalogService.class, shop.catalog);
        jobs = serviceOn(shop, stepped(BlobStore.class, store));
        MemoryBudget memory = new MemoryBudget(256 << 20);
        router = new WriteRouter(catalog, shop.view, stepped(Transport.class, shop), Scheduler.system(), memory);
        IndexResolver resolver = new IndexResolver(catalog);
        IndexCreator creator = (name, _) -> resolver.forWrite(name, Scope.ALL);
        routes = new ByQueryEndpoints(new JobMeans(router, resolver, creator, _ -> creator, shop.schemas, memory), jobs)
                .routes();
    }

    /** It knows of no other node, so it takes every runner for dead. */
    static JobService serviceOn(RebuiltShop shop, BlobStore store) {
        Fibers fibers = new ThreadFibers();
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        bucket.budget().setShare(100_000);
        return new JobService(fibers, bucket, shop, new FakeView("runner"), shop.catalog);
    }

    private <T> T stepped(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getReturnType() != CompletableFuture.class) return method.invoke(real, arguments);
                    List<ShardRequest> requests = type == Transport.class
                            ? new Decoder((byte[]) arguments[2])
                                    .list(in -> WriteEnvelope.readFrom(in).request())
                            : List.of();
                    String key = type == BlobStore.class && arguments != null && arguments[0] instanceof String text
                            ? text
                            : "";
                    return offer(requests, key, () -> (CompletableFuture<?>) method.invoke(real, arguments));
                }));
    }

    private CompletableFuture<Object> offer(
            List<ShardRequest> requests, String key, Callable<CompletableFuture<?>> call) {
        CompletableFuture<Object> reply = new CompletableFuture<>();
        var _ = killed.thenRun(
                () -> reply.completeExceptionally(new BlobException(BlobException.Kind.THROTTLED, "killed", null)));
        if (killed.isDone()) return reply;
        steps.add(new Step(this, requests, key, () -> {
            try {
                if (!killed.isDone() || !requests.isEmpty())
                    reply.complete(call.call().join());
            } catch (Exception e) {
                reply.completeExceptionally(Failures.unwrap(e));
            }
        }));
        return reply;
    }

    CompletableFuture<JsonNode> post(String route, Map<String, String> params, String body) {
        return routes.stream()
                .filter(one -> one.name().equals(route))
                .findFirst()
                .orElseThrow()
                .handler()
                .handle(new RestRequest("POST", new HashMap<>(params), Operations.json(body)))
                .thenApply(response -> Json.parse(response.body()));
    }

    CompletableFuture<?> takeOver() {
        return JobService.aside(() -> {
            jobs.supervisor().resumeOrphans();
            return true;
        });
    }

    /** Kills it. What it has sent to primaries may still arrive. */
    @Override
    public void close() {
        jobs.close();
        killed.complete(null);
        router.close();
    }
}
