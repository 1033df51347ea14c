package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.lucene.document.FeatureField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/** A positive number, or an object of them, kept as a term's frequency so that a search can skip the documents with small ones. */
public final class MappedFeature extends MappedOpaque {
    /** The Lucene field whose terms are the names of the fields with a single number. */
    public static final String SINGLES = "_feature.";

    private final boolean positive;

    MappedFeature(FieldSpec spec) {
        super(spec, "can be searched only with a [rank_feature] query");
        JsonOptions options = spec.options();
        positive = options.flag("positive_score_impact", true);
        if (!indexed || !subfields().isEmpty() || !copyTo().isEmpty() || options.get("null_value") != null)
            throw options.error("does not support [index], [fields], [copy_to] or [null_value]");
    }

    /** Whether a value is an object of named numbers. */
    public boolean hasMany() {
        return type().equals("rank_features");
    }

    /** If not, the reciprocal is indexed. */
    public boolean positive() {
        return positive;
    }

    public String luceneField() {
        return hasMany() ? name() : SINGLES;
    }

    @Override
    public boolean takesObjects() {
        return true;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        if (hasMany() != (token == JsonToken.START_OBJECT))
            throw new IllegalArgumentException(
                    hasMany() ? "the value must be an object of numbers" : "the value must be a number");
        // Lucene would add the two frequencies, which are the bits of floats.
        for (IndexableField earlier : out) {
            if (earlier.name().equals(FIELD_NAMES) && name().equals(earlier.stringValue()))
                throw new IllegalArgumentException("a document may have only one value for it");
        }
        if (!hasMany()) {
            out.add(feature(name(), text));
            return;
        }
        out.addAll(Json.parse(text.getBytes(StandardCharsets.UTF_8))
                .propertyStream()
                .filter(entry -> !entry.getValue().isNull())
                .map(entry -> feature(entry.getKey(), entry.getValue().asText()))
                .toList());
    }

    private FeatureField feature(String feature, String number) {
        if (new BytesRef(feature).length > IndexWriter.MAX_TERM_LENGTH)
            throw new IllegalArgumentException("a feature's name is too long");
        float value = Float.parseFloat(number);
        return new FeatureField(luceneField(), feature, positive ? value : 1 / value);
    }
}
