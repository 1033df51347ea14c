package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.Decoder;
import io.sluice.common.Encoder;
import io.sluice.common.JsonOptions;
import io.sluice.common.SluiceException;
import io.sluice.mapping.ValueFormat;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.internal.hppc.LongObjectHashMap;

/** Buckets of one width. A bucket's <em>step</em> is the number of widths from the offset to its key. */
final class Histogram implements Aggregation {
    private record Bounds(double min, double max) {
        static Bounds parse(JsonOptions parent, String name, Bounds absent) {
            JsonNode definition = parent.get(name);
            if (definition == null) return absent;
            JsonOptions options = Options.of(name, definition);
            Bounds bounds = new Bounds(options.number("min", absent.min), options.number("max", absent.max));
            options.finish();
            if (bounds.max < bounds.min && Double.isFinite(bounds.max - bounds.min)) {
                throw SluiceException.illegalArgument("[" + name + "] has a max below its min");
            }
            return bounds;
        }
    }

    private final FieldSource source;
    private final Aggregations children;
    private final double interval;
    private final double offset;
    private final int minCount;
    private final boolean keyed;
    private final BucketOrder order;
    private final Bounds extended;
    private final Bounds hard;

    Histogram(JsonOptions options, Aggregations children) {
        this.source = new FieldSource("histogram", options, "double");
        this.children = children;
        this.interval = options.number("interval", 0);
        this.offset = options.number("offset", 0);
        this.minCount = options.integer("min_doc_count", 0, 0, Integer.MAX_VALUE);
        this.keyed = options.flag("keyed", false);
        this.order = BucketOrder.parse(options.get("order"), children, BucketOrder.BY_KEY);
        this.extended = Bounds.parse(
                options, "extended_bounds", new Bounds(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY));
        this.hard =
                Bounds.parse(options, "hard_bounds", new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
        if (interval <= 0) throw SluiceException.illegalArgument("[interval] must be >0 for histogram aggregation");
        if (extended.min() < hard.min() || extended.max() > hard.max()) {
            throw SluiceException.illegalArgument("Extended bounds have to be inside hard bounds");
        }
    }

    @Override
    public String type(Output output) {
        return "histogram";
    }

    private double stepOf(double value) {
        // Adding zero turns -0.0 into 0.0.
        return Math.floor((value - offset) / interval) + 0.0;
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        NumberColumn column = source.numbers(scope);
        Aggregations.Bound bound = children.bind(scope);
        return segment -> {
            NumberColumn.Numbers values = column.open(segment);
            Aggregations.Filler filler = bound.open(segment);
            return (doc, tally) -> {
                double previous = Double.NaN;
                for (int left = values.advance(doc); left > 0; left--) {
                    double step = stepOf(values.next());
                    if (step != previous && step * interval >= hard.min() && step * interval <= hard.max()) {
                        filler.collect(doc, ((Steps) tally).bucket(step));
                    }
                    previous = step;
                }
            };
        };
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Steps(workspace);
    }

    private final class Steps implements Tally {
        private final Workspace workspace;
        private final LongObjectHashMap<Bucket> byStepBits = new LongObjectHashMap<>();

        Steps(Workspace workspace) {
            this.workspace = workspace;
        }

        private double[] steps() {
            return Arrays.stream(byStepBits.keys().toArray())
                    .mapToDouble(Double::longBitsToDouble)
                    .toArray();
        }

        Bucket bucket(double step) {
            Bucket bucket = byStepBits.get(Double.doubleToLongBits(step));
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

        private void fillGaps() {
            double first = stepOf(extended.min());
            double last = stepOf(extended.max());
            for (double step : steps()) {
                first = Math.min(first, step);
                last = Math.max(last, step);
            }
            if (!Double.isFinite(first) || !Double.isFinite(last)) return;
            if (last - first >= Workspace.MAX_BUCKETS) {
                throw Workspace.tooManyBuckets("Must be less than or equal to: [" + Workspace.MAX_BUCKETS
                        + "] but the histogram spans [" + (long) (last - first + 1) + "].");
            }
            for (int i = 0; i <= last - first; i++) bucket(first + i);
        }

        @Override
        public void render(Output output) throws IOException {
            if (minCount == 0) fillGaps();
            Map<Object, Bucket> byKey = new HashMap<>();
            for (double step : steps()) byKey.put(step * interval + offset, bucket(step));
            ValueFormat format = source.format(output);
            output.startBuckets(keyed);
            for (Map.Entry<Object, Bucket> entry : order.top(byKey, Integer.MAX_VALUE, minCount)) {
                double key = (Double) entry.getKey();
                output.startBucket(keyed ? Objects.requireNonNullElse(format.text(key), Double.toString(key)) : null);
                output.asString("key", format, key);
                output.json.writeNumberField("key", key);
                entry.getValue().render(output);
                output.json.writeEndObject();
            }
            output.endBuckets(keyed);
        }
    }
}
