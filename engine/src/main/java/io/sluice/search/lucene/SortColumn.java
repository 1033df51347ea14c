package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedAddress;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.request.SortKey;
import io.sluice.search.syntax.Scalars;
import io.sluice.search.syntax.StandIns;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/**
 * One sort key in one index. Lucene's values depend on the mapping, so hits carry the values that clients see, which
 * compare across indices.
 *
 * @param shown turns Lucene's value into a hit's
 * @param parsed turns a {@code search_after} value into Lucene's
 * @param nearest for a numeric field, Lucene's value that is next to any number, on either side
 */
record SortColumn(
        SortField field,
        Function<Object, Object> shown,
        Function<JsonNode, Object> parsed,
        @Nullable Function<Number, Object> nearest) {
    /** No mapping can name this, so no document has it. */
    private static final String ABSENT_FIELD = "";

    SortColumn(SortField field, Function<Object, Object> shown, Function<JsonNode, Object> parsed) {
        this(field, shown, parsed, null);
    }

    static SortColumn of(SortKey key, Schema schema, LongSupplier nowMillis, Function<JsonNode, Query> compiler) {
        return switch (key.field()) {
            case SortKey.SCORE ->
                new SortColumn(
                        new SortField(null, SortField.Type.SCORE, !key.descending()),
                        score -> Scalars.finiteScore((Float) score),
                        value -> (float) number(value));
            case SortKey.DOC, SortKey.SHARD_DOC ->
                new SortColumn(
                        new SortField(null, SortField.Type.DOC, key.descending()),
                        doc -> ((Integer) doc).longValue(),
                        value -> (int) number(value));
            case SortKey.DISTANCE -> DistanceSort.column(key, schema);
            case SortKey.SCRIPT -> ScriptSort.column(key, schema, nowMillis);
            default -> ofField(key, schema, nowMillis, compiler);
        };
    }

    /** Lucene takes it that a comparator of one's own needs no scores. */
    static SortField custom(String name, FieldComparatorSource source, boolean descending, boolean needsScores) {
        return new SortField(name, source, descending) {
            @Override
            public boolean needsScores() {
                return needsScores;
            }
        };
    }

    private static SortColumn ofField(
            SortKey key, Schema schema, LongSupplier nowMillis, Function<JsonNode, Query> compiler) {
        schema.refuseOtherMetadata(key.field(), "[sort]");
        MappedField mapped = schema.field(key.field());
        MappedField field = mapped != null ? mapped : standIn(key);
        if (field instanceof MappedAddress)
            throw SluiceException.illegalArgument("sorting by " + field + " is not supported");
        String name = mapped != null ? mapped.name() : ABSENT_FIELD;
        NestedValues.Choice nested =
                key.nested() == null || mapped == null ? null : NestedValues.Choice.of(key.nested(), schema, compiler);
        return field.requireDocValues() == MappedField.DocValues.KEYWORD
                ? TextSorts.byKeyword(key, name, nested)
                : new NumberSort(key, field, nowMillis).column(name, nested);
    }

    private static MappedField standIn(SortKey key) {
        if (key.unmappedType() != null) return StandIns.of(key.unmappedType());
        throw new SluiceException(
                400, "query_shard_exception", "No mapping found for [" + key.field() + "] in order to sort on");
    }

    static double number(JsonNode value) {
        try {
            return value.isNumber() ? value.doubleValue() : Double.parseDouble(value.asText());
        } catch (NumberFormatException e) {
            throw SluiceException.illegalArgument("Failed to parse the sort value " + value + " as a number");
        }
    }

    @Nullable
    Object show(@Nullable Object value) {
        return value == null ? null : shown.apply(value);
    }

    @Nullable
    Object parse(JsonNode value) {
        if (!value.isNull()) return parsed.apply(value);
        if (TextSorts.isText(this)) return null;
        throw SluiceException.illegalArgument("[search_after] has null for a sort key that is a number");
    }
}
