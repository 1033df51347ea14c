package io.sluice.source;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        List<JsonNode> found = new ArrayList<>(1);
        addValues(source, paths, found);
        return found.stream();
    }

    /** It runs for each field of each hit, so it makes nothing for the members that it passes. */
    private static void addValues(JsonNode node, List<String> paths, List<JsonNode> found) {
        if (node.isArray()) node.forEach(element -> addValues(element, paths, found));
        for (Map.Entry<String, JsonNode> member : node.properties()) {
            String key = member.getKey();
            if (paths.contains(key) && !member.getValue().isObject()) {
                elements(member.getValue()).filter(JsonNode::isValueNode).forEach(found::add);
            } else if (member.getValue().isContainerNode()) {
                List<String> deeper = new ArrayList<>(0);
                for (String path : paths) {
                    if (path.startsWith(key) && path.startsWith(".", key.length()))
                        deeper.add(path.substring(key.length() + 1));
                }
                if (!deeper.isEmpty()) addValues(member.getValue(), deeper, found);
            }
        }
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
