package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.date.DateFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.lucene.document.BinaryPoint;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PointRangeQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Spans of numbers, dates or addresses. A span is a point in two dimensions, its first and last value, and each relation is a box there.
 *
 * <p>Most documents have one span. So the ends of a document's first are two ordinary numeric fields, which searches check in
 * columns, and only its further ones are such points. Addresses are too long for that.
 */
public final class MappedRange extends MappedField {
    /** Of a document's span to the query's. */
    public enum Relation {
        INTERSECTS,
        WITHIN,
        CONTAINS
    }

    /** The two ends, which are included, as sortable bytes. */
    private record Span(byte[] first, byte[] last) {}

    /** Reads one end. It has only points. */
    private final MappedField scalar;

    private final boolean hasColumns;
    private final byte[] lowest;
    private final byte[] highest;

    MappedRange(FieldSpec spec) {
        super(spec);
        JsonOptions options = spec.options();
        String kind = spec.type().substring(0, spec.type().indexOf('_'));
        ObjectNode ofScalar = Json.object().put("doc_values", false).put("ignore_malformed", false);
        boolean coerces = options.flag("coerce", spec.rules().coerce());
        if (kind.equals("date")) ofScalar.put("format", options.text("format", DateFormat.DEFAULT));
        else ofScalar.put("coerce", coerces);
        scalar = new FieldSpec(
                        name(),
                        kind,
                        new JsonOptions(ofScalar, "field [" + name() + "]", SluiceException::mapping),
                        spec.rules(),
                        List.of())
                .create();
        options.flag("doc_values", true);
        if (!indexed || !subfields().isEmpty() || !copyTo().isEmpty() || options.get("null_value") != null)
            throw options.error("does not support [index], [fields], [copy_to] or [null_value]");
        boolean addresses = scalar instanceof MappedAddress;
        hasColumns = !addresses && !spec.copiedUp();
        lowest = new byte[addresses ? InetAddressPoint.BYTES : Long.BYTES];
        highest = lowest.clone();
        Arrays.fill(highest, (byte) -1);
        if (kind.equals("integer")) {
            NumericUtils.longToSortableBytes(Integer.MIN_VALUE, lowest, 0);
            NumericUtils.longToSortableBytes(Integer.MAX_VALUE, highest, 0);
        }
    }

    /** No mapping can have a name that ends in a dot. The first values are in the field itself. */
    private String lastField() {
        return name() + ".last.";
    }

    private String pointField() {
        return hasColumns ? name() + ".more." : name();
    }

    @Override
    public DocValues docValues() {
        return DocValues.NONE;
    }

    @Override
    public boolean takesObjects() {
        return true;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        Span span = token == JsonToken.START_OBJECT
                ? parse(Json.parse(text.getBytes(StandardCharsets.UTF_8)))
                : network(text);
        if (hasColumns && !hasOne(out)) {
            out.add(new LongField(name(), numberOf(span.first), Field.Store.NO));
            out.add(new LongField(lastField(), numberOf(span.last), Field.Store.NO));
        } else {
            out.add(new BinaryPoint(pointField(), span.first, span.last));
        }
    }

    private boolean hasOne(List<IndexableField> document) {
        for (IndexableField earlier : document.reversed()) {
            if (earlier.name().equals(FIELD_NAMES) && name().equals(earlier.stringValue())) return true;
        }
        return false;
    }

    private Span network(String text) {
        if (!(scalar instanceof MappedAddress) || !text.contains("/"))
            throw new IllegalArgumentException("a range must be an object");
        return Objects.requireNonNull(spanOf(scalar.termQuery(text, () -> 0)));
    }

    private Span parse(JsonNode ends) {
        byte[] first = lowest;
        byte[] last = highest;
        for (Map.Entry<String, JsonNode> end : ends.properties()) {
            String key = end.getKey();
            if (!List.of("gt", "gte", "lt", "lte").contains(key)
                    || end.getValue().isContainerNode())
                throw new IllegalArgumentException(
                        "a range may have only a value for each of [gt], [gte], [lt] and [lte], but has [" + key + "]");
            List<IndexableField> made = new ArrayList<>(2);
            scalar.index(end.getValue().asToken(), end.getValue().asText(), made);
            if (made.isEmpty()) continue;
            byte[] value = BytesRef.deepCopyOf(made.getFirst().binaryValue()).bytes;
            // As in a query, a day that ends a range is in it to its last instant, and one that it begins after is not
            // in it at all.
            if (scalar instanceof MappedDate dates && (key.equals("lte") || key.equals("gt")))
                NumericUtils.longToSortableBytes(
                        dates.lastInstantOf(end.getValue().asText()), value, 0);
            byte[] one = new byte[value.length];
            one[value.length - 1] = 1;
            if (key.equals("gt")) NumericUtils.add(value.length, 0, value, one, value);
            if (key.equals("lt")) NumericUtils.subtract(value.length, 0, value, one, value);
            if (key.startsWith("g")) first = value;
            else last = value;
        }
        if (Arrays.compareUnsigned(first, last) > 0) throw new IllegalArgumentException("the range is empty");
        return new Span(first, last);
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return related(scalar.termQuery(value, nowMillis), Relation.INTERSECTS);
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return anyTermQuery(values, nowMillis);
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        return rangeQuery(bounds, Relation.INTERSECTS, nowMillis);
    }

    public Query rangeQuery(Bounds bounds, Relation relation, LongSupplier nowMillis) {
        return related(scalar.rangeQuery(bounds, nowMillis), relation);
    }

    /** The values that a query of the {@link #scalar} finds. Null if there can be none. */
    private @Nullable Span spanOf(Query ofValues) {
        if (!(ofValues instanceof PointRangeQuery range)) return null;
        byte[] first = Collections.max(List.of(lowest, range.getLowerPoint()), Arrays::compareUnsigned);
        byte[] last = Collections.min(List.of(highest, range.getUpperPoint()), Arrays::compareUnsigned);
        return Arrays.compareUnsigned(first, last) <= 0 ? new Span(first, last) : null;
    }

    private Query related(Query ofValues, Relation relation) {
        Span asked = spanOf(ofValues);
        if (asked == null) return MatchNoDocsQuery.INSTANCE;
        return switch (relation) {
            case INTERSECTS -> box(new Span(lowest, asked.last), new Span(asked.first, highest));
            case WITHIN -> box(asked, asked);
            case CONTAINS -> box(new Span(lowest, asked.first), new Span(asked.last, highest));
        };
    }

    private Query box(Span firsts, Span lasts) {
        Query points = BinaryPoint.newRangeQuery(
                pointField(), new byte[][] {firsts.first, lasts.first}, new byte[][] {firsts.last, lasts.last});
        if (!hasColumns) return points;
        Query inColumns = new BooleanQuery.Builder()
                .add(within(name(), firsts), BooleanClause.Occur.FILTER)
                .add(within(lastField(), lasts), BooleanClause.Occur.FILTER)
                .build();
        return new ConstantScoreQuery(new BooleanQuery.Builder()
                .add(inColumns, BooleanClause.Occur.SHOULD)
                .add(points, BooleanClause.Occur.SHOULD)
                .build());
    }

    private static Query within(String field, Span span) {
        long least = numberOf(span.first);
        long most = numberOf(span.last);
        return new IndexOrDocValuesQuery(
                LongPoint.newRangeQuery(field, least, most),
                SortedNumericDocValuesField.newSlowRangeQuery(field, least, most));
    }

    private static long numberOf(byte[] sortable) {
        return NumericUtils.sortableBytesToLong(sortable, 0);
    }
}
