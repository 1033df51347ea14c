package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Keeps lines that are loaded side by side from giving a field another type than loading them in order would. A field is
 * <em>settled</em> once a line with it is loaded. Until then, lines may race only while their values for it are of one kind,
 * since then it does not matter which is first. So uniform input never waits.
 */
final class FieldTypeOrder {
    /** Forgetting is safe, and costs one more wait. Only input with ids for keys has this many. */
    private static final int MAX_PATHS = 200_000;

    /** Stands for every target of {@code copy_to}. No field has this path. */
    private static final String COPIES = "..";

    private final Predicate<String> fillsUnmappedTarget;
    private final Set<String> settled = ConcurrentHashMap.newKeySet();
    private final Map<String, String> racing = new HashMap<>();

    /** Lines with different fields can race for one target of {@code copy_to}. The predicate says which paths may. */
    FieldTypeOrder(Predicate<String> fillsUnmappedTarget) {
        this.fillsUnmappedTarget = fillsUnmappedTarget;
    }

    /** The kinds of value that a document has for each unsettled path. */
    Map<String, String> in(JsonNode source) {
        Map<String, String> kinds = new HashMap<>(0);
        Map<String, String> copied = new LinkedHashMap<>(0);
        Leaves.forEach(source, (path, value) -> {
            if (settled.contains(path)) return;
            // An object on the way to a value races with any value in its own place.
            for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                if (!settled.contains(path.substring(0, dot))) note(path.substring(0, dot), "{}", kinds);
            }
            note(path, kindOf(value), kinds);
            if (fillsUnmappedTarget.test(path)) copied.putIfAbsent(path, kindOf(value));
        });
        if (!copied.isEmpty()) kinds.put(COPIES, copied.toString());
        return kinds;
    }

    private static void note(String path, String kind, Map<String, String> kinds) {
        kinds.merge(path, kind, (first, next) -> first.equals(next) || first.endsWith("+") ? first : first + "+");
    }

    /** A string that could be taken for a date or a number is a kind by itself, so the mapping's rules need not be known. */
    private static String kindOf(JsonNode value) {
        if (value.isObject()) return "{}";
        if (!value.isTextual()) return value.isBoolean() ? "boolean" : value.isIntegralNumber() ? "whole" : "fraction";
        String text = value.asText();
        return !text.isEmpty() && "0123456789+-.".indexOf(text.charAt(0)) >= 0 ? "'" + text : "text";
    }

    /** Whether every earlier line must be done before one with these is sent. */
    boolean mustWait(Map<String, String> kinds) {
        return racing.size() > MAX_PATHS
                || kinds.entrySet().stream()
                        .anyMatch(kind -> !racing.getOrDefault(kind.getKey(), kind.getValue())
                                .equals(kind.getValue()));
    }

    void onAllDone() {
        racing.clear();
        if (settled.size() > MAX_PATHS) settled.clear();
    }

    void onSending(Map<String, String> kinds) {
        racing.putAll(kinds);
    }

    /** Any thread may call this one. */
    void onLoaded(Set<String> paths) {
        settled.addAll(paths);
    }
}
