package io.sluice.mapping.analysis;

import io.sluice.mapping.analysis.Chain.Filter;
import io.sluice.mapping.analysis.Chain.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * An analyzer's <i>untangled</i> form makes the same terms, but as a {@link WholeGraph} whose paths are the ways to say the text. Each
 * step that would mix those paths is replaced by its {@link Filter#onGraph}. Nothing is ever indexed by it.
 */
public final class Untangled {
    /** For a chain that can put two neighbouring words any distance apart. */
    public static final int ANY_DISTANCE = 1 << 20;

    private Untangled() {}

    /** Null if it has a step that cannot work on a graph. It must be run {@linkplain WholeGraph#during as a whole graph}. */
    public static @Nullable Analyzer of(Analyzer analyzer) {
        return analyzer instanceof Chain.Built custom ? custom.untangled() : analyzer;
    }

    static @Nullable Chain of(Chain chain) {
        if (chain.traits().containsAll(Set.of(Trait.JOINS_SYNONYMS, Trait.JOINS_CJK))) return null;
        List<Filter> filters = new ArrayList<>();
        for (Filter filter : chain.filters()) {
            filters.add(new Filter(
                    filter.kind(),
                    Objects.requireNonNullElse(filter.onGraph(), filter.wrap()),
                    filter.normalize(),
                    null,
                    filter.traits()));
        }
        return new Chain(chain.charFilters(), chain.tokenizer(), filters, chain.traits());
    }

    /**
     * How far the synonyms of an index's analyzer can move a word of this phrase from its neighbour in a document. An index stores one
     * position for a token, and not where its path goes on. It is 0 if they cannot, or if the analyzer has no untangled form.
     *
     * @param otherWords whether the phrase is also searched in words that this analyzer may not make of it
     */
    public static int displacement(Analyzer indexing, String phrase, boolean otherWords, AnalysisMeter meter) {
        if (!(indexing instanceof Chain.Built custom) || !custom.has(Trait.ADDS_SYNONYMS)) return 0;
        Analyzer untangled = custom.untangled();
        if (untangled == null) return 0;
        WholeGraph graph = graphOf(untangled, phrase, meter);
        List<Filter> steps =
                custom.chain().filters().stream().filter(Untangled::movesWords).toList();
        if (steps.size() == 1) {
            int width = graph.widestSynonym(otherWords);
            return width > 1 ? width : 0;
        }
        // [synonym] lays its words over those that follow, and a later step may then set them all in a row.
        boolean overlays = steps.subList(0, steps.size() - 1).stream()
                .anyMatch(step -> step.kind() == Kind.SYNONYMS && !step.traits().contains(Trait.BRANCHES));
        return graph.widestSynonym(otherWords) > 0 || (overlays && graph.widestSynonym(true) > 1) ? ANY_DISTANCE : 0;
    }

    /**
     * Whether the synonyms of an index's analyzer can put words of this phrase side by side that a document has apart. They close the gap
     * of a word that was dropped ahead of them, and the words of two long forms share their positions.
     */
    public static boolean mayJoin(Analyzer indexing, String phrase, boolean otherWords, AnalysisMeter meter) {
        if (displacement(indexing, phrase, otherWords, meter) > 0) return true;
        return followsDropping(indexing, step -> step.kind() == Kind.SYNONYMS)
                && graphOf(Objects.requireNonNull(of(indexing)), phrase, meter).widestSynonym(otherWords) > 0;
    }

    /** Whether anything but one rule can move a word of some form of the text. The analyzer must have an untangled form. */
    public static boolean sharesWords(Analyzer indexing, String text, AnalysisMeter meter) {
        return (indexing instanceof Chain.Built custom
                        && custom.chain().filters().stream()
                                        .filter(Untangled::movesWords)
                                        .count()
                                > 1)
                || graphOf(Objects.requireNonNull(of(indexing)), text, meter).sharesWords();
    }

    /** Whether it can bring any two words closer that have dropped ones between them. {@code flatten_graph} narrows such a gap. */
    public static boolean narrowsGaps(Analyzer indexing) {
        return followsDropping(indexing, step -> step.kind() == Kind.SYNONYMS) || narrowsAllGaps(indexing);
    }

    /** Whether it does so also where no rule has matched. */
    public static boolean narrowsAllGaps(Analyzer indexing) {
        return followsDropping(indexing, step -> step.traits().contains(Trait.KEEPS_GRAPH));
    }

    /** One for each of its steps that adds synonyms. It must have an untangled form. */
    static List<SynonymWidths> listsOf(Analyzer indexing) {
        return graphOf(Objects.requireNonNull(of(indexing)), "", AnalysisMeter.forTexts())
                .lists();
    }

    /** False if it has no untangled form. */
    private static boolean followsDropping(Analyzer indexing, Predicate<Filter> later) {
        return indexing instanceof Chain.Built custom
                && custom.chain().filters().stream()
                        .dropWhile(step -> !step.traits().contains(Trait.DROPS))
                        .anyMatch(later)
                && custom.untangled() != null;
    }

    private static WholeGraph graphOf(Analyzer untangled, String phrase, AnalysisMeter meter) {
        var graph = new WholeGraph();
        var _ = graph.during(() -> AnalyzedWord.of(untangled, phrase, meter));
        return graph;
    }

    static boolean movesWords(Filter step) {
        Set<Trait> traits = step.traits();
        return step.kind() == Kind.SYNONYMS || traits.contains(Trait.SHIFTS_NODES) || traits.contains(Trait.SPLITS);
    }
}
