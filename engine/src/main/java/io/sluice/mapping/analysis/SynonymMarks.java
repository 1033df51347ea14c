package io.sluice.mapping.analysis;

import io.sluice.mapping.analysis.Chain.Filter;
import io.sluice.mapping.analysis.Chain.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Terms of which an index has one wherever a rule of its synonyms has matched. */
public final class SynonymMarks {
    /** A term, and the most positions that a match takes which leaves it. */
    public record Mark(BytesRef term, int width) {}

    /** What these make of a word depends on its neighbours. */
    private static final Set<Trait> HIDING = Set.of(Trait.KEEPS_TOKENS, Trait.JOINS_WORDS, Trait.JOINS_CJK);

    private final List<Mark> marks;
    private final boolean isComplete;

    SynonymMarks(Chain.Built indexing) {
        Map<BytesRef, Integer> widths = new TreeMap<>();
        isComplete = addAll(indexing, widths);
        marks = widths.entrySet().stream()
                .map(mark -> new Mark(mark.getKey(), mark.getValue()))
                .toList();
    }

    /** Null if a match may leave none. */
    public static @Nullable SynonymMarks of(Analyzer indexing) {
        if (!(indexing instanceof Chain.Built custom) || custom.untangled() == null) return null;
        SynonymMarks marks = custom.synonymMarks();
        return marks.isComplete ? marks : null;
    }

    /** In the order of their terms. */
    public List<Mark> all() {
        return marks;
    }

    /** Returns whether each rule of several words has one. A single word that is dropped is a gap like any other. */
    private static boolean addAll(Chain.Built indexing, Map<BytesRef, Integer> widths) {
        List<Filter> steps = indexing.chain().filters();
        var lists = Untangled.listsOf(indexing).iterator();
        for (int at = 0; at < steps.size(); at++) {
            if (steps.get(at).kind() != Kind.SYNONYMS) continue;
            List<Filter> later = steps.subList(at + 1, steps.size());
            if (later.stream().flatMap(step -> step.traits().stream()).anyMatch(HIDING::contains)) return false;
            boolean splits = later.stream().anyMatch(Untangled::movesWords);
            var ofAWord = new Chain(
                    List.of(), KeywordTokenizer::new, later, indexing.chain().traits());
            try (Analyzer rest = ofAWord.toAnalyzer()) {
                for (var entries = lists.next().entries().iterator(); entries.hasNext(); ) {
                    SynonymWidths.Entry entry = entries.next();
                    String mark = markOf(entry, rest);
                    int width = splits ? widthAfter(rest, entry) : entry.width();
                    if (mark != null) widths.merge(new BytesRef(mark), width, Math::max);
                    else if (width > 1) return false;
                }
            }
        }
        return true;
    }

    private static int widthAfter(Analyzer rest, SynonymWidths.Entry entry) {
        int words = entry.forms().stream()
                .flatMap(List::stream)
                .mapToInt(word -> Math.max(
                        1, AnalyzedWord.of(rest, word, AnalysisMeter.forTexts()).size()))
                .sum();
        return entry.widthOf(words);
    }

    /** The longest term that the later steps make of what a match leaves, since that is likely the rarest elsewhere. */
    private static @Nullable String markOf(SynonymWidths.Entry entry, Analyzer rest) {
        return (entry.keepsItself() ? entry.forms() : entry.synonyms())
                .stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingInt(word -> -word.length()))
                        .flatMap(word -> longestOf(AnalyzedWord.of(rest, word, AnalysisMeter.forTexts())))
                        .findFirst()
                        .orElse(null);
    }

    private static Stream<String> longestOf(List<AnalyzedWord> words) {
        return words.stream().map(AnalyzedWord::text).max(Comparator.comparingInt(String::length)).stream();
    }
}
