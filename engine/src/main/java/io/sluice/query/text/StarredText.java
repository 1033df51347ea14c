package io.sluice.query.text;

import io.sluice.mapping.field.MappedField;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryTokens;
import io.sluice.query.pattern.Patterns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.jspecify.annotations.Nullable;

/**
 * The text before a {@code *} as OpenSearch reads it with {@code analyze_wildcard}: one clause for each position, whose tokens are
 * alternatives whichever path they belong to. Those of the last position are prefixes.
 */
final class StarredText {
    private final TextMatcher matcher;
    private final MappedField field;
    private final List<List<String>> positions = new ArrayList<>();
    private boolean graph;

    StarredText(TextMatcher matcher, MappedField field, Analyzer analyzer, String text) {
        this.matcher = matcher;
        this.field = field;
        try (TokenStream tokens =
                new QueryTokens(analyzer.tokenStream(field.name(), text), matcher.scope(), 1, false)) {
            CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
            PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
            PositionLengthAttribute length = tokens.addAttribute(PositionLengthAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                if (positions.isEmpty() || increment.getPositionIncrement() > 0) positions.add(new ArrayList<>());
                positions.getLast().add(term.toString());
                graph |= length.getPositionLength() > 1;
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether some token spans several positions. */
    boolean isGraph() {
        return graph;
    }

    /** Null if the text has no terms. */
    @Nullable
    Query byPosition() {
        if (positions.isEmpty()) return null;
        List<Query> starts = positions.getLast().stream()
                .map(start -> matcher.leaf(() -> Patterns.prefix(field, start)))
                .toList();
        if (positions.size() == 1 && starts.size() == 1) return starts.getFirst();
        // Even a lone position is a clause, so that a minimum does not count its forms.
        var words = new BooleanQuery.Builder();
        for (List<String> forms : positions.subList(0, positions.size() - 1))
            words.add(finished(forms), matcher.operator());
        return words.add(starts.size() == 1 ? starts.getFirst() : Queries.any(starts), matcher.operator())
                .build();
    }

    private Query finished(List<String> forms) {
        if (forms.size() == 1) return matcher.leaf(() -> field.termQuery(forms.getFirst(), matcher.scope()::now));
        var synonyms = new SynonymQuery.Builder(field.name());
        for (String form : forms) synonyms.addTerm(new Term(field.name(), form));
        return matcher.leaf(synonyms::build);
    }
}
