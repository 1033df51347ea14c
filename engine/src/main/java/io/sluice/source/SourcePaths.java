package io.sluice.source;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/** Finds what a document holds at a dotted path, any part of which may be an array, or a key with dots in it. */
public final class SourcePaths {
    private SourcePaths() {}

    /** The strings, numbers and booleans, in the document's order. */
    public static List<JsonNode> values(JsonNode source, String path) {
        return valuesAndNulls(source, List.of(path))
                .filter(value -> !value.isNull())
                .toList();
    }

    /** The same with the nulls, for several paths, still in the document's order. */
    public static Stream<JsonNode> valuesAndNulls(JsonNode source, List<String> paths) {
        return elements(source).flatMap(JsonNode::propertyStream).flatMap(member -> {
            String inside = member.getKey() + ".";
            if (paths.contains(member.getKey()) && !member.getValue().isObject())
                return elements(member.getValue()).filter(JsonNode::isValueNode);
            List<String> deeper = paths.stream()
                    .filter(path -> path.startsWith(inside))
                    .map(path -> path.substring(inside.length()))
                    .toList();
            return deeper.isEmpty() ? Stream.empty() : valuesAndNulls(member.getValue(), deeper);
        });
    }

    /** Whatever is at the path's end, as it is. */
    public static Stream<JsonNode> follow(JsonNode node, String path) {
        return elements(node).flatMap(JsonNode::propertyStream).flatMap(member -> {
            String key = member.getKey();
            if (path.equals(key)) return Stream.of(member.getValue());
            return path.startsWith(key + ".")
                    ? follow(member.getValue(), path.substring(key.length() + 1))
                    : Stream.empty();
        });
    }

    private static Stream<JsonNode> elements(JsonNode node) {
        return node.isArray() ? node.valueStream().flatMap(SourcePaths::elements) : Stream.of(node);
    }
}
