package io.sluice.query.text;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Untangled;
import io.sluice.mapping.field.MappedText;
import io.sluice.source.SourcePaths;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;

/**
 * A phrase that is looked for in a document's source, because synonyms may have moved its words apart in the index, or together.
 *
 * @param unfinished whether its last word is a prefix
 * @param wholeSynonyms whether a document's synonym counts only as a whole. So it does to add a hit, but not to keep one of Lucene's
 */
record SourcePhrase(
        Schema schema,
        MappedText field,
        List<List<Wording>> stretches,
        int slop,
        boolean unfinished,
        boolean wholeSynonyms) {
    boolean isIn(JsonNode source, AnalysisMeter meter) {
        Analyzer untangled = Objects.requireNonNull(Untangled.of(field.analyzer()));
        return SourcePaths.valuesAndNulls(source, schema.sourcePaths(field))
                .flatMap(value -> Stream.ofNullable(field.indexedText(value)))
                .anyMatch(text -> new DocumentGraph(untangled, text, wholeSynonyms, meter)
                        .hasPhrase(stretches, slop, unfinished));
    }
}
