package io.sluice.search.suggest;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query that tells whether a proposed phrase would find anything. Its template has only plain placeholders.
 *
 * @param prune whether a phrase that finds nothing is shown all the same, and marked
 */
record Collation(String template, JsonNode params, boolean prune) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{([^{}\"]++)}}");
    private static final int MAX_CHARACTERS = 1 << 20;

    static Collation parse(JsonNode definition) {
        JsonOptions options = Options.of("collate", definition);
        JsonNode source = options.require("query");
        if (source.isObject()) {
            JsonOptions script = Options.of("collate", source);
            script.onlyDefault("lang", "mustache");
            source = script.require(source.has("inline") ? "inline" : "source");
            script.finish();
        }
        var collation = new Collation(
                source.isTextual() ? source.asText() : source.toString(),
                Objects.requireNonNullElse(options.get("params"), Json.object()),
                options.flag("prune", false));
        options.finish();
        PLACEHOLDER.matcher(collation.template).results().forEach(tag -> {
            String name = tag.group(1).strip();
            if (!name.matches("[\\w-]+") || collation.params.path(name).isContainerNode())
                throw options.error("supports only placeholders for single values, and not [" + tag.group() + "]");
        });
        if (collation.template.contains("{{{")) throw options.error("does not support [{{{]");
        return collation;
    }

    boolean finds(String phrase, SuggestShard shard) throws IOException {
        StringBuilder query = new StringBuilder();
        Matcher tags = PLACEHOLDER.matcher(template);
        while (tags.find()) {
            String name = tags.group(1).strip();
            tags.appendReplacement(query, "");
            JsonStringEncoder.getInstance()
                    .quoteAsString(
                            name.equals("suggestion")
                                    ? phrase
                                    : params.path(name).asText(""),
                            query);
            if (query.length() > MAX_CHARACTERS)
                throw SluiceException.illegalArgument(
                        "the query of [collate] has more than " + MAX_CHARACTERS + " characters");
        }
        byte[] json = tags.appendTail(query).toString().getBytes(StandardCharsets.UTF_8);
        RequestWork.claim(JsonSize.of(json).treeBytes());
        return shard.hasMatch().apply(Json.parse(json));
    }
}
