package io.sluice.query.pattern;

import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.field.MappedKeyword;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.query.clause.FurtherReading;
import io.sluice.query.clause.Queries;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * A Lucene field that a pattern is matched against.
 *
 * @param normalizers what the pattern's text goes through first
 */
record PatternTarget(String field, List<Analyzer> normalizers, MultiTermQuery.RewriteMethod method) {
    /**
     * Matches the field's terms, and its values as they are without the letters that its normalizer has joined.
     *
     * @param analyzer a query string's, which normalizes the pattern before the field's own normalizer does
     */
    static Query search(MappedTerms field, @Nullable Analyzer analyzer, Function<PatternTarget, Query> pattern) {
        // A keyword's normalizer is its search analyzer too. It applies once, since a second pass may change the text
        // again.
        List<Analyzer> normalizers = Stream.concat(Stream.ofNullable(analyzer), Stream.ofNullable(field.normalizer()))
                .filter(each -> !each.equals(Analyzers.KEYWORD))
                .distinct()
                .toList();
        Query ofTerms = pattern.apply(new PatternTarget(field.name(), normalizers, field.rewriteMethod()));
        MappedKeyword.Unjoined unjoined = field instanceof MappedKeyword keyword ? keyword.unjoined() : null;
        if (unjoined == null) return ofTerms;
        Query ofValues = pattern.apply(new PatternTarget(
                unjoined.field(),
                normalizers.stream()
                        .map(each -> each.equals(field.normalizer()) ? unjoined.normalizer() : each)
                        .toList(),
                MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE));
        return new ConstantScoreQuery(Queries.any(List.of(ofTerms, new FurtherReading(ofValues))));
    }
}
