package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.job.rebuild.RebuildOrder;
import io.sluice.json.Json;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * {@code _close} and {@code _open}. A closed index refuses reads and writes, and its analysis settings may change. Its
 * copies stay loaded, so both calls are only a change to the catalog, for which a close waits until the primaries heed it.
 */
public final class OpenCloseEndpoints {
    private final CatalogEditor editor;
    private final HealthWatch health;

    public OpenCloseEndpoints(CatalogEditor editor, HealthWatch health) {
        this.editor = editor;
        this.health = health;
    }

    public List<Route> routes() {
        return Stream.of("close", "open")
                .map(verb -> IndexEndpoints.changing("indices." + verb)
                        .on("POST", "/{index}/_" + verb)
                        .params("wait_for_active_shards")
                        .to(request -> change(request, verb.equals("close"))))
                .toList();
    }

    private CompletableFuture<RestResponse> change(RestRequest request, boolean close) {
        IndexExpression expression =
                IndexParams.withOptions(IndexParams.explicit(request).andClosed(), request);
        String activeCopies = request.param("wait_for_active_shards", close ? "0" : "1");
        Duration timeout = ChangeRequests.timeout(request);
        Map<String, Integer> needed = new ConcurrentSkipListMap<>();
        UnaryOperator<Catalog> change = catalog -> {
            needed.clear();
            List<IndexMetadata> chosen = expression.indices(catalog).stream()
                    .filter(index ->
                            close || !index.unfinished() || expression.parts().contains(index.name()))
                    .toList();
            return CatalogEditor.changeEach(catalog, chosen, index -> {
                needed.put(index.name(), IndexLifecycle.neededCopies(activeCopies, index));
                if (!close && index.closed()) RebuildOrder.requireMayOpen(index, catalog);
                return index.closed() == close
                        ? index
                        : CatalogEditor.changeable(index).withClosed(close);
            });
        };
        Predicate<ClusterHealth> enough = now -> now.shards()
                .allMatch(shard -> shard.active()
                        >= needed.getOrDefault(shard.primary().index().name(), 0));
        return editor.store(
                        close ? new Narrowing(change, expression::indices) : new Narrowing(change),
                        ChangeRequests.terms(request))
                .thenCompose(stored -> health.await(IndexExpression.EVERYTHING, enough, timeout)
                        .thenCombine(editor.acknowledgment(stored, timeout), (last, acknowledged) -> {
                            ObjectNode answer = Json.object()
                                    .put("acknowledged", acknowledged)
                                    .put("shards_acknowledged", enough.test(last));
                            if (close) {
                                ObjectNode indices = answer.putObject("indices");
                                needed.keySet()
                                        .forEach(name -> indices.putObject(name).put("closed", true));
                            }
                            return RestResponse.ok(answer);
                        }));
    }
}
