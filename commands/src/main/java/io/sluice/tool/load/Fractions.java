package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the fields whose mapping cuts off a fraction that the input has, as after a first line with a round price. */
final class Fractions {
    private static final int MAX_PATHS = 10_000;
    private static final Set<String> WHOLE_TYPES = Set.of("long", "integer", "short", "byte", "unsigned_long");

    private final Map<String, Long> firstLines = new LinkedHashMap<>();

    void note(long line, JsonNode source) {
        Leaves.forEach(source, (path, value) -> {
            if (value.isFloatingPointNumber()
                    && value.doubleValue() != Math.rint(value.doubleValue())
                    && firstLines.size() < MAX_PATHS) firstLines.putIfAbsent(path, line);
        });
    }

    /** A field that cuts, and the first line that it cuts. */
    record Cut(long line, String path, String type) {
        String message() {
            return "line " + line + ": [" + path + "] has a fraction and is mapped as " + type
                    + ", so searches see only its whole part. Create the index with a mapping to keep it";
        }
    }

    /** Given the answer to {@code GET /index/_mapping}. */
    List<Cut> cutBy(JsonNode indices) {
        List<Cut> cuts = new ArrayList<>();
        firstLines.forEach((path, line) -> indices.valueStream()
                .map(index -> typeOf(path, index.path("mappings")))
                .filter(WHOLE_TYPES::contains)
                .findFirst()
                .ifPresent(type -> cuts.add(new Cut(line, path, type))));
        return cuts;
    }

    /** Empty if the path is not a mapped field. */
    static String typeOf(String path, JsonNode mappings) {
        JsonNode field = mappings;
        for (String name : path.split("\\.", -1))
            field = field.path("properties").path(name);
        return field.path("type").asText();
    }
}
