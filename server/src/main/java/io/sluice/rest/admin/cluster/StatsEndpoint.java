package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.health.WantedCopy;
import io.sluice.json.Json;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.insight.SearchCounts;
import io.sluice.security.Role;
import io.sluice.write.ShardStats;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** {@code _stats}. Only primaries index and merge, so those figures are the same under {@code primaries} and {@code total}. */
public final class StatsEndpoint {
    private static final List<String> SECTIONS =
            List.of("docs", "store", "segments", "indexing", "get", "search", "merge", "merges");

    /** The Java client refuses a section that lacks any of these. docs/use/api.md says that they are always 0. */
    private static final Map<String, String> NOT_COUNTED = new TreeMap<>(Map.of(
            "segments", """
                memory_in_bytes terms_memory_in_bytes stored_fields_memory_in_bytes term_vectors_memory_in_bytes
                norms_memory_in_bytes points_memory_in_bytes doc_values_memory_in_bytes index_writer_memory_in_bytes
                version_map_memory_in_bytes fixed_bit_set_memory_in_bytes max_unsafe_auto_id_timestamp""",
            "indexing", """
                index_time_in_millis index_current index_failed delete_time_in_millis delete_current
                throttle_time_in_millis""",
            "get", "time_in_millis exists_total exists_time_in_millis missing_total missing_time_in_millis current",
            "merges", """
                current_docs current_size_in_bytes total total_time_in_millis total_docs total_size_in_bytes
                total_stopped_time_in_millis total_throttled_time_in_millis total_auto_throttle_in_bytes"""));

    private final IndexResolver resolver;
    private final HealthWatch watch;
    private final NodeReports reports;
    private final WriteRouter writes;

    private record Figures(
            NodeReports.DocCounts docs,
            Map<ShardId, ShardStats> primaries,
            Map<String, JsonNode> searched,
            List<String> sections) {}

    public StatsEndpoint(IndexResolver resolver, HealthWatch watch, NodeReports reports, WriteRouter writes) {
        this.resolver = resolver;
        this.watch = watch;
        this.reports = reports;
        this.writes = writes;
    }

    public List<Route> routes() {
        return List.of(Route.named("indices.stats", Role.READ)
                .surveys()
                .on("GET", "/_stats", "/_stats/{metric}", "/{index}/_stats", "/{index}/_stats/{metric}")
                .params(IndexParams.NAMES)
                .params("level", "forbid_closed_indices")
                .to(this::stats));
    }

    private CompletableFuture<RestResponse> stats(RestRequest request) {
        List<String> sections = NodeEndpoints.sections(request.list("metric"), SECTIONS).stream()
                .map(name -> name.equals("merge") ? "merges" : name)
                .toList();
        String level = request.choice("level", List.of("indices", "cluster", "shards"));
        IndexExpression expression = IndexParams.of(request);
        return request.flag("forbid_closed_indices", false)
                ? resolver.lookUp(expression::narrowedToOpen).thenCompose(open -> statsOf(open, sections, level))
                : statsOf(expression, sections, level);
    }

    private CompletableFuture<RestResponse> statsOf(IndexExpression expression, List<String> sections, String level) {
        return resolver.lookUp(expression::indices)
                .thenCompose(indices -> watch.now(expression)
                        .thenCompose(health -> gather(indices, health.nodes().keySet(), sections)
                                .thenApply(figures -> describe(health, figures, level))));
    }

    private CompletableFuture<Figures> gather(List<IndexMetadata> indices, Set<String> nodes, List<String> sections) {
        var docs = reports.docs(nodes);
        var primaries = writes.stats(indices);
        var searched = reports.searched(sections.contains("search") ? nodes : Set.of());
        return CompletableFuture.allOf(docs, primaries, searched)
                .thenApply(_ -> new Figures(docs.join(), primaries.join(), searched.join(), sections));
    }

    private static RestResponse describe(ClusterHealth health, Figures figures, String level) {
        ObjectNode json = Json.object();
        long unanswered = health.copies()
                .filter(copy -> copy.active() && !answered(copy, figures))
                .count();
        json.putObject("_shards")
                .put("total", health.copies().count())
                .put("successful", health.active() - unanswered)
                .put("failed", unanswered);
        putTotals(json.putObject("_all"), health, figures);
        if (level.equals("cluster")) return RestResponse.ok(json);
        ObjectNode indices = json.putObject("indices");
        for (ClusterHealth one : health.byIndex()) {
            ObjectNode index = indices.putObject(one.index().name())
                    .put("uuid", one.index().uuid());
            putTotals(index, one, figures);
            if (!level.equals("shards")) continue;
            ObjectNode shards = index.putObject("shards");
            one.copies().filter(WantedCopy::active).forEach(copy -> {
                ObjectNode entry = sum(List.of(copy), figures);
                entry.putObject("routing")
                        .put("state", copy.state().name())
                        .put("primary", copy.primary())
                        .put("node", copy.node());
                shards.withArrayProperty(String.valueOf(copy.shard())).add(entry);
            });
        }
        return RestResponse.ok(json);
    }

    private static boolean answered(WantedCopy copy, Figures figures) {
        return figures.docs().of(copy) != null
                && (!copy.primary()
                        || figures.primaries().containsKey(copy.index().shard(copy.shard())));
    }

    private static void putTotals(ObjectNode json, ClusterHealth health, Figures figures) {
        json.set("primaries", sum(health.copies().filter(WantedCopy::primary).toList(), figures));
        json.set("total", sum(health.copies().filter(WantedCopy::active).toList(), figures));
    }

    private static ObjectNode sum(List<WantedCopy> copies, Figures figures) {
        List<NodeReports.Docs> docs =
                copies.stream().map(figures.docs()::of).filter(Objects::nonNull).toList();
        List<ShardStats> primaries = copies.stream()
                .filter(WantedCopy::primary)
                .map(copy -> figures.primaries().get(copy.index().shard(copy.shard())))
                .filter(Objects::nonNull)
                .toList();
        ObjectNode json = Json.object();
        json.putObject("docs")
                .put("count", total(docs, NodeReports.Docs::live))
                .put("deleted", total(docs, NodeReports.Docs::deleted));
        json.putObject("store")
                .put("size_in_bytes", total(copies, WantedCopy::sizeBytes))
                .put("reserved_in_bytes", 0);
        json.putObject("segments").put("count", total(docs, NodeReports.Docs::segments));
        json.putObject("indexing")
                .put("index_total", total(primaries, ShardStats::indexTotal))
                .put("delete_total", total(primaries, ShardStats::deleteTotal))
                .put("noop_update_total", total(primaries, ShardStats::noopTotal));
        json.putObject("get").put("total", total(primaries, ShardStats::getTotal));
        json.set(
                "search",
                SearchCounts.sum(copies.stream()
                        .filter(copy -> copy.node() != null)
                        .map(copy -> figures.searched()
                                .getOrDefault(copy.node(), Json.object())
                                .path(copy.index().shard(copy.shard()).toString()))
                        .toList()));
        json.putObject("merges").put("current", total(primaries, ShardStats::mergesRunning));
        NOT_COUNTED.forEach((section, names) -> {
            for (String name : names.split("\\s+", -1))
                json.withObjectProperty(section).put(name, 0);
        });
        json.withObjectProperty("segments").putObject("file_sizes");
        json.withObjectProperty("indexing").put("is_throttled", false);
        return json.retain(figures.sections());
    }

    private static <T> long total(List<T> items, ToLongFunction<T> figure) {
        return items.stream().mapToLong(figure).sum();
    }
}
