package io.sluice.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.HeavyKind;
import io.sluice.bench.shop.HeavySearch;
import io.sluice.bench.verify.AnswerComparison.Agreement;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.List;

/** Judges two sides' answers to the heavy searches, and counts what it saw. */
public final class HeavyChecks {
    /**
     * Outdated versions count in scores until a merge drops them, and each engine merges at its own times. So scores may differ by
     * this, and by the share of listings that were updated.
     */
    private static final double DRIFT_OF_A_SCORE = 0.02;

    /** A rare word of a busy listing can drift further, but few searches have one. */
    private static final double MOST_DRIFTED = 0.1;

    /**
     * Terms that only outdated versions have also take places among a fuzzy word's 50 expansions, so its matches can differ until a
     * merge. About one search in 250 shows it (journal/bugs/fuzzy-totals-differ.md).
     */
    private static final double MOST_EXPANDED_OTHERWISE = 0.01;

    private final List<String> mistakes = new ArrayList<>();
    private final ObjectNode counts = Json.object();

    /**
     * Judges one pair of answers.
     *
     * @param updated the updates since the load, as a share of the listings
     */
    public void add(HeavySearch search, JsonNode one, JsonNode other, double updated) {
        HeavyKind kind = search.kind();
        boolean drifting = updated > 0 && kind.usesWordCounts();
        Agreement agreement =
                drifting ? Agreement.NONE : kind == HeavyKind.RESCORE ? Agreement.COMMON_HITS : Agreement.EXACT;
        count(updated > 0 ? "after_updates" : "fresh", kind);
        try {
            new AnswerComparison(agreement).check(one, other);
        } catch (WrongAnswer e) {
            if (updated > 0 && kind.hasFuzzyWords()) {
                count("other_expansions", kind);
                return;
            }
            count("wrong", kind);
            mistakes.add("%s: %.600s, for %.2000s".formatted(kind.label(), e.getMessage(), search.body()));
            return;
        }
        if (drifting
                && kind != HeavyKind.RESCORE
                && !AnswerComparison.scoresWithin(DRIFT_OF_A_SCORE + updated, one, other)) count("drifted", kind);
        if (!AnswerComparison.sameHighlights(one, other)) count("other_highlights", kind);
    }

    private void count(String name, HeavyKind kind) {
        counts.withObjectProperty(name).put(kind.label(), countOf(name, kind) + 1);
    }

    private int countOf(String name, HeavyKind kind) {
        return counts.path(name).path(kind.label()).asInt();
    }

    public ObjectNode counts() {
        return counts;
    }

    public List<String> mistakes() {
        List<String> all = new ArrayList<>(mistakes);
        for (HeavyKind kind : HeavyKind.values()) {
            int drifted = countOf("drifted", kind);
            if (drifted > 2 + MOST_DRIFTED * countOf("after_updates", kind))
                all.add(kind.label() + ": after updates, the scores of " + drifted + " answers are far apart");
            int expanded = countOf("other_expansions", kind);
            if (expanded > 2 + MOST_EXPANDED_OTHERWISE * countOf("after_updates", kind))
                all.add(kind.label() + ": after updates, " + expanded + " answers differ");
        }
        return all;
    }
}
