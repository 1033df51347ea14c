package io.sluice.mapping.analysis;

import io.sluice.mapping.analysis.Chain.Filter;
import io.sluice.mapping.analysis.Chain.Kind;
import java.lang.Character.UnicodeScript;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/**
 * A text written out with each choice of its synonyms, for an analyzer that {@link Trait#JOINS_SYNONYMS}. Its terms span neighbouring
 * words, so they depend on the choice, and no token graph holds them.
 */
public final class SpelledForms {
    private static final int MOST_FORMS = 256;
    private static final char LONG_VOWEL = 'ー';

    /** The part of the text that a rule has matched. */
    private record Match(int start, int end) {}

    private record Edge(int from, int to, String word) {}

    private SpelledForms() {}

    /**
     * What the reading makes of each form, given the analyzer without its synonyms. It is empty for any other kind of analyzer, and for
     * a text without synonyms.
     */
    public static <T> List<T> read(
            Analyzer analyzer, String text, AnalysisMeter meter, BiFunction<Analyzer, String, @Nullable T> reading) {
        if (!Trait.JOINS_SYNONYMS.isOf(analyzer)) return List.of();
        Chain chain = ((Chain.Built) analyzer).chain();
        Set<String> forms = Set.of(text);
        boolean hasSynonyms = false;
        AtomicReference<String> current = new AtomicReference<>(text);
        List<Filter> before = new ArrayList<>();
        for (Filter step : chain.filters()) {
            if (step.kind() != Kind.SYNONYMS) {
                before.add(step);
                continue;
            }
            Set<String> added = new HashSet<>();
            Filter asGraph = TokenFilters.other(Objects.requireNonNull(step.onGraph()));
            try (Analyzer head = new Chain(chain.charFilters(), chain.tokenizer(), before, chain.traits())
                            .then(asGraph)
                            .toAnalyzer();
                    Analyzer words = chain.withoutSynonyms().withoutJoining().toAnalyzer()) {
                Set<String> more = new LinkedHashSet<>();
                for (String form : forms) {
                    current.set(form);
                    List<AnalyzedWord> tokens = AnalyzedWord.of(head, form, meter);
                    for (AnalyzedWord token : tokens) if (WholeGraph.isSynonym(token.type())) added.add(token.text());
                    more.addAll(spelledOut(form, tokens, part -> AnalyzedWord.of(words, part, meter)));
                    requireFew(more.size());
                }
                forms = more;
            }
            hasSynonyms |= !added.isEmpty();
            // The words of a rule have been through the earlier steps once already.
            before.add(TokenFilters.other(stream -> new VerbatimFilter(stream, current::get, added)));
        }
        if (!hasSynonyms) return List.of();
        List<T> readings = new ArrayList<>();
        try (Analyzer plain = new Chain(chain.charFilters(), chain.tokenizer(), before, chain.traits()).toAnalyzer()) {
            for (String form : forms) {
                meter.addText(plain, form.length());
                current.set(form);
                T read = reading.apply(plain, form);
                if (read != null) readings.add(read);
            }
        }
        return readings;
    }

    /** What filters leave of {@code t shirt} is no synonym of {@code tee}. */
    private static boolean hasItsEnds(String synonym, List<AnalyzedWord> left) {
        return left.stream().anyMatch(word -> word.start() == 0)
                && left.stream().anyMatch(word -> word.end() == synonym.length());
    }

    private static List<String> spelledOut(
            String text, List<AnalyzedWord> tokens, Function<String, List<AnalyzedWord>> wordsOf) {
        Map<Match, List<Edge>> synonyms = new LinkedHashMap<>();
        Set<Integer> ownNodes = new LinkedHashSet<>();
        int node = -1;
        for (AnalyzedWord token : tokens) {
            node += token.increment();
            if (!WholeGraph.isSynonym(token.type())) ownNodes.add(node);
            else
                synonyms.computeIfAbsent(new Match(token.start(), token.end()), _ -> new ArrayList<>())
                        .add(new Edge(node, node + token.span(), token.text()));
        }
        List<String> forms = List.of("");
        int done = 0;
        for (var entry : synonyms.entrySet()) {
            Match match = entry.getKey();
            // The parts of a split word can all have that word's offsets.
            if (match.start() < done) continue;
            List<String> choices = new ArrayList<>();
            for (String synonym : pathsOf(entry.getValue()))
                if (hasItsEnds(synonym, wordsOf.apply(synonym))) choices.add(fitted(synonym, text, match));
            // A stop word that has a synonym asks for it.
            String own = text.substring(match.start(), match.end());
            if (ownNodes.contains(entry.getValue().getFirst().from())
                    && (choices.isEmpty() || !wordsOf.apply(own).isEmpty())) choices.addFirst(own);
            requireFew((long) forms.size() * choices.size());
            String between = text.substring(done, match.start());
            forms = forms.stream()
                    .flatMap(start -> choices.stream().map(choice -> start + between + choice))
                    .toList();
            done = match.end();
        }
        String rest = text.substring(done);
        return forms.stream().map(form -> form + rest).toList();
    }

    /** Lucene gives each synonym nodes of its own between the first and the last. */
    private static List<String> pathsOf(List<Edge> edges) {
        Map<Integer, Edge> leaving = new LinkedHashMap<>();
        for (Edge edge : edges) leaving.put(edge.from(), edge);
        List<String> paths = new ArrayList<>();
        for (Edge first : edges) {
            if (first.from() != edges.getFirst().from()) continue;
            var path = new StringBuilder(first.word());
            for (Edge next = leaving.get(first.to()); next != null; next = leaving.get(next.to()))
                path.append(spaceBetween(
                                path.codePointBefore(path.length()), next.word().codePointAt(0)))
                        .append(next.word());
            paths.add(path.toString());
        }
        return paths;
    }

    /** With a space on each side where it would run into a word of the text. */
    private static String fitted(String synonym, String text, Match match) {
        int before = match.start() > 0 ? text.codePointBefore(match.start()) : ' ';
        int after = match.end() < text.length() ? text.codePointAt(match.end()) : ' ';
        return (Character.isLetterOrDigit(before) ? spaceBetween(before, synonym.codePointAt(0)) : "")
                + synonym
                + (Character.isLetterOrDigit(after)
                        ? spaceBetween(synonym.codePointBefore(synonym.length()), after)
                        : "");
    }

    /** A tokenizer parts CJK characters without a space, except in a run of katakana or of hangul. */
    private static String spaceBetween(int last, int first) {
        UnicodeScript script = scriptOf(last);
        boolean oneRun =
                script == scriptOf(first) && (script == UnicodeScript.KATAKANA || script == UnicodeScript.HANGUL);
        return isCjk(last) && isCjk(first) && !oneRun ? "" : " ";
    }

    static boolean isCjk(int character) {
        return character >= 0x1100
                && switch (scriptOf(character)) {
                    case HAN, HIRAGANA, KATAKANA, HANGUL -> true;
                    default -> false;
                };
    }

    private static UnicodeScript scriptOf(int character) {
        return character == LONG_VOWEL ? UnicodeScript.KATAKANA : UnicodeScript.of(character);
    }

    /** Throws if a text has too many forms to search each. */
    public static void requireFew(long forms) {
        if (forms > MOST_FORMS)
            throw new IllegalArgumentException("the text has over " + MOST_FORMS
                    + " combinations of synonyms. Each is searched by itself, since the analyzer has [cjk_bigram] or"
                    + " shingles without unigrams after them. Shorten the text");
    }
}
