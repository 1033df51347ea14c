package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.Goods;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.model.Ruling;
import io.sluice.json.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** The figures of a search-box or vector run. Each part is printed as it is added, and all of them again as one line of JSON. */
final class ShopReport {
    static final String MIX = "mix";
    private static final int MISTAKES_SHOWN = 5;

    private final ObjectNode json = Json.object().put("passed", true).put("wrong_answers", 0);

    static double round(double value) {
        return Math.round(value * 1_000) / 1_000.0;
    }

    void add(String name, ObjectNode figures) {
        json.set(name, figures);
        System.out.println(name + ": " + figures);
    }

    void addEach(String name, ObjectNode parts) {
        json.set(name, parts);
        parts.forEachEntry((part, figures) -> System.out.printf(Locale.ROOT, "%-16s %s%n", part, figures));
    }

    void addPhase(String name, ObjectNode figures) {
        json.set(name, figures);
        System.out.printf(Locale.ROOT, "%n%s: %s%n", name, summary(figures));
        figures.path("ms")
                .forEachEntry((kind, ms) -> System.out.printf(
                        Locale.ROOT,
                        "  %-14s p50 %8.1f ms   p99 %8.1f ms%n",
                        kind,
                        ms.path("p50").asDouble(),
                        ms.path("p99").asDouble()));
    }

    void addKind(SearchKind kind, ObjectNode figures) {
        json.withObjectProperty("alone").set(kind.label(), figures);
        System.out.printf(Locale.ROOT, "%s alone: %s%n", kind.label(), summary(figures));
    }

    private static String summary(JsonNode phase) {
        return String.format(
                Locale.ROOT,
                "%.2f ms of CPU a search, %.2f cores; %s answered, %s refused, %s failed",
                phase.path("cpu_ms_per_search").asDouble(Double.NaN),
                phase.path("cpu_cores").asDouble(),
                phase.path("answered"),
                phase.path("refused"),
                phase.path("failed"));
    }

    void addRulings(List<Ruling> rulings, Goods goods) {
        List<Ruling> wrong =
                rulings.stream().filter(ruling -> ruling.mistake() != null).toList();
        json.put("wrong_answers", wrong.size());
        System.out.printf(
                Locale.ROOT, "%n%-16s %22s %22s %22s%n", "mean; median", "matches", "leading listings", "postings");
        for (SearchKind kind : SearchKind.values())
            addWork(
                    kind.label(),
                    rulings.stream()
                            .filter(ruling -> ruling.search().kind() == kind)
                            .toList());
        addWork(MIX, rulings);
        add(
                "checks",
                Json.object()
                        .put("answers", rulings.size())
                        .put("settled", rulings.stream().filter(Ruling::settled).count())
                        .put(
                                "approximate",
                                rulings.stream().filter(Ruling::approximate).count()));
        for (Ruling ruling : wrong.subList(0, Math.min(MISTAKES_SHOWN, wrong.size())))
            System.out.printf(
                    Locale.ROOT,
                    "WRONG: %s, for %s%n",
                    ruling.mistake(),
                    ruling.search().body(goods));
    }

    void addMistakes(List<String> mistakes) {
        json.put("wrong_answers", mistakes.size());
        mistakes.stream().limit(MISTAKES_SHOWN).forEach(mistake -> System.out.println("WRONG: " + mistake));
    }

    private void addWork(String name, List<Ruling> rulings) {
        if (rulings.isEmpty()) return;
        ObjectNode work = json.withObjectProperty("work").putObject(name);
        System.out.printf(
                Locale.ROOT,
                "  %-14s %22s %22s %22s%n",
                name,
                spread(work.putObject("matches"), rulings, Ruling::matches),
                spread(work.putObject("leading"), rulings, Ruling::leading),
                spread(work.putObject("postings"), rulings, Ruling::postings));
    }

    private static String spread(ObjectNode into, List<Ruling> rulings, ToLongFunction<Ruling> figure) {
        long[] values = rulings.stream().mapToLong(figure).sorted().toArray();
        long mean = Arrays.stream(values).sum() / values.length;
        into.put("mean", mean).put("median", values[values.length / 2]);
        return String.format(Locale.ROOT, "%,d; %,d", mean, values[values.length / 2]);
    }

    /** Returns the exit code. A system that cannot run some searches must not pass for a cheap one. */
    int finish() {
        boolean passed = json.path("wrong_answers").asInt() == 0
                && json.findValues("errors").stream().allMatch(errors -> errors.asInt() == 0);
        System.out.println(json.put("passed", passed));
        return passed ? 0 : 1;
    }
}
