package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/** Numbers, dates or booleans. */
final class NumberColumn implements Column {
    private static final int DOCS_PER_ASKING = 256;

    private final MappedField field;
    private final boolean mapped;
    private final boolean whole;
    private final ValueFormat format;
    private final Scope scope;
    private final @Nullable Number missing;
    private final SegmentColumns.@Nullable FacetNumbers inMemory;

    /** If there is one, it gives the values, and the field only says what they are. */
    private final @Nullable ScriptedValues script;

    NumberColumn(
            MappedField field,
            boolean mapped,
            ValueFormat format,
            @Nullable JsonNode missing,
            @Nullable ScriptedValues script,
            Scope scope) {
        this.script = script;
        this.field = field;
        this.mapped = mapped;
        this.whole = field.docValues() != MappedField.DocValues.DOUBLE;
        this.format = format;
        this.scope = scope;
        this.inMemory = mapped && script == null ? scope.columns().facetNumbers(scope.indexName(), field) : null;
        this.missing = missing == null ? null : (Number) keyOf(missing);
    }

    /** This column with its {@code missing} value rounded like the bounds that it will be compared with. */
    NumberColumn forRanges() {
        if (missing == null || whole) return this;
        return new NumberColumn(
                field, mapped, format, DoubleNode.valueOf(field.roundBound(missing.doubleValue())), script, scope);
    }

    /** As a range query takes it, so that a bucket counts what the filter for it finds. */
    double parseBound(JsonNode value) {
        return round(parse(value));
    }

    /** What the field would hold for a number. */
    double round(double number) {
        return field.roundBound(number);
    }

    /** Whether several of the field's values become this same double. */
    boolean blurs(double number) {
        return whole && Math.abs(number) >= 0x1p53 && Double.isFinite(number);
    }

    /** Rounding keeps order, so only a value that rounds to a bucket's very edge could be on the wrong side of it. */
    void requireClearSide(double value, double edge) {
        if (value == edge && blurs(edge))
            throw SluiceException.illegalArgument("a value of " + field + " is too near the bucket edge " + edge
                    + " to be placed: edges are doubles, which skip whole numbers beyond 2^53."
                    + " Use [filters] with [range] queries, which are exact.");
    }

    double parse(JsonNode value) {
        return format.parse(value, scope.nowMillis());
    }

    @Override
    public Object keyOf(JsonNode written) {
        JsonNode value = format.asInDocuments(written);
        double number = parse(value);
        if (whole && number == 0) return 0L;
        // A double cannot hold every long.
        return whole && Math.abs(number) >= 0x1p53
                ? field.exact(format.docValue(value, scope.nowMillis()))
                : Scalars.key(number);
    }

    boolean isScripted() {
        return script != null;
    }

    @Override
    public Numbers open(LeafReaderContext segment) {
        return new Numbers(segment);
    }

    @Override
    public void forEachKey(LeafReaderContext segment, Consumer<Object> action) throws IOException {
        Column.forEachKeyOf(
                open(segment), script == null ? null : segment.reader().getLiveDocs(), segment, action);
    }

    /** One segment's values. It opens the file only if they are not in memory. */
    final class Numbers implements Cursor {
        private final LeafReaderContext segment;
        private @Nullable SortedNumericDocValues file;
        private @Nullable NumericDocValues single;
        private @Nullable PackedNumbers packed;
        private @Nullable ToIntFunction<MatchBatch> batches;
        private ScriptedValues.@Nullable Codes computed;
        private int readSingly;
        private long code;
        private @Nullable Number substitute;

        private Numbers(LeafReaderContext segment) {
            this.segment = segment;
        }

        private SortedNumericDocValues values() throws IOException {
            if (file != null) return file;
            file = mapped ? DocValues.getSortedNumeric(segment.reader(), field.name()) : DocValues.emptySortedNumeric();
            // Lucene unwraps it only before it is used.
            single = DocValues.unwrapSingleton(file);
            return file;
        }

        /** Puts the batch's values into {@link MatchBatch#numbers} in any order, and returns how many there are. -1 if a document may have several. */
        int readAll(MatchBatch batch) throws IOException {
            if (script != null) return -1;
            int count = mapped ? batch.numbersRead(field.name()) : 0;
            if (count < 0) {
                if (batches == null && inMemory != null) batches = inMemory.in(segment.reader(), batch.size());
                count = batches != null ? batches.applyAsInt(batch) : readFromFile(batch);
                if (count < 0) return -1;
                batch.onNumbersRead(field.name(), count);
            }
            if (missing == null) return count;
            if (!mapped) batch.forgetNumbers();
            Arrays.fill(batch.numbers(), count, batch.size(), missing.doubleValue());
            return batch.size();
        }

        private int readFromFile(MatchBatch batch) throws IOException {
            values();
            if (single == null) return -1;
            int[] docs = batch.docs();
            double[] numbers = batch.numbers();
            int count = 0;
            for (int i = 0; i < batch.size(); i++) {
                if (single.advanceExact(docs[i])) numbers[count++] = field.decode(single.longValue());
            }
            return count;
        }

        @Override
        public int advance(int doc) throws IOException {
            if (packed == null && mapped && readSingly++ % DOCS_PER_ASKING == 0)
                packed = scope.columns().numbers(segment.reader(), field.name(), Math.min(readSingly, DOCS_PER_ASKING));
            int count;
            if (script != null) {
                if (computed == null) computed = script.new Codes(segment, whole);
                count = computed.advance(doc);
            } else if (packed != null) {
                code = packed.codeOf(doc);
                count = code == PackedNumbers.NO_CODE ? 0 : 1;
            } else {
                count = values().advanceExact(doc) ? values().docValueCount() : 0;
            }
            substitute = count > 0 ? null : missing;
            return substitute != null ? 1 : count;
        }

        private long nextValue() throws IOException {
            if (computed != null) return computed.nextValue();
            return packed != null ? packed.docValue(code) : values().nextValue();
        }

        double next() throws IOException {
            return substitute != null ? substitute.doubleValue() : field.decode(nextValue());
        }

        @Override
        public Object nextKey() throws IOException {
            if (substitute != null) return substitute;
            return whole ? field.exact(nextValue()) : Scalars.key(next());
        }
    }
}
