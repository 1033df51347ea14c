package io.sluice.search.highlight;

import io.sluice.query.limit.WatchedPositions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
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

    /** The terms that it would mark in the field, in order. Null if it has patterns, or phrases with words that are marked only there. */
    @Nullable
    List<BytesRef> plainTerms(String field, Query query) {
        UHComponents parts = getHighlightComponents(field, query, extractTerms(query));
        PhraseHelper phrases = parts.phraseHelper();
        boolean plain = parts.automata().length == 0
                && !phrases.willRewrite()
                && (!phrases.hasPositionSensitivity()
                        || (!hasSpans(query)
                                && Arrays.equals(phrases.getAllPositionInsensitiveTerms(), parts.terms())));
        return plain ? List.of(parts.terms()) : null;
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
