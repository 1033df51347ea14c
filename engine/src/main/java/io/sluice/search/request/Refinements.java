package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.query.clause.Queries;
import io.sluice.search.fusion.Fusion;
import io.sluice.search.fusion.PipelineParser;
import io.sluice.search.suggest.Suggesters;
import io.sluice.search.syntax.Options;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a search body that few searches have.
 *
 * @param indexBoosts of which the first that matches an index counts
 * @param aliases by index. The node that takes a search adds them if it may query {@code _index}
 * @param namedScores whether a hit's {@code matched_queries} show their scores
 * @param pipeline the name or the definition of a search pipeline
 */
public record Refinements(
        List<Rescore> rescores,
        List<IndexBoost> indexBoosts,
        @Nullable JsonNode aliases,
        Suggesters suggesters,
        boolean namedScores,
        @Nullable Hybrid hybrid,
        @Nullable JsonNode pipeline,
        List<FeatureLog> logs) {
    public static final String ALIASES = "_aliases";

    private static final int MAX_RESCORES = 16;

    public record IndexBoost(String pattern, float boost) {}

    static Refinements parse(JsonOptions body) {
        List<JsonNode> rescores = body.list("rescore");
        if (rescores.size() > MAX_RESCORES) throw body.error("may have at most " + MAX_RESCORES + " of [rescore]");
        List<JsonNode> boosts = body.list("indices_boost");
        JsonNode pipeline = body.get("search_pipeline");
        Fusion fusion = pipeline == null || pipeline.isTextual() ? Fusion.DEFAULT : PipelineParser.parse(pipeline);
        return new Refinements(
                rescores.isEmpty()
                        ? List.of()
                        : rescores.stream().map(Rescore::parse).toList(),
                boosts.isEmpty()
                        ? List.of()
                        : boosts.stream().flatMap(Refinements::boosts).toList(),
                body.get(ALIASES),
                Suggesters.parse(body.get("suggest")),
                body.flag("include_named_queries_score", false),
                Hybrid.parse(body, fusion),
                pipeline,
                FeatureLog.parseAll(body.get("ext"), rescores.size()));
    }

    Refinements withoutHybrid() {
        return new Refinements(rescores, indexBoosts, aliases, suggesters, namedScores, null, null, List.of());
    }

    private static Stream<IndexBoost> boosts(JsonNode entry) {
        JsonOptions options = Options.of("indices_boost", entry);
        return entry.propertyStream()
                .map(each -> new IndexBoost(each.getKey(), Queries.factor(options, each.getKey(), 1)));
    }

    /** Its own and its aliases, or none if those are not known. */
    public List<String> namesOf(String index) {
        if (aliases == null) return List.of();
        return Stream.concat(Stream.of(index), aliases.path(index).valueStream().map(JsonNode::asText))
                .toList();
    }

    /** The node that takes a search has replaced aliases by their indices. */
    public float boostOf(String index) {
        for (IndexBoost each : indexBoosts) {
            if (Wildcards.matches(each.pattern(), index)) return each.boost();
        }
        return 1;
    }
}
