package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;

/** Each round's figures for each row and side, and the ratios of their medians. */
final class SideFigures {
    private final ObjectNode rows = Json.object();

    /** Keeps only the named figures of the turn, and shows them as progress. */
    void add(String row, BenchSide side, ObjectNode turn, String... names) {
        System.err.printf("%s, %s: %s%n", row, side.name(), turn.retain(names));
        ObjectNode own = rows.withObjectProperty(row).withObjectProperty(side.name());
        turn.forEachEntry((name, value) -> own.withArrayProperty(name).add(value));
    }

    /** Each row also gets {@code FIRST/OTHER}, for every side after the first. */
    ObjectNode withRatios(List<BenchSide> sides) {
        String first = sides.getFirst().name();
        for (JsonNode row : rows) {
            for (BenchSide other : sides.subList(1, sides.size())) {
                ObjectNode ratios = ((ObjectNode) row).putObject(first + "/" + other.name());
                row.path(first).forEachEntry((name, values) -> {
                    double base = median(row.path(other.name()).path(name));
                    if (base > 0) ratios.put(name, ShopReport.round(median(values) / base));
                });
            }
        }
        return rows;
    }

    private static double median(JsonNode values) {
        double[] sorted =
                values.valueStream().mapToDouble(JsonNode::asDouble).sorted().toArray();
        return sorted.length == 0 ? 0 : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }
}
