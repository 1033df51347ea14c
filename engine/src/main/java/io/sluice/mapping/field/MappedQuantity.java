package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Query;

/** A number that is not a date. Coercion takes a string for a number, and an empty one for null. */
abstract class MappedQuantity extends MappedNumber {
    final boolean coerce;

    MappedQuantity(FieldSpec spec) {
        super(spec);
        coerce = spec.options().flag("coerce", spec.rules().coerce());
    }

    abstract long encode(String number);

    @Override
    boolean isNull(JsonToken token, String text) {
        return token == JsonToken.VALUE_NULL || (coerce && text.isEmpty());
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        add(encode(token, text), out);
    }

    /** For a value in a document. */
    final long encode(JsonToken token, String text) {
        if (!token.isNumeric() && !(coerce && token == JsonToken.VALUE_STRING))
            throw new IllegalArgumentException("the value is not a JSON number");
        return encode(text);
    }

    /** A value is rounded as it would be in a document. Whole numbers do otherwise, since 1.5 must not find 1. */
    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return between(encode(value), true, encode(value), true);
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return anyOf(values.stream().mapToLong(this::encode));
    }
}
