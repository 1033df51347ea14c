package io.sluice.query.text;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.Untangled;
import io.sluice.mapping.field.MappedText;
import io.sluice.source.SourcePaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;

/**
 * A phrase that is looked for in a document's source, because synonyms may have moved its words apart in the index, or together.
 *
 * @param unfinished whether its last word is a prefix
 * @param wholeSynonyms whether a document's synonym counts only as a whole. So it does to add a hit, but not to keep one of Lucene's
 * @param dropsRepeats whether its own repeated words may be left out, as {@code unique} does
 */
record SourcePhrase(
        Schema schema,
        MappedText field,
        List<List<Wording>> stretches,
        int slop,
        boolean unfinished,
        boolean wholeSynonyms,
        boolean dropsRepeats) {
    boolean isIn(JsonNode source, AnalysisMeter meter) {
        Analyzer untangled = Objects.requireNonNull(Untangled.of(field.analyzer()));
        List<DocumentGraph> values = new ArrayList<>();
        for (JsonNode value :
                SourcePaths.valuesAndNulls(source, schema.sourcePaths(field)).toList()) {
            String text = field.indexedText(value);
            if (text == null) continue;
            values.add(new DocumentGraph(untangled, text, wholeSynonyms, meter));
            // Most hits have the words in order, which is far quicker to find.
            if (values.getLast().hasPhrase(stretches, slop, unfinished)) return true;
        }
        boolean mayCrossValues = values.size() > 1 && field.positionGap() < Wording.lengthOf(stretches) - 1;
        return (slop > 0 || mayCrossValues || dropsRepeats || skipsRepeats())
                && new LoosePhrase(this, values, meter).isFound();
    }

    /** Whether it judges Lucene's hits, and not documents that Lucene has missed. */
    boolean keepsHits() {
        return !wholeSynonyms;
    }

    /** Whether a hit is kept that has the phrase once {@code unique} has dropped the document's repeated words. */
    boolean skipsRepeats() {
        return keepsHits() && Trait.KEEPS_TOKENS.isOf(field.analyzer());
    }
}
