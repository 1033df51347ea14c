package io.sluice.search.fusion;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.fusion.Fusion.Combination;
import io.sluice.search.syntax.Options;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the definition of a search pipeline. */
public final class PipelineParser {
    private static final String BY_SCORE = "normalization-processor";
    private static final String BY_RANK = "score-ranker-processor";
    private static final double WEIGHTS_TOLERANCE = 0.01;

    private PipelineParser() {}

    /** Whatever is wrong with it is a 400. */
    public static Fusion parse(JsonNode definition) {
        return read("search_pipeline", definition, pipeline -> {
            pipeline.text("description");
            pipeline.integer("version", 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
            for (String stage : List.of("request_processors", "response_processors"))
                pipeline.list(stage)
                        .forEach(processor -> Options.of(stage, processor).finish());
            List<JsonNode> processors = pipeline.list("phase_results_processors");
            if (processors.size() > 1) throw pipeline.error("may have only one of [phase_results_processors]");
            return processors.isEmpty()
                    ? Fusion.DEFAULT
                    : read("phase_results_processors", processors.getFirst(), PipelineParser::processor);
        });
    }

    private static Fusion processor(JsonOptions byType) {
        boolean byRank = byType.get(BY_RANK) != null;
        return inner(byType, byRank ? BY_RANK : BY_SCORE, processor -> {
            processor.text("tag");
            processor.text("description");
            processor.flag("ignore_failure", false);
            return byRank ? inner(processor, "combination", PipelineParser::byRank) : byScore(processor);
        });
    }

    private static Fusion byRank(JsonOptions combination) {
        combination.onlyDefault("technique", "rrf");
        return new Fusion(
                new Normalization.ReciprocalRank(combination.integer("rank_constant", 60, 1, 10_000)),
                Combination.RRF,
                inner(combination, "parameters", PipelineParser::weights));
    }

    private static Fusion byScore(JsonOptions processor) {
        Normalization normalization = inner(processor, "normalization", PipelineParser::normalization);
        return inner(processor, "combination", options -> {
            Combination combination = options.choice("technique", Combination.ARITHMETIC_MEAN);
            if (combination == Combination.RRF) throw options.error("by [rrf] needs a [" + BY_RANK + "]");
            if (normalization instanceof Normalization.ZScore && combination != Combination.ARITHMETIC_MEAN)
                throw options.invalid("technique", "must be [arithmetic_mean] after [z_score]");
            return new Fusion(normalization, combination, inner(options, "parameters", PipelineParser::weights));
        });
    }

    private static Normalization normalization(JsonOptions options) {
        String technique = Options.choice(options, "technique", "min_max", "l2", "z_score");
        return inner(options, "parameters", parameters -> switch (Objects.requireNonNullElse(technique, "min_max")) {
            case "l2" -> new Normalization.UnitLength();
            case "z_score" -> new Normalization.ZScore();
            default ->
                new Normalization.MinMax(
                        ends(parameters, "lower_bounds", "min_score", 0),
                        ends(parameters, "upper_bounds", "max_score", 1));
        });
    }

    private static List<ScaleEnd> ends(JsonOptions parameters, String name, String score, double fallback) {
        Function<JsonOptions, ScaleEnd> reader =
                end -> new ScaleEnd(end.choice("mode", ScaleEnd.Mode.APPLY), bound(end, score, fallback));
        return parameters.list(name).stream()
                .map(end -> read(name, end, reader))
                .toList();
    }

    private static float bound(JsonOptions end, String name, double fallback) {
        double bound = end.number(name, fallback);
        if (Math.abs(bound) > 10_000) throw end.invalid(name, "must be from -10000 to 10000");
        return (float) bound;
    }

    private static List<Float> weights(JsonOptions parameters) {
        List<JsonNode> given = parameters.list("weights");
        if (given.isEmpty()) return List.of();
        if (!given.stream()
                .allMatch(weight -> weight.isNumber() && weight.doubleValue() >= 0 && weight.doubleValue() <= 1))
            throw parameters.invalid("weights", "must be numbers from 0 to 1");
        if (Math.abs(given.stream().mapToDouble(JsonNode::floatValue).sum() - 1) > WEIGHTS_TOLERANCE)
            throw parameters.invalid("weights", "must add up to 1");
        return given.stream().map(JsonNode::floatValue).toList();
    }

    private static <T> T inner(JsonOptions outer, String name, Function<JsonOptions, T> reader) {
        return read(name, outer.get(name), reader);
    }

    /** An object that is left out has every default. */
    private static <T> T read(String name, @Nullable JsonNode object, Function<JsonOptions, T> reader) {
        JsonOptions options = JsonOptions.ofSearch(
                object == null ? Json.object() : object, "[" + name + "]", SluiceException::illegalArgument);
        T value = reader.apply(options);
        options.finish();
        return value;
    }
}
