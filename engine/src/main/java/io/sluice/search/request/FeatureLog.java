package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the features of an {@code sltr} query in each hit, to train on.
 *
 * @param namedQuery its {@code _name}, or null if it is the query of the rescore at {@code rescoreIndex}
 */
public record FeatureLog(String name, @Nullable String namedQuery, int rescoreIndex, boolean missingAsZero) {
    private static final int MAX_LOGS = 16;

    static List<FeatureLog> parseAll(@Nullable JsonNode extensions, int rescores) {
        if (extensions == null) return List.of();
        JsonOptions outer = Options.of("ext", extensions);
        JsonNode given = outer.get("ltr_log");
        outer.finish();
        if (given == null) return List.of();
        JsonOptions options = Options.of("ltr_log", given);
        List<JsonNode> specs = JsonOptions.oneOrMany(options.require("log_specs"));
        options.finish();
        if (specs.size() > MAX_LOGS) throw options.error("may have at most " + MAX_LOGS + " [log_specs]");
        return specs.stream()
                .map(spec -> parse(Options.of("log_specs", spec), rescores))
                .toList();
    }

    private static FeatureLog parse(JsonOptions options, int rescores) {
        String query = options.text("named_query");
        if ((query == null) == (options.get("rescore_index") == null))
            throw options.error("needs either [named_query] or [rescore_index]");
        int index = options.integer("rescore_index", 0, 0, Integer.MAX_VALUE);
        if (query == null && index >= rescores)
            throw options.invalid("rescore_index", "must be below " + rescores + ", the number of [rescore]s");
        var log = new FeatureLog(
                options.text("name", query != null ? query : "rescore[" + index + "]"),
                query,
                index,
                options.flag("missing_as_zero", false));
        options.finish();
        return log;
    }
}
