package io.sluice.check.judge;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How often each rule was judged, and where it failed. */
public final class Verdict {
    private static final int EXAMPLES_PER_RULE = 3;

    /** INCOMPLETE means that there was no violation, but some rule had nothing to judge. */
    public enum Result {
        PASS,
        VIOLATION,
        INCOMPLETE
    }

    private final Map<Rule, Long> judged = new EnumMap<>(Rule.class);
    private final Map<Rule, Long> broken = new EnumMap<>(Rule.class);
    private final List<String> examples = new ArrayList<>();
    private final SortedMap<String, Long> figures = new TreeMap<>();

    /** Judges one case. The evidence is turned into text only if the rule does not hold. */
    boolean check(Rule rule, boolean holds, @Nullable Object... evidence) {
        judged.merge(rule, 1L, Long::sum);
        if (!holds && broken.merge(rule, 1L, Long::sum) <= EXAMPLES_PER_RULE) {
            examples.add(rule.promise + " " + rule
                    + Arrays.stream(evidence).map(part -> "\n    " + part).collect(Collectors.joining()));
        }
        return holds;
    }

    void count(String figure) {
        figures.merge(figure, 1L, Long::sum);
    }

    void keepHighest(String figure, long value) {
        figures.merge(figure, value, Math::max);
    }

    public Set<Rule> broken() {
        return broken.keySet();
    }

    public List<String> examples() {
        return examples;
    }

    public Result result() {
        return !broken.isEmpty() ? Result.VIOLATION : unjudged().isEmpty() ? Result.PASS : Result.INCOMPLETE;
    }

    public ObjectNode toJson() {
        ObjectNode json = Json.object().put("result", name(result()));
        ObjectNode violations = json.putObject("violations");
        broken.forEach((rule, count) -> violations.put(name(rule.promise) + "." + name(rule), count));
        ArrayNode unjudged = json.putArray("unjudged");
        unjudged().forEach(rule -> unjudged.add(name(rule)));
        ObjectNode counts = json.putObject("judged");
        for (Rule rule : Rule.values()) counts.put(name(rule), judged.getOrDefault(rule, 0L));
        return json.set("figures", Json.MAPPER.valueToTree(figures));
    }

    private List<Rule> unjudged() {
        return Arrays.stream(Rule.values())
                .filter(rule -> rule.required && !judged.containsKey(rule))
                .toList();
    }

    private static String name(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
