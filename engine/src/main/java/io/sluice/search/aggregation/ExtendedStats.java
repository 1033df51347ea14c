package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** {@code extended_stats}: those of {@code stats}, and how widely the values are spread. */
final class ExtendedStats implements Aggregation {
    private static final List<String> PLAIN = List.of("min", "max", "avg", "sum");
    private static final List<String> SPREADS = List.of(
            "sum_of_squares",
            "variance",
            "variance_population",
            "variance_sampling",
            "std_deviation",
            "std_deviation_population",
            "std_deviation_sampling");
    private static final List<String> BOUNDS =
            List.of("upper", "lower", "upper_population", "lower_population", "upper_sampling", "lower_sampling");

    private final FieldSource source;
    private final double sigma;

    ExtendedStats(String type, JsonOptions options) {
        source = new FieldSource(type, options, "double");
        sigma = options.number("sigma", 2);
        if (sigma < 0) throw options.invalid("sigma", "must be greater than or equal to 0");
    }

    @Override
    public String type(Output output) {
        return "extended_stats";
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Moments();
    }

    @Override
    public Binding bind(Scope scope) {
        NumberColumn column = source.numbers(scope);
        return segment -> {
            NumberColumn.Numbers values = column.open(segment);
            return (doc, tally) -> {
                for (int left = values.advance(doc); left > 0; left--) ((Moments) tally).add(values.next());
            };
        };
    }

    /** An order names a bound as {@code std_upper}. */
    @Override
    public @Nullable ToDoubleFunction<Tally> metric(String path) {
        String name = path.startsWith(".") ? path.substring(1) : "";
        if (name.equals("count") || PLAIN.contains(name) || SPREADS.contains(name))
            return tally -> ((Moments) tally).value(name);
        String bound = name.startsWith("std_") ? name.substring("std_".length()) : "";
        return BOUNDS.contains(bound) ? tally -> ((Moments) tally).value(bound) : null;
    }

    private final class Moments implements Tally {
        private final Stats stats = new Stats();
        private final Sum squares = new Sum();

        /**
         * The sum of the squared distances from the mean, by Chan's formula. From the sum of squares it would be the difference of two
         * huge numbers, which is noise for values such as dates.
         */
        private double scatter;

        void add(double value) {
            addScatter(1, value, 0);
            stats.add(value);
            squares.add(value * value);
        }

        /** Call it before the values are counted. */
        private void addScatter(long values, double mean, double ownScatter) {
            if (values == 0) return;
            long count = stats.count;
            double apart = count == 0 ? 0 : mean - stats.meanWithinEnds();
            scatter += ownScatter + apart * apart * (double) count * (double) values / (double) (count + values);
        }

        double value(String name) {
            long count = stats.count;
            double variance = scatter / (double) (name.endsWith("_sampling") ? Math.max(0, count - 1) : count);
            return switch (name.replaceFirst("_(population|sampling)$", "")) {
                case "sum_of_squares" -> squares.value();
                case "variance" -> variance;
                case "std_deviation" -> Math.sqrt(variance);
                case "upper" -> value("avg") + sigma * Math.sqrt(variance);
                case "lower" -> value("avg") - sigma * Math.sqrt(variance);
                default -> stats.value(name);
            };
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            stats.write(out);
            Scalars.writeDouble(squares.value(), out);
            Scalars.writeDouble(scatter, out);
        }

        @Override
        public void add(Decoder in) {
            Stats other = new Stats();
            other.add(in);
            squares.add(Scalars.readDouble(in));
            addScatter(other.count, other.meanWithinEnds(), Scalars.readDouble(in));
            stats.addAll(other, 1);
        }

        @Override
        public void render(Output output) throws IOException {
            long count = stats.count;
            ValueFormat format = source.format(output);
            output.json.writeNumberField("count", count);
            for (List<String> names : List.of(PLAIN, SPREADS)) {
                for (String name : names) {
                    renderNumber(name, output);
                    if (count > 0) output.asString(name, format, value(name));
                }
            }
            output.json.writeObjectFieldStart("std_deviation_bounds");
            for (String name : BOUNDS) renderNumber(name, output);
            output.json.writeEndObject();
            if (count == 0 || format.text(0) == null) return;
            output.json.writeObjectFieldStart("std_deviation_bounds_as_string");
            for (String name : BOUNDS) output.json.writeStringField(name, format.text(value(name)));
            output.json.writeEndObject();
        }

        private void renderNumber(String name, Output output) throws IOException {
            if (stats.count == 0 && !name.equals("sum")) output.json.writeNullField(name);
            else output.json.writeNumberField(name, value(name));
        }
    }
}
