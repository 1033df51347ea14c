package io.sluice.search.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.AnalyzedWord;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard as suggesters see it.
 *
 * @param hasMatch tells whether a query finds any document
 */
public record SuggestShard(
        Schema schema,
        IndexReader reader,
        ShardTermStates terms,
        IOFunction<JsonNode, Boolean> hasMatch,
        HitJson hits) {
    /** Shows a document as the search shows its hits. */
    @FunctionalInterface
    public interface HitJson {
        String render(int doc, float score) throws IOException;
    }

    MappedTerms field(String name) {
        MappedField field = schema.field(name);
        if (field instanceof MappedTerms terms) return terms;
        throw SluiceException.illegalArgument(
                field == null ? "no mapping found for field [" + name + "]" : "[suggest] does not support " + field);
    }

    /** Deleted documents count. */
    int docFreq(Term term) throws IOException {
        TermStatistics found = terms.statisticsOf(term);
        return found == null ? 0 : (int) found.docFreq();
    }

    /** Likewise. */
    long totalTermFreq(Term term) throws IOException {
        TermStatistics found = terms.statisticsOf(term);
        return found == null ? 0 : found.totalTermFreq();
    }

    /** By the analyzer of that name, or else by the field's own for searches. */
    List<AnalyzedWord> words(String text, String field, @Nullable String analyzer) {
        Analyzer usual = field(field).searchAnalyzer(false);
        return AnalyzedWord.of(
                analyzer == null
                        ? usual
                        : schema.rules().analyzers().requireAnalyzer(analyzer, SluiceException::illegalArgument),
                text,
                AnalysisMeter.forTexts(RequestWork.listener()));
    }
}
