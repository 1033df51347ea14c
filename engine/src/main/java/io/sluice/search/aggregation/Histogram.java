package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A bucket for each step of a {@link Grid}, over numbers or dates. */
final class Histogram implements Aggregation {
    /** A date's bounds can be read only with its field's format. */
    private record Bounds(
            String name, @Nullable JsonNode min, @Nullable JsonNode max) {
        static Bounds parse(JsonOptions parent, String name) {
            JsonOptions options = Options.of(name, Objects.requireNonNullElse(parent.get(name), Json.object()));
            Bounds bounds = new Bounds(name, Options.scalar(options, "min"), Options.scalar(options, "max"));
            options.finish();
            return bounds;
        }

        /** An absent minimum is the given value, and an absent maximum its negative. */
        Span read(ToDoubleFunction<JsonNode> parser, double absent) {
            Span span = new Span(
                    min == null ? absent : parser.applyAsDouble(min),
                    max == null ? -absent : parser.applyAsDouble(max));
            if ((min != null && !Double.isFinite(span.min)) || (max != null && !Double.isFinite(span.max)))
                throw SluiceException.illegalArgument("[" + name + "] must be finite");
            if (min != null && max != null && span.max < span.min)
                throw SluiceException.illegalArgument("[" + name + "] has a max below its min");
            return span;
        }
    }

    private record Span(double min, double max) {}

    private final String type;
    private final FieldSource source;
    private final Aggregations children;
    private final Grid grid;
    private final int minCount;
    private final boolean keyed;
    private final BucketOrder order;
    private final Bounds extended;
    private final Bounds hard;

    Histogram(String type, Grid grid, JsonOptions options, Aggregations children) {
        this.type = type;
        this.grid = grid;
        this.source = new FieldSource(type, options, grid instanceof DateGrid ? "date" : "double");
        this.children = children;

        this.minCount = options.integer("min_doc_count", 0, 0, Integer.MAX_VALUE);
        this.keyed = options.flag("keyed", false);
        this.order = BucketOrder.parse(options.get("order"), children, BucketOrder.BY_KEY);
        this.extended = Bounds.parse(options, "extended_bounds");
        this.hard = Bounds.parse(options, "hard_bounds");
    }

