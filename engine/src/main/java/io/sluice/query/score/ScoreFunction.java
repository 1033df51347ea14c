package io.sluice.query.score;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Descent;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.script.DocInput;
import io.sluice.query.script.SearchScript;
import io.sluice.query.script.SegmentScript;
import io.sluice.script.batch.Curves;
import io.sluice.script.batch.Expression;
import io.sluice.script.batch.Operation;
import java.io.IOException;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** A number for each document, which {@code function_score} folds into its score. Under a {@code min_score} Lucene also scores deleted documents and those of other levels, so a function that can fail knows its level, and gives those 0. */
public interface ScoreFunction {
    /** Documents must be asked for in order. */
    interface Values {
        double of(int doc, float queryScore) throws IOException;
    }

    /** A field's doc values. Documents must be asked for in order. */
    interface Numbers {
        /** Returns how many values the document has. */
        int moveTo(int doc) throws IOException;

        /** They are ascending. */
        long next() throws IOException;

        static Numbers inFile(LeafReader segment, String field) throws IOException {
            SortedNumericDocValues values = DocValues.getSortedNumeric(segment, field);
            return new Numbers() {
                @Override
                public int moveTo(int doc) throws IOException {
                    return values.advanceExact(doc) ? values.docValueCount() : 0;
                }

                @Override
                public long next() throws IOException {
                    return values.nextValue();
                }
            };
        }
    }

    Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException;

    /** Its values for batches of live documents that are not nested. Null if it has none. */
    default @Nullable Expression inBatches() {
        return null;
    }

    /** No document of the shard gets more. It is not a number if some document might get an error, or less than zero. */
    double most(IndexReader shard) throws IOException;

    /** Those that it reads. */
    List<String> namedFields();

    private static Expression hasAny(MappedField field) {
        return new DocInput.Count(field).expression().apply(Operation.SIGNUM);
    }

    private static double valid(double value) {
        return value >= 0 && Double.isFinite(value) ? value : Double.NaN;
    }

    record Constant(double value) implements ScoreFunction {
        @Override
        public List<String> namedFields() {
            return List.of();
        }

        @Override
        public double most(IndexReader shard) {
            return valid(value);
        }

        @Override
        public Values open(LeafReader segment, IOFunction<String, Numbers> fields) {
            return (_, _) -> value;
        }

        @Override
        public Expression inBatches() {
            return Expression.constant(value);
        }
    }

    /** Nothing bounds it, and it may fall as the query's score rises, so every match is scored. */
    record Scripted(SearchScript script, String level) implements ScoreFunction {
        @Override
        public List<String> namedFields() {
            return script.namedFields();
        }

        @Override
        public double most(IndexReader shard) {
            return Double.NaN;
        }

        @Override
        public Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException {
            SegmentScript values = script.open(segment, RequestWork.listener());
            IntPredicate asked = script.readsDocument() ? Descent.livingAt(segment, level) : _ -> true;
            return (doc, queryScore) -> {
                if (!asked.test(doc)) return 0;
                values.setScore(queryScore);
                double value = values.number(doc);
                if (value >= 0) return value;
                throw SluiceException.illegalArgument(
                        "[script_score] must not produce negative scores or NaN, but got " + value);
            };
        }

        @Override
        public @Nullable Expression inBatches() {
            Expression value = level.isEmpty() ? script.inBatches() : null;
            return value == null ? null : value.apply(Operation.NOT_NEGATIVE);
        }
    }

    enum Modifier {
        NONE,
        LOG,
        LOG1P,
        LOG2P,
        LN,
        LN1P,
        LN2P,
        SQUARE,
        SQRT,
        RECIPROCAL;

        public double apply(double value) {
            return switch (this) {
                case NONE -> value;
                case LOG -> Math.log10(value);
                case LOG1P -> Math.log10(value + 1);
                case LOG2P -> Math.log10(value + 2);
                case LN -> Math.log(value);
                case LN1P -> Math.log1p(value);
                case LN2P -> Math.log1p(value + 1);
                case SQUARE -> value * value;
                case SQRT -> Math.sqrt(value);
                case RECIPROCAL -> 1 / value;
            };
        }

        Expression apply(Expression value) {
            return switch (this) {
                case NONE -> value;
                case LOG -> value.apply(Operation.LOG10);
                case LOG1P -> value.plus(Expression.ONE).apply(Operation.LOG10);
                case LOG2P -> value.plus(Expression.constant(2)).apply(Operation.LOG10);
                case LN -> value.apply(Operation.LOG);
                case LN1P -> value.apply(Operation.LOG1P);
                case LN2P -> value.plus(Expression.ONE).apply(Operation.LOG1P);
                case SQUARE -> value.times(value);
                case SQRT -> value.apply(Operation.SQRT);
                case RECIPROCAL -> Expression.ONE.over(value);
            };
        }
    }

