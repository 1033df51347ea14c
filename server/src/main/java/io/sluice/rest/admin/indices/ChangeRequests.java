package io.sluice.rest.admin.indices;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.job.JobRequest;
import io.sluice.json.Json;
import io.sluice.rest.RequestAuthor;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The parameters and the answer that requests which change the catalog share. */
public final class ChangeRequests {
    /** Declare these on a route that changes the catalog. */
    public static final List<String> TIMEOUTS = List.of("timeout", "cluster_manager_timeout", "master_timeout");

    /** Declare these on a route that reads. Every node answers from its own view, so they ask for what it does anyway. */
    public static final List<String> READ_PARAMS = List.of("local", "cluster_manager_timeout", "master_timeout");

    private ChangeRequests() {}

    /** How long to wait for a change to take effect, once it is stored. */
    public static Duration timeout(RestRequest request) {
        return request.duration("timeout", CatalogEditor.DEFAULT_TIMEOUT);
    }

    /** The terms on which the request's change is stored. */
    public static ChangeTerms terms(RestRequest request) {
        Duration byOlderName = request.duration("master_timeout", CatalogEditor.DEFAULT_TIMEOUT);
        Duration timeout = request.duration("cluster_manager_timeout", byOlderName);
        if (request.has("master_timeout") && !timeout.equals(byOlderName))
            throw SluiceException.illegalArgument(
                    "[cluster_manager_timeout] and [master_timeout] are one option, and are set to two different values");
        return ChangeTerms.asked(request.arrival().deadlineWhileAwaited(timeout))
                .by(RequestAuthor.of(request));
    }

    /** For a request that starts a job. */
    public static JobRequest forJob(RestRequest request) {
        // A task waits for its copies for as long as they take.
        var _ = request.duration("task_execution_timeout", Duration.ZERO);
        return new JobRequest(
                request.caller(), request.arrival().deadline(), request.arrival()::isSurelyAwaited, terms(request));
    }

    static CompletableFuture<RestResponse> edit(
            CatalogEditor editor, RestRequest request, UnaryOperator<Catalog> change) {
        return edit(editor, request, new Narrowing(change));
    }

    static CompletableFuture<RestResponse> edit(CatalogEditor editor, RestRequest request, Narrowing change) {
        return editor.edit(change, terms(request), timeout(request))
                .thenApply(acknowledged -> RestResponse.ok(Json.object().put("acknowledged", acknowledged)));
    }
}