    @Override
    public String type(Output output) {
        return type;
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        NumberColumn column = source.numbers(scope);
        Span wanted = extended.read(column::parse, Double.POSITIVE_INFINITY);
        Span allowed = hard.read(column::parse, Double.NEGATIVE_INFINITY);
        if (wanted.min() < allowed.min() || wanted.max() > allowed.max())
            throw SluiceException.illegalArgument("Extended bounds have to be inside hard bounds");
        DoublePredicate within = grid.within(allowed.min(), allowed.max());
        DoubleUnaryOperator rounding = column::round;
        DoubleUnaryOperator stepOf = value -> {
            if (!Double.isFinite(value))
                throw SluiceException.illegalArgument("[" + type + "] has no bucket for a script's " + value);
            double step = grid.stepOf(value, rounding);
            if (column.blurs(value)) column.requireClearSide(value, grid.keyOf(step));
            return step;
        };
        Aggregations.Bound bound = children.bind(scope);
        return segment -> {
            NumberColumn.Numbers values = column.open(segment);
            Aggregations.Filler filler = bound.open(segment);
            return new Reader() {
                @Override
                public void collect(int doc, Tally tally) throws IOException {
                    double previous = Double.NaN;
                    for (int left = values.advance(doc); left > 0; left--) {
                        double step = stepOf.applyAsDouble(values.next());
                        if (step != previous && within.test(step)) filler.collect(doc, ((Steps) tally).bucket(step));
                        previous = step;
                    }
                }

                @Override
                public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
                    int count = children.isEmpty() ? values.readAll(batch) : -1;
                    double[] numbers = batch.numbers();
                    for (int i = 0; i < count; i++) {
                        double step = stepOf.applyAsDouble(numbers[i]);
                        if (within.test(step)) ((Steps) tally).bucket(step).count++;
                    }
                    return count >= 0;
                }
            };
        };
    }

    @Override
    public boolean isAdditive() {
        return children.isAdditive();
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Steps(workspace);
    }

    private final class Steps implements Tally {
        private final Workspace workspace;
        private final LongObjectHashMap<TallyBucket> byStepBits = new LongObjectHashMap<>();

        Steps(Workspace workspace) {
            this.workspace = workspace;
        }

        private double[] steps() {
            return Arrays.stream(byStepBits.keys().toArray())
                    .mapToDouble(Double::longBitsToDouble)
                    .toArray();
        }

        TallyBucket bucket(double step) {
            TallyBucket bucket = byStepBits.get(Double.doubleToLongBits(step));
            if (bucket == null) {
                bucket = children.newBucket(workspace);
                byStepBits.put(Double.doubleToLongBits(step), bucket);
            }
            return bucket;
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            out.number(byStepBits.size());
            for (double step : steps()) {
                Scalars.writeDouble(step, out);
                bucket(step).writeTo(out, whole);
            }
        }

        @Override
        public void add(Decoder in) {
            for (int left = in.count(); left > 0; left--)
                bucket(Scalars.readDouble(in)).add(in);
        }

        @Override
        public boolean add(Tally other, int sign) {
            for (var theirs : ((Steps) other).byStepBits) {
                TallyBucket bucket = bucket(Double.longBitsToDouble(theirs.key));
                if (!bucket.add(theirs.value, sign)) return false;
                if (bucket.count == 0) byStepBits.remove(theirs.key);
            }
            return true;
        }

        @Override
        public void save(SavedBuckets.Out out) {
            out.bytes().number(byStepBits.size());
            for (var step : byStepBits) {
                out.bytes().fixedLong(step.key);
                step.value.save(out);
            }
        }

        @Override
        public void restore(SavedBuckets.In in) {
            for (int left = in.bytes().count(); left > 0; left--)
                bucket(Scalars.readDouble(in.bytes())).restore(in);
        }

        @Override
        public boolean isSure(boolean whole) {
            for (var step : byStepBits) {
                if (!step.value.isSure(whole)) return false;
            }
            return true;
        }

        private void fillGaps(Span wanted) {
            double first = grid.stepOfBound(wanted.min());
            double last = grid.stepOfBound(wanted.max());
            for (double step : steps()) {
                first = Math.min(first, step);
                last = Math.max(last, step);
            }
            if (!Double.isFinite(first) || !Double.isFinite(last)) return;
            for (double step = first; step <= last; step = grid.after(step)) {
                bucket(step);
                if (byStepBits.size() > Workspace.MAX_BUCKETS) {
                    throw Workspace.tooManyBuckets("Must be less than or equal to: [" + Workspace.MAX_BUCKETS
                            + "] but the histogram spans more.");
                }
            }
        }

        @Override
        public void render(Output output) throws IOException {
            ValueFormat format = source.format(output);
            if (minCount == 0)
                fillGaps(extended.read(bound -> format.parse(bound, output.nowMillis), Double.POSITIVE_INFINITY));
            Map<Object, TallyBucket> byKey = new HashMap<>();
            for (double step : steps()) byKey.put(grid.keyOf(step), bucket(step));

            output.startBuckets(keyed);
            for (Map.Entry<Object, TallyBucket> entry : order.top(byKey, Integer.MAX_VALUE, minCount)) {
                double key = (Double) entry.getKey();
                output.startBucket(keyed ? Objects.requireNonNullElse(format.text(key), Double.toString(key)) : null);
                output.asString("key", format, key);
                if (grid instanceof DateGrid) output.json.writeNumberField("key", (long) key);
                else output.json.writeNumberField("key", key);
                entry.getValue().render(output);
                output.json.writeEndObject();
            }
            output.endBuckets(keyed);
        }
    }
}
