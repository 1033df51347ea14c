package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** {@code _analyze}. One call can take seconds, so it has threads of its own, and a crowd of them holds up nothing else. */
public final class AnalyzeEndpoint {
    private static final int THREADS = 2;
    private static final int MAX_WAITING = 1_000;

    private final IndexResolver resolver;
    private final Schemas schemas;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().daemon().name("analyze-", 0).factory(),
            (_, _) -> {
                throw SluiceException.rejected(MAX_WAITING + " calls of [_analyze] are waiting on this node");
            });

    public AnalyzeEndpoint(IndexResolver resolver, Schemas schemas) {
        this.resolver = resolver;
        this.schemas = schemas;
        threads.allowCoreThreadTimeOut(true);
    }

    public List<Route> routes() {
        return List.of(Route.named("indices.analyze", Role.READ)
                .on("GET POST", "/_analyze", "/{index}/_analyze")
                .body()
                .to(this::analyze));
    }

    private CompletableFuture<RestResponse> analyze(RestRequest request) {
        ObjectNode body = request.json();
        String index = request.param("index");
        return index == null
                ? answer(request, null, body)
                : resolver.single(index, request.user().scope())
                        .thenComposeAsync(target -> schemas.synonyms().loadPresent(schemas.of(target.index())), threads)
                        .thenCompose(schema -> answer(request, schema, body));
    }

    private CompletableFuture<RestResponse> answer(RestRequest request, @Nullable Schema schema, ObjectNode body) {
        return CompletableFuture.supplyAsync(
                () -> {
                    // A claim whose client has left takes nothing more, which ends the call here.
                    request.memory().add(0);
                    return RestResponse.ok(AnalyzeRequest.answer(schema, body, request.memory()));
                },
                threads);
    }
}
