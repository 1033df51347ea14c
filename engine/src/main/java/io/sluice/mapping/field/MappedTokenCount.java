package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalysisMeter;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** An integer that is the number of words which an analyzer makes of a text. */
final class MappedTokenCount extends MappedWholeNumber {
    private final Analyzer analyzer;
    private final boolean countsGaps;
    private final @Nullable Long ofNull;

    MappedTokenCount(FieldSpec spec) {
        super(spec, Integer.MAX_VALUE);
        JsonOptions options = spec.options();
        analyzer = spec.rules().analyzers().requireFixed(options.requireText("analyzer"), SluiceException::mapping);
        countsGaps = options.flag("enable_position_increments", true);
        String standIn = options.text("null_value");
        ofNull = standIn == null ? null : encode(standIn);
    }

    /** Its {@code null_value} is a count already, and must not be analyzed. */
    @Override
    boolean isNull(JsonToken token, String text) {
        return token == JsonToken.VALUE_NULL && ofNull == null;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        add(count(token, text), out);
    }

    @Override
    public @Nullable String indexedText(JsonNode value) {
        return value.isObject() || isNull(value.asToken(), "")
                ? null
                : String.valueOf(count(value.asToken(), value.asText()));
    }

    private long count(JsonToken token, String text) {
        if (token == JsonToken.VALUE_NULL) return Objects.requireNonNull(ofNull);
        AnalysisMeter meter = AnalysisMeter.current();
        meter.addText(analyzer, text.length());
        try (TokenStream tokens = IndexingAnalyzer.tokensOf(
                analyzer, text.length(), used -> used.tokenStream(name(), meter.timed(new StringReader(text))))) {
            PositionIncrementAttribute increment = tokens.addAttribute(PositionIncrementAttribute.class);
            long count = 0;
            tokens.reset();
            while (tokens.incrementToken())
                count += Math.min(increment.getPositionIncrement(), countsGaps ? Integer.MAX_VALUE : 1);
            tokens.end();
            return countsGaps ? count + increment.getPositionIncrement() : count;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
