package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import io.sluice.mapping.date.DateFormat;
import io.sluice.mapping.date.DateMath;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** An instant, kept as epoch milliseconds. */
public final class MappedDate extends MappedNumber {
    private final boolean corrected;
    private final DateFormat format;
    private final DateFormat printFormat;

    MappedDate(FieldSpec spec) {
        super(spec);
        corrected = spec.rules().corrected();
        format = DateFormat.of(spec.options().text("format", DateFormat.DEFAULT), corrected);
        String print = spec.options().text("print_format");
        printFormat = print == null ? format : DateFormat.of(print, corrected);
    }

    @Override
    DocValues kind() {
        return DocValues.LONG;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        add(format.parse(text, ZoneOffset.UTC, false), out);
    }

    /** A date without a time matches the whole day. */
    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return rangeQuery(new Bounds(value, true, value, true, null, null), nowMillis);
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return anyTermQuery(values, nowMillis);
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        DateMath dates = dates(bounds.format(), bounds.timeZone());
        String from = bounds.from();
        String to = bounds.to();
        return between(
                from == null ? Long.MIN_VALUE : dates.evaluate(from, !bounds.includeFrom(), nowMillis),
                from == null || bounds.includeFrom(),
                to == null ? Long.MAX_VALUE : dates.evaluate(to, bounds.includeTo(), nowMillis),
                to == null || bounds.includeTo());
    }

    /** For a document's date without a time, or without milliseconds, the end of that span. */
    long lastInstantOf(String text) {
        return format.parse(text, ZoneOffset.UTC, true);
    }

    /** A query's instant, read as a document's is. A number that the format cannot read is in epoch milliseconds. */
    public long instantOf(JsonNode value, LongSupplier nowMillis) {
        if (!value.isNumber()) return format(null, null).docValue(value, nowMillis);
        return format.tryParse(value.decimalValue().stripTrailingZeros().toPlainString(), ZoneOffset.UTC, false)
                .orElse(value.longValue());
    }

    @Override
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        DateMath dates = Values.read(this, () -> dates(pattern, timeZone));
        DateFormat printer = pattern == null ? printFormat : dates.format();
        return new ValueFormat() {
            @Override
            public JsonNode sortValue(long docValue) {
                return LongNode.valueOf(docValue);
            }

            @Override
            public long docValue(JsonNode value, LongSupplier nowMillis) {
                if (value.isNumber()) return value.longValue();
                return Values.read(MappedDate.this, () -> dates.evaluate(value.asText(), false, nowMillis));
            }

            @Override
            public double parse(JsonNode value, LongSupplier nowMillis) {
                return (double) docValue(value, nowMillis);
            }

            @Override
            public JsonNode asInDocuments(JsonNode value) {
                if (!value.isNumber()) return value;
                return Values.read(MappedDate.this, () -> {
                    String text = value.decimalValue().stripTrailingZeros().toPlainString();
                    // A request's own format is often meant only for the answer.
                    DateFormat reader =
                            dates.format().tryParse(text, dates.zone(), false).isPresent() ? dates.format() : format;
                    return LongNode.valueOf(reader.parse(text, dates.zone(), false));
                });
            }

            @Override
            public String text(double value) {
                return Values.read(MappedDate.this, () -> printer.print((long) value, dates.zone()));
            }
        };
    }

    private DateMath dates(@Nullable String pattern, @Nullable String timeZone) {
        try {
            return new DateMath(
                    pattern == null ? format : DateFormat.of(pattern, corrected),
                    timeZone == null ? ZoneOffset.UTC : ZoneId.of(timeZone));
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("unknown time zone [" + timeZone + "]", e);
        }
    }
}
