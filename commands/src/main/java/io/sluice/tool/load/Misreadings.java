package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the fields whose mapping misreads a value of the input, as after a first line with a round price. It notes how each
 * path's values are spelled, and asks the cluster for the types at the end, so the rules for new fields need not be known.
 */
final class Misreadings {
    /** Only input with ids for keys has this many. */
    private static final int MAX_PATHS = 200_000;

    private final Map<String, Map<Spelling, Long>> firstLines = new LinkedHashMap<>();

    void note(long line, JsonNode source) {
        Leaves.forEach(source, (path, value) -> {
            Map<Spelling, Long> seen = firstLines.size() < MAX_PATHS
                    ? firstLines.computeIfAbsent(path, _ -> new EnumMap<>(Spelling.class))
                    : firstLines.get(path);
            if (seen != null) Spelling.forEach(value, spelling -> seen.computeIfAbsent(spelling, _ -> line));
        });
    }

    /**
     * A field that misreads, and the first line that it misreads so.
     *
     * @param guessed whether the load added the field. A type that was there before is the user's choice.
     */
    record Found(long line, String index, String path, String type, Misreading how, boolean guessed) {
        boolean failsTheLoad() {
            return guessed && how != Misreading.QUANTITY_IN_QUOTES;
        }

        String message() {
            return "line " + line + ": [" + path + "] " + how.cause + " and is mapped as " + type + " in [" + index
                    + "], so " + how.effect + ". Create the index with a mapping for it";
        }
    }

    /** Given the answers to {@code GET /index/_mapping} from before the load and after it. */
    List<Found> by(JsonNode indicesBefore, JsonNode indices) {
        Map<List<Object>, Found> found = new LinkedHashMap<>();
        firstLines.forEach((path, seen) -> indices.forEachEntry((index, shown) -> {
            JsonNode before = shownBefore(index, indicesBefore, indices).path("mappings");
            Map<String, JsonNode> mappedBefore = fieldsFilledBy(path, before);
            fieldsFilledBy(path, shown.path("mappings")).forEach((filled, field) -> {
                boolean guessed = !mappedBefore
                        .getOrDefault(filled, MappedFields.at(filled, before))
                        .has("type");
                String type = field.path("type").asText();
                for (Misreading how : Misreading.values()) {
                    // Text loses nothing, so it is a mistake only where nobody asked for it.
                    if (type.equals("text") && !(guessed && filled.equals(path))) continue;
                    how.among(seen.keySet(), field)
                            .map(seen::get)
                            .min(Long::compare)
                            .ifPresent(line -> found.putIfAbsent(
                                    List.of(index, filled, how), new Found(line, index, filled, type, how, guessed)));
                }
            });
        }));
        return List.copyOf(found.values());
    }

    /** An index that has taken another's place, as at a rebuild's switch, did not get that one's fields from the load. */
    private static JsonNode shownBefore(String index, JsonNode indicesBefore, JsonNode indices) {
        return indicesBefore
                .propertyStream()
                .filter(old -> !indicesBefore.has(index) && !indices.has(old.getKey()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(indicesBefore.path(index));
    }

    /** The field itself, its targets of {@code copy_to}, and the subfields of each. A copy is not copied on. */
    private static Map<String, JsonNode> fieldsFilledBy(String path, JsonNode mappings) {
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        Stream.concat(
                        Stream.of(path),
                        MappedFields.copyTargets(MappedFields.at(path, mappings).path("copy_to")))
                .forEach(name -> {
                    JsonNode field = MappedFields.at(name, mappings);
                    fields.put(name, field);
                    field.path("fields").forEachEntry((suffix, subfield) -> fields.put(name + "." + suffix, subfield));
                });
        return fields;
    }
}
