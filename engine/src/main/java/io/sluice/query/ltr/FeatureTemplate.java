package io.sluice.query.ltr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.query.limit.RequestWork;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A feature's query with the Mustache tags {@code {{name}}}, which may have three braces, and {@code {{#toJson}}name{{/toJson}}} in it. It is parsed once, and a
 * search's parameters are put into its tree, so no parameter's text is ever read as JSON. Immutable.
 */
@FunctionalInterface
interface FeatureTemplate {
    String NAME = "\\s*+([\\w.-]++)\\s*+";
    Pattern TEXT = Pattern.compile("\\{\\{(?:\\{" + NAME + "}|" + NAME + ")}}");
    Pattern WHOLE = Pattern.compile("\\{\\{#toJson}}" + NAME + "\\{\\{/toJson}}");
    Pattern STRING_OR_TAG = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|" + TEXT + "|" + WHOLE);

    /** The result may share parts with the template and the parameters. */
    JsonNode render(JsonNode params);

    /** A template that is a string may also have tags outside its quotes, each of which stands for one value. */
    static FeatureTemplate parse(JsonNode template) {
        JsonNode tree = template.isTextual()
                ? Json.parse(STRING_OR_TAG
                        .matcher(template.asText())
                        .replaceAll(FeatureTemplate::quoted)
                        .getBytes(StandardCharsets.UTF_8))
                : template;
        if (!tree.isObject()) throw SluiceException.illegalArgument("a feature's [template] must be a query");
        return of(tree);
    }

    private static String quoted(MatchResult found) {
        String name = nameIn(found);
        // An older node could not read it.
        if (found.group(1) != null && !Formats.atLevel(Formats.LINEAGE_LEVEL))
            throw SluiceException.illegalArgument("below feature level " + Formats.LINEAGE_LEVEL
                    + ", a feature's tag outside quotes must have two braces");
        return Matcher.quoteReplacement(name == null ? found.group() : "\"{{#toJson}}" + name + "{{/toJson}}\"");
    }

    /** Null if it is no tag. */
    private static @Nullable String nameIn(MatchResult found) {
        return IntStream.rangeClosed(1, found.groupCount())
                .mapToObj(found::group)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private static FeatureTemplate of(JsonNode node) {
        if (!hasTags(node)) return _ -> node;
        if (node.isTextual()) {
            Matcher whole = WHOLE.matcher(node.asText());
            if (!whole.matches()) return text(node.asText());
            String name = whole.group(1);
            return params -> value(params, name);
        }
        List<FeatureTemplate> values =
                node.valueStream().map(FeatureTemplate::of).toList();
        if (node.isArray())
            return params -> {
                ArrayNode array = Json.MAPPER.createArrayNode();
                for (FeatureTemplate value : values) array.add(value.render(params));
                return array;
            };
        List<FeatureTemplate> keys =
                node.propertyStream().map(member -> text(member.getKey())).toList();
        return params -> {
            ObjectNode object = Json.object();
            for (int i = 0; i < keys.size(); i++)
                object.set(keys.get(i).render(params).asText(), values.get(i).render(params));
            return object;
        };
    }

    static boolean hasTags(JsonNode node) {
        return node.asText().contains("{{")
                || node.valueStream().anyMatch(FeatureTemplate::hasTags)
                || node.propertyStream().anyMatch(member -> member.getKey().contains("{{"));
    }

    private static FeatureTemplate text(String text) {
        String[] between = TEXT.split(text, -1);
        if (Arrays.stream(between).anyMatch(part -> part.contains("{{")))
            throw SluiceException.illegalArgument(
                    "a feature's [template] may have only the tags {{name}} and {{#toJson}}name{{/toJson}}, but has ["
                            + text + "]");
        List<String> names = TEXT.matcher(text)
                .results()
                .map(tag -> Objects.requireNonNull(nameIn(tag)))
                .toList();
        return params -> {
            StringBuilder rendered = new StringBuilder(between[0]);
            for (int i = 0; i < names.size(); i++) {
                JsonNode value = value(params, names.get(i));
                if (!value.isValueNode())
                    throw SluiceException.illegalArgument(
                            "the parameter [" + names.get(i) + "] stands in a text, so it must be a single value");
                RequestWork.claim((long) Character.BYTES * value.asText().length());
                rendered.append(value.asText()).append(between[i + 1]);
            }
            return TextNode.valueOf(rendered.toString());
        };
    }

    private static JsonNode value(JsonNode params, String name) {
        JsonNode value = params.has(name) ? params.get(name) : params.at("/" + name.replace('.', '/'));
        if (value.isMissingNode() || value.isNull())
            throw SluiceException.illegalArgument("Missing required param(s): [" + name + "]");
        return value;
    }
}
