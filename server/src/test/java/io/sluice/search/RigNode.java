package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.capacity.Cancellable;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.failure.Errors;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryLedger;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.search.SearchEndpoints;
import io.sluice.security.User;
import io.sluice.shard.Freshness;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One node's real search side, on a network and copies that a test controls. */
final class RigNode implements LocalCopies, ClusterView, Transport, AutoCloseable {
    final String name;
    final LaggingCatalog catalog;
    final SimpleMeterRegistry meters = new SimpleMeterRegistry();

    /** The names of the actions that other nodes have called on it. */
    final List<String> received = new CopyOnWriteArrayList<>();

    /** Completes when a call to it is cancelled. */
    final CompletableFuture<Void> sawCancellation = new CompletableFuture<>();

    volatile Freshness proof = () -> 100;
    volatile boolean loading;
    /** Who its clients are. */
    volatile Caller caller = Caller.NONE;

    /** What happens to each call before its handler runs. A future that never completes is a pause. */
    volatile Function<Action, CompletableFuture<?>> gate = _ -> CompletableFuture.completedFuture(null);

    /** Whether the replies to its own calls are lost on their way back. */
    volatile boolean losesReplies;

    private final SearchRig rig;
    private final Map<Action, Handler> handlers = new ConcurrentHashMap<>();
    final SearchService service;
    private final List<Route> routes;

    RigNode(String name, SearchRig rig) {
        this(name, rig, MemoryLedger.forWholeHeap());
    }

    RigNode(String name, SearchRig rig, MemoryLedger memory) {
        this.name = name;
        this.rig = rig;
        this.catalog = new LaggingCatalog(rig.catalog);
        this.service = new SearchService(this, this, this, catalog, new Schemas(catalog), meters, memory);
        this.routes = new SearchEndpoints(
                        service,
                        new IndexResolver(catalog),
                        // The rig has no primaries, so a terms lookup is never answered.
                        (_, _, _, _, _) -> new CompletableFuture<>())
                .routes();
    }

    /** The parameters are written as in a URL, without escapes. Single quotes in the body stand for double ones. */
    CompletableFuture<RestResponse> send(String routeName, String parameters, String body) {
        return send(User.ANYONE, routeName, parameters, body);
    }

    CompletableFuture<RestResponse> send(User user, String routeName, String parameters, String body) {
        Route route = routes.stream()
                .filter(candidate -> candidate.name().equals(routeName))
                .findFirst()
                .orElseThrow();
        Map<String, String> params = Arrays.stream(parameters.split("&", -1))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        assertThat(params.keySet())
                .allMatch(key -> key.equals("index")
                        || key.equals("id")
                        || route.params().contains(key));
        RestRequest request =
                new RestRequest("POST", params, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        request = new RestRequest("POST", params, request.body(), request.memory(), user, request.arrival(), caller);
        return Cancellable.then(CompletableFuture.completedFuture(request), route.handler()::handle);
    }

    /** The answer's JSON, which is the error's if it fails. */
    JsonNode request(String routeName, String parameters, String body) {
        return leave(send(routeName, parameters, body));
    }

    /** What a client would get if the response left now, or as soon as it is made. */
    static JsonNode leave(CompletableFuture<RestResponse> coming) {
        RestResponse response;
        try {
            response = coming.orTimeout(60, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            return Errors.body(Errors.explain(e));
        }
        CompletableFuture<RestResponse> replacement = response.lastCheck().replacement();
        return replacement == null ? Json.parse(response.body()) : leave(replacement);
    }

    /** A search that must succeed. */
    JsonNode search(String parameters, String body) {
        JsonNode answer = request("search", parameters, body);
        assertThat(answer.has("error")).as("%s for %s", answer, body).isFalse();
        return answer;
    }

    double results(String source) {
        return meters.counter("sluice.search.results", "source", source).count();
    }

    @Override
    public ProvenView acquire(ShardId shard) {
        return freshness(shard) == null ? null : new ProvenView(rig.shard(shard).acquire(), proof);
    }

    @Override
    public Freshness freshness(ShardId shard) {
        return loading || !layout().shards().get(shard).copies().contains(name) ? null : proof;
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        return rig.nextPublication().copy();
    }

    @Override
    public String localNode() {
        return name;
    }

    @Override
    public Layout layout() {
        return rig.layout();
    }

    @Override
    public void onChange(Consumer<Layout> listener) {}

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        RigNode other = rig.node(node);
        other.received.add(action.name());
        CompletableFuture<byte[]> reply = Cancellable.then(
                other.gate.apply(action).copy(), _ -> other.handlers.get(action).handle(name, request));
        reply.whenComplete((_, failure) -> {
            if (failure instanceof CancellationException) other.sawCancellation.complete(null);
        });
        if (losesReplies)
            return reply.thenCompose(_ -> CompletableFuture.failedFuture(new UnreachableException("reset", false)));
        return reply.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.put(action, handler);
    }

    @Override
    public void close() {
        service.close();
    }
}
