package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.BiConsumer;

/** Visits a document's values by their dotted paths, as a mapping names them. */
final class Leaves {
    private Leaves() {}

    /** An object with no value in it counts as one, and null does not. */
    static void forEach(JsonNode source, BiConsumer<String, JsonNode> action) {
        source.forEachEntry((name, value) -> visit(name, value, action));
    }

    private static void visit(String path, JsonNode value, BiConsumer<String, JsonNode> action) {
        if (value.isArray()) value.forEach(element -> visit(path, element, action));
        else if (value.isObject() && holdsValue(value))
            value.forEachEntry((name, member) -> visit(path + "." + name, member, action));
        else if (!value.isNull()) action.accept(path, value);
    }

    private static boolean holdsValue(JsonNode container) {
        return container.valueStream().anyMatch(member -> member.isArray() ? holdsValue(member) : !member.isNull());
    }
}
