package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A bucket for each of several ranges, which include their {@code from} and not their {@code to}. */
final class Ranges implements Aggregation {
    /** With more ranges, a pass over the values for each is slower than placing each value. */
    private static final int MAX_PASSES = 64;

    private record Range(
            @Nullable String key,
            @Nullable JsonNode from,
            @Nullable JsonNode to) {
        static Range parse(JsonNode definition, boolean dates) {
            JsonOptions options = Options.of("ranges", definition);
            Range range = new Range(options.text("key"), end(options, "from", dates), end(options, "to", dates));
            options.finish();
            return range;
        }

        /** A {@code date_range} reads a number in the field's format, so it may be seconds. A {@code range} takes milliseconds. */
        private static @Nullable JsonNode end(JsonOptions options, String name, boolean dates) {
            JsonNode end = Options.scalar(options, name);
            return dates && end != null && end.isNumber() ? new TextNode(String.valueOf(end.longValue())) : end;
        }
    }

    /** A range's ends as numbers, and its position in the request. */
    private record Span(int position, double from, double to) {}

    private final String type;
    private final FieldSource source;
    private final Aggregations children;
    private final List<Range> ranges;
    private final boolean keyed;

    Ranges(String type, JsonOptions options, Aggregations children) {
        this.type = type;
        this.source = new FieldSource(type, options, type.equals("range") ? "double" : "date");
        this.children = children;
        this.ranges = options.list("ranges").stream()
                .map(range -> Range.parse(range, type.equals("date_range")))
                .toList();
        this.keyed = options.flag("keyed", false);
        if (ranges.isEmpty())
            throw SluiceException.illegalArgument("No [ranges] specified for the [" + type + "] aggregation");
    }

    @Override
    public String type(Output output) {
        return type;
    }

    private Span[] spans(ToDoubleFunction<JsonNode> parser) {
        Span[] spans = new Span[ranges.size()];
        for (int i = 0; i < spans.length; i++) {
            Range range = ranges.get(i);
            spans[i] = new Span(
                    i,
                    range.from() == null ? Double.NEGATIVE_INFINITY : parser.applyAsDouble(range.from()),
                    range.to() == null ? Double.POSITIVE_INFINITY : parser.applyAsDouble(range.to()));
        }
        Arrays.sort(spans, Comparator.comparingDouble(Span::from).thenComparingDouble(Span::to));
        return spans;
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        NumberColumn column = source.numbers(scope).forRanges();
        Span[] spans = spans(column::parseBound);
        double[] edges = edges(spans);
        boolean anyBlurred = anyBlurs(edges, column);
        Aggregations.Bound bound = children.bind(scope);
        return segment -> {
            NumberColumn.Numbers values = column.open(segment);
            Aggregations.Filler filler = bound.open(segment);
            return new Reader() {
                @Override
                public void collect(int doc, Tally tally) throws IOException {
                    // Values and spans both rise, so a span that one value has reached is settled for the later ones.
                    int next = 0;
                    for (int left = values.advance(doc); left > 0; left--) {
                        double value = values.next();
                        if (anyBlurred) for (double edge : edges) column.requireClearSide(value, edge);
                        for (; next < spans.length && spans[next].from() <= value; next++) {
                            if (value < spans[next].to())
                                filler.collect(doc, ((FixedBuckets) tally).bucket(spans[next].position()));
                        }
                    }
                }

                @Override
                public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
                    if (!children.isEmpty() || spans.length > MAX_PASSES || anyBlurred) return false;
                    int count = values.readAll(batch);
                    if (count < 0) return false;
                    int[] below = DoubleLanes.countBelow(batch.numbers(), count, edges);
                    for (Span span : spans) {
                        int inside = countBelow(span.to(), edges, below, count)
                                - countBelow(span.from(), edges, below, count);
                        if (inside > 0 && span.from() < span.to())
                            ((FixedBuckets) tally).bucket(span.position()).count += inside;
                    }
                    return true;
                }
            };
        };
    }

    /** The finite ends, each once. One range mostly begins where the last ended. */
    private static double[] edges(Span[] spans) {
        double[] edges = new double[2 * spans.length];
        int count = 0;
        for (Span span : spans) {
            if (Double.isFinite(span.from()) && (count == 0 || edges[count - 1] != span.from()))
                edges[count++] = span.from();
            if (Double.isFinite(span.to())) edges[count++] = span.to();
        }
        return Arrays.copyOf(edges, count);
    }

    private static boolean anyBlurs(double[] edges, NumberColumn column) {
        for (double edge : edges) {
            if (column.blurs(edge)) return true;
        }
        return false;
    }

    /** Fields hold only finite values. */
    private static int countBelow(double end, double[] edges, int[] below, int all) {
        for (int i = 0; i < edges.length; i++) {
            if (edges[i] == end) return below[i];
        }
        return end > 0 ? all : 0;
    }

    @Override
    public boolean isAdditive() {
        return children.isAdditive();
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new FixedBuckets(ranges.size(), children, workspace) {
            @Override
            public void render(Output output) throws IOException {
                ValueFormat format = source.format(output);
                output.startBuckets(keyed);
                for (Span span : spans(bound -> format.parse(bound, output.nowMillis))) {
                    String key = Objects.requireNonNullElseGet(
                            ranges.get(span.position()).key(),
                            () -> label(span.from(), format) + "-" + label(span.to(), format));
                    output.startBucket(keyed ? key : null);
                    if (!keyed) output.json.writeStringField("key", key);
                    renderEnd("from", span.from(), format, output);
                    renderEnd("to", span.to(), format, output);
                    bucket(span.position()).render(output);
                    output.json.writeEndObject();
                }
                output.endBuckets(keyed);
            }
        };
    }

    private static String label(double end, ValueFormat format) {
        return Double.isInfinite(end)
                ? "*"
                : Objects.requireNonNullElseGet(format.text(end), () -> Double.toString(end));
    }

    private static void renderEnd(String name, double end, ValueFormat format, Output output) throws IOException {
        if (Double.isInfinite(end)) return;
        output.json.writeNumberField(name, end);
        output.asString(name, format, end);
    }
}
