package io.sluice.compare;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether two engines gave the same answer. */
public final class Answers {
    /** Timings, names and wordings, which no application can rely on. */
    private static final Set<String> IGNORED = Set.of(
            "took",
            "_shards",
            "reason",
            "caused_by",
            "script_stack",
            "position",
            "index_uuid",
            "index",
            "shard",
            "_seq_no",
            "_primary_term",
            "terminated_early",
            // Sluice has no _ignored. OpenSearch adds an empty meta to some aggregations, and forced_refresh to a
            // bulk's noops.
            "_ignored",
            "meta",
            "forced_refresh");

    private static final double TOLERANCE = 1e-5;

    private Answers() {}

    /** The first difference with its place, if there is one. */
    public static Optional<String> difference(String path, JsonNode ours, JsonNode theirs) {
        if (ours.isObject() && theirs.isObject()) {
            return Stream.concat(ours.propertyStream(), theirs.propertyStream())
                    .map(Map.Entry::getKey)
                    .distinct()
                    .filter(key -> !IGNORED.contains(key) || path.contains("properties"))
                    .flatMap(key -> difference(path + "." + key, ours.path(key), theirs.path(key)).stream())
                    .findFirst();
        }
        // Both list them in the order of a hash table.
        if (path.endsWith(".matched_queries")
                && ours.isArray()
                && ours.size() == theirs.size()
                && ours.valueStream().toList().containsAll(theirs.valueStream().toList())) return Optional.empty();
        if (ours.isArray() && theirs.isArray()) {
            return IntStream.range(0, Math.max(ours.size(), theirs.size()))
                    .boxed()
                    .flatMap(i -> difference(path + "[" + i + "]", ours.path(i), theirs.path(i)).stream())
                    .findFirst();
        }
        if (ours.equals(theirs) || close(ours, theirs) || (path.contains(".sort[") && sameMissingMark(ours, theirs)))
            return Optional.empty();
        return Optional.of(path + ": got " + shortened(ours) + ", expected " + shortened(theirs));
    }

    static String shortened(JsonNode value) {
        String text = value.isMissingNode() ? "nothing" : value.toString();
        return text.length() > 300 ? text.substring(0, 300) + "..." : text;
    }

    /** OpenSearch marks a missing integer or boolean with an int's extreme, and Sluice with a long's. */
    private static boolean sameMissingMark(JsonNode ours, JsonNode theirs) {
        return ours.isLong()
                && (ours.longValue() == Long.MAX_VALUE || ours.longValue() == Long.MIN_VALUE)
                && theirs.isInt()
                && theirs.intValue() == Math.clamp(ours.longValue(), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    /** Sums and scores may be added up in another order. Whole numbers must be exact. */
    private static boolean close(JsonNode ours, JsonNode theirs) {
        if (!ours.isFloatingPointNumber() || !theirs.isFloatingPointNumber()) return false;
        return Math.abs(ours.doubleValue() - theirs.doubleValue())
                <= TOLERANCE * Math.min(1000, Math.max(1e-3, Math.abs(theirs.doubleValue())));
    }
}