    /** A field's smallest value, scaled. {@code missing} is NaN if a document must have a value. */
    record FieldValue(MappedField field, float factor, Modifier modifier, double missing, String level)
            implements ScoreFunction {
        @Override
        public List<String> namedFields() {
            return List.of(field.name());
        }

        @Override
        public double most(IndexReader shard) throws IOException {
            double most = 0;
            for (LeafReaderContext segment : shard.leaves()) {
                LeafReader reader = segment.reader();
                PointValues points = reader.getPointValues(field.name());
                if (points == null && reader.getFieldInfos().fieldInfo(field.name()) != null) return Double.NaN;
                if (points == null || points.getDocCount() < reader.maxDoc()) most = Math.max(most, at(missing));
                if (points == null) continue;
                for (byte[] end : List.of(points.getMinPackedValue(), points.getMaxPackedValue()))
                    most = Math.max(most, at(field.decode(LongPoint.decodeDimension(end, 0))));
            }
            return most;
        }

        boolean rises() {
            return factor > 0 && modifier != Modifier.RECIPROCAL;
        }

        /** From zero up, every modifier only rises or only falls, so its values at the ends bound the rest. */
        private double at(double value) {
            return valid(modifier.apply(valid(value * factor)));
        }

        @Override
        public Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException {
            Numbers values = fields.apply(field.name());
            return (doc, _) -> {
                double value = values.moveTo(doc) > 0 ? field.decode(values.next()) : missing;
                double result = modifier.apply(value * factor);
                if (!(result >= 0) && !Descent.livingAt(segment, level).test(doc)) return 0;
                if (Double.isNaN(value))
                    throw SluiceException.illegalArgument(
                            "Missing value for " + field + " in [field_value_factor]; set [missing]");

                if (result < 0)
                    throw SluiceException.illegalArgument(
                            "[field_value_factor] must not produce negative scores, but got " + result + " for "
                                    + value);
                return result;
            };
        }

        @Override
        public @Nullable Expression inBatches() {
            if (!level.isEmpty()) return null;
            Expression value = new DocInput.First(field).expression();
            if (!Double.isNaN(missing)) value = hasAny(field).select(value, Expression.constant(missing));
            return modifier.apply(value.times(Expression.constant(factor))).apply(Operation.NOT_NEGATIVE);
        }
    }

    enum Curve {
        GAUSS,
        EXP,
        LINEAR,
        /** That of a {@code distance_feature}, whose pivot is the scale. It has no decay to choose. */
        PIVOT;

        /** Its value for a document that has none in the field. */
        double withoutValue() {
            return this == PIVOT ? 0 : 1;
        }

        /** Its value so many scales away, where one scale gives the decay. */
        DoubleUnaryOperator fallingTo(double decay) {
            double logDecay = Math.log(decay);
            return switch (this) {
                case GAUSS -> scales -> Math.exp(logDecay * scales * scales);
                case EXP -> scales -> Math.exp(logDecay * scales);
                case LINEAR -> scales -> Math.max(0, 1 - (1 - decay) * scales);
                case PIVOT -> scales -> 1 / (1 + scales);
            };
        }

        /** For the distance of the field's first value. A document with several is left unknown. */
        Expression inBatches(MappedField field, Expression distance, double offset, double scale, double decay) {
            Expression scales = Curves.scales(distance, Expression.constant(offset), Expression.constant(scale));
            Expression fallen = switch (this) {
                case GAUSS -> Curves.gauss(Expression.constant(decay), scales);
                case EXP -> Curves.exponential(Expression.constant(decay), scales);
                case LINEAR -> Curves.linear(Expression.constant(decay), scales);
                case PIVOT -> Expression.ONE.over(Expression.ONE.plus(scales));
            };
            Expression hasNone = new DocInput.Count(field).expression().not().apply(Operation.NOT_NEGATIVE);
            return hasNone.select(Expression.constant(withoutValue()), fallen);
        }
    }

    /** Falls from 1 within {@code offset} of the origin to {@code decay} at {@code scale} beyond. The nearest value counts. */
    record Decay(MappedField field, Curve curve, double origin, double offset, double scale, double decay)
            implements ScoreFunction {
        @Override
        public List<String> namedFields() {
            return List.of(field.name());
        }

        @Override
        public double most(IndexReader shard) {
            return Double.isFinite(origin + offset + scale) ? 1 : Double.NaN;
        }

        @Override
        public Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException {
            Numbers values = fields.apply(field.name());
            DoubleUnaryOperator fall = curve.fallingTo(decay);
            return (doc, _) -> {
                int count = values.moveTo(doc);
                if (count == 0) return curve.withoutValue();
                double nearest = Double.POSITIVE_INFINITY;
                for (int i = count; i > 0; i--)
                    nearest = Math.min(nearest, Math.abs(field.decode(values.next()) - origin));
                return fall.applyAsDouble(Math.max(0, nearest - offset) / scale);
            };
        }

        @Override
        public Expression inBatches() {
            Expression distance = new DocInput.First(field)
                    .expression()
                    .minus(Expression.constant(origin))
                    .apply(Operation.ABS);
            return curve.inBatches(field, distance, offset, scale, decay);
        }
    }
}
