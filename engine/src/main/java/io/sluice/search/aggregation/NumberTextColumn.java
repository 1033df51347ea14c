package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.ValueFormat;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Numbers as keywords, for {@code "value_type": "string"}.
 *
 * @param numbers with no {@code missing} value of their own
 */
record NumberTextColumn(
        NumberColumn numbers,
        MappedField field,
        ValueFormat format,
        @Nullable String missing) implements Column {
    @Override
    public Object keyOf(JsonNode value) {
        return value.asText();
    }

    @Override
    public Cursor open(LeafReaderContext segment) {
        Cursor values = numbers.open(segment);
        return new Cursor() {
            private boolean present;

            @Override
            public int advance(int doc) throws IOException {
                int count = values.advance(doc);
                present = count > 0;
                return present || missing == null ? count : 1;
            }

            @Override
            public Object nextKey() throws IOException {
                return present ? text(values.nextKey()) : Objects.requireNonNull(missing);
            }
        };
    }

    @Override
    public void forEachKey(LeafReaderContext segment, Consumer<Object> action) throws IOException {
        numbers.forEachKey(segment, key -> action.accept(text(key)));
        if (missing != null) action.accept(missing);
    }

    private String text(Object key) {
        Number number = (Number) key;
        String formatted = format.exactText(number);
        if (formatted != null) return formatted;
        return field.docValues() == MappedField.DocValues.DOUBLE
                ? Double.toString(number.doubleValue())
                : number.toString();
    }
}
