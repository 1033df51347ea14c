package io.sluice.search.highlight;

import io.sluice.query.limit.WatchedPositions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.uhighlight.LabelledCharArrayMatcher;
import org.apache.lucene.search.uhighlight.OffsetsEnum;
import org.apache.lucene.search.uhighlight.PhraseHelper;
import org.apache.lucene.search.uhighlight.UHComponents;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Lucene's highlighter, which here checks in as it matches phrases and patterns. One text can take minutes. For one text. */
final class StoppableHighlighter extends UnifiedHighlighter {
    private static final int TRIES_BETWEEN_CHECKS = 1_024;

    private final Runnable check;
    private int tries;

    /** @param check throws to stop the work */
    StoppableHighlighter(Builder builder, Runnable check) {
        // OpenSearch marks each word of a phrase by itself.
        super(builder.withWeightMatches(false));
        this.check = check;
    }

    /**
     * What it would mark in a field. Sets of terms have a bit for each one's place.
     *
     * @param terms in order
     * @param onlyInPhrases those that are marked only where one of the phrases is
     * @param phrases the terms of each that has such a one
     */
    record Marks(List<BytesRef> terms, long onlyInPhrases, List<Long> phrases) {}

    /** Null if it has patterns, or phrases that are more than a row of terms and have words that are marked only there. */
    @Nullable
    Marks marksOf(String field, Query query) {
        UHComponents parts = getHighlightComponents(field, query, extractTerms(query));
        PhraseHelper phrases = parts.phraseHelper();
        if (parts.automata().length > 0 || phrases.willRewrite()) return null;
        List<BytesRef> terms = List.of(parts.terms());
        if (!phrases.hasPositionSensitivity()) return new Marks(terms, 0, List.of());
        if (hasSpans(query)) return null;
        BytesRef[] anywhere = phrases.getAllPositionInsensitiveTerms();
        if (Arrays.equals(anywhere, parts.terms())) return new Marks(terms, 0, List.of());
        if (terms.size() >= Long.SIZE) return null;
        long onlyInPhrases = ((1L << terms.size()) - 1) & ~setOf(Stream.of(anywhere), terms);
        List<Long> rows = new ArrayList<>();
        for (Query part : (DisjunctionMaxQuery) query) {
            if (part instanceof TermQuery) continue;
            if (!(part instanceof PhraseQuery phrase)) return null;
            long row = setOf(Stream.of(phrase.getTerms()).map(Term::bytes), terms);
            if ((row & onlyInPhrases) != 0) rows.add(row);
        }
        return new Marks(terms, onlyInPhrases, rows);
    }

    private static long setOf(Stream<BytesRef> some, List<BytesRef> terms) {
        return some.mapToInt(term -> Collections.binarySearch(terms, term))
                .mapToLong(place -> place < 0 ? 0 : 1L << place)
                .reduce(0, (one, other) -> one | other);
    }

    /** They may hide patterns. */
    private static boolean hasSpans(Query query) {
        return !(query instanceof DisjunctionMaxQuery parts)
                || parts.getDisjuncts().stream().anyMatch(SpanQuery.class::isInstance);
    }

    @Override
    protected PhraseHelper getPhraseHelper(String field, Query query, Set<HighlightFlag> flags) {
        var phrases =
                new PhraseHelper(
                        query, field, getFieldMatcher(field), this::requiresRewrite, this::preSpanQueryRewrite, false) {
                    @Override
                    public void createOffsetsEnumsForSpans(LeafReader text, int doc, List<OffsetsEnum> found)
                            throws IOException {
                        super.createOffsetsEnumsForSpans(WatchedPositions.checking(text, check), doc, found);
                    }
                };
        // Lucene has no hook between making these spans and running them, but hands out its own set.
        Set<SpanQuery> spans = phrases.getSpanQueries();
        List<UncountedSpans> uncounted = spans.stream().map(UncountedSpans::new).toList();
        spans.clear();
        spans.addAll(uncounted);
        return phrases;
    }

    @Override
    protected LabelledCharArrayMatcher[] getAutomata(String field, Query query, Set<HighlightFlag> flags) {
        return Stream.of(super.getAutomata(field, query, flags))
                .map(this::checking)
                .toArray(LabelledCharArrayMatcher[]::new);
    }

    private LabelledCharArrayMatcher checking(LabelledCharArrayMatcher pattern) {
        return LabelledCharArrayMatcher.wrap(pattern.getLabel(), (characters, offset, length) -> {
            if (++tries % TRIES_BETWEEN_CHECKS == 0) check.run();
            return pattern.match(characters, offset, length);
        });
    }
}
