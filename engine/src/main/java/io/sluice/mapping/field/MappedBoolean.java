package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import io.sluice.error.SluiceException;
import io.sluice.index.document.BooleanTerms;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/** True or false: a term, so that it scores as in OpenSearch, and 1 or 0 in doc values. It has no points. */
final class MappedBoolean extends MappedField {
    private final boolean hasDocValues;

    MappedBoolean(FieldSpec spec) {
        super(spec);
        hasDocValues = spec.options().flag("doc_values", true);
    }

    @Override
    public DocValues docValues() {
        return hasDocValues ? DocValues.LONG : DocValues.NONE;
    }

    @Override
    public @Nullable String indexedText(JsonNode value) {
        String text = super.indexedText(value);
        return text != null && text.isEmpty() ? "false" : text;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        boolean value = !text.isEmpty() && parse(text);
        if (indexed) out.add(new StringField(name(), BooleanTerms.of(value), Field.Store.NO));
        if (hasDocValues) out.add(new SortedNumericDocValuesField(name(), value ? 1 : 0));
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return matching(!parse(value), parse(value));
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        List<Boolean> wanted = values.stream().map(MappedBoolean::parse).toList();
        return matching(wanted.contains(false), wanted.contains(true));
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        int least = bounds.from() == null ? 0 : (parse(bounds.from()) ? 1 : 0) + (bounds.includeFrom() ? 0 : 1);
        int most = bounds.to() == null ? 1 : (parse(bounds.to()) ? 1 : 0) - (bounds.includeTo() ? 0 : 1);
        return matching(least <= 0 && most >= 0, least <= 1 && most >= 1);
    }

    @Override
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        if (pattern != null || timeZone != null)
            throw SluiceException.illegalArgument(this + " does not support custom formats or time zones");
        return new ValueFormat() {
            @Override
            public JsonNode sortValue(long docValue) {
                return LongNode.valueOf(docValue);
            }

            @Override
            public long docValue(JsonNode value, LongSupplier nowMillis) {
                if (value.isNumber()) return value.longValue();
                // Some clients send a hit's sort values back as text.
                if (value.asText().matches("-?\\d{1,19}"))
                    return Values.read(MappedBoolean.this, () -> Long.parseLong(value.asText()));
                return Values.read(MappedBoolean.this, () -> MappedBoolean.parse(value.asText())) ? 1 : 0;
            }

            @Override
            public double parse(JsonNode value, LongSupplier nowMillis) {
                return (double) docValue(value, nowMillis);
            }

            @Override
            public String text(double value) {
                return String.valueOf(value != 0);
            }
        };
    }

    private Query matching(boolean falses, boolean trues) {
        requireSearchable();
        if (falses == trues) return trues ? existsQuery() : MatchNoDocsQuery.INSTANCE;
        return indexed
                ? new TermQuery(new Term(name(), BooleanTerms.of(trues)))
                : SortedNumericDocValuesField.newSlowExactQuery(name(), trues ? 1 : 0);
    }

    private static boolean parse(String text) {
        if (text.equals("true") || text.equals("false")) return text.equals("true");
        throw new IllegalArgumentException("only [true] or [false] are allowed");
    }
}
