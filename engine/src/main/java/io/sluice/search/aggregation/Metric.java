package io.sluice.search.aggregation;

import io.sluice.binary.Encoder;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.column.MatchBatch;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** {@code stats}, and each of the aggregations that show one of its numbers. */
final class Metric implements Aggregation {
    private static final List<String> STATS = List.of("min", "max", "avg", "sum");

    private final String type;
    private final FieldSource source;

    Metric(String type, JsonOptions options) {
        this.type = type;
        this.source = new FieldSource(type, options, type.equals("value_count") ? "keyword" : "double");
    }

    @Override
    public String type(Output output) {
        return type;
    }

    @Override
    public boolean isAdditive() {
        return true;
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Shown();
    }

    @Override
    public Binding bind(Scope scope) {
        if (type.equals("value_count")) {
            Column column = source.column(scope);
            return segment -> {
                Column.Cursor values = column.open(segment);
                return (doc, tally) -> ((Stats) tally).count += values.advance(doc);
            };
        }
        NumberColumn column = source.numbers(scope);
        return segment -> {
            NumberColumn.Numbers values = column.open(segment);
            return new Reader() {
                @Override
                public void collect(int doc, Tally tally) throws IOException {
                    for (int left = values.advance(doc); left > 0; left--) ((Stats) tally).add(values.next());
                }

                @Override
                public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
                    int count = values.readAll(batch);
                    if (count < 0) return false;
                    ((Stats) tally).add(batch.numbers(), count);
                    return true;
                }
            };
        };
    }

    @Override
    public @Nullable ToDoubleFunction<Tally> metric(String path) {
        if (!type.equals("stats"))
            return path.isEmpty() || path.equals(".value") ? tally -> ((Stats) tally).value(type) : null;
        String name = path.startsWith(".") ? path.substring(1) : "";
        return STATS.contains(name) || name.equals("count") ? tally -> ((Stats) tally).value(name) : null;
    }

    private final class Shown extends Stats implements Tally {
        @Override
        public void writeTo(Encoder out, boolean whole) {
            write(out);
        }

        @Override
        public boolean add(Tally other, int sign) {
            return addAll((Stats) other, sign);
        }

        @Override
        public void render(Output output) throws IOException {
            switch (type) {
                case "value_count" -> output.json.writeNumberField("value", count);
                case "stats" -> {
                    output.json.writeNumberField("count", count);
                    ValueFormat format = source.format(output);
                    for (String name : STATS) render(name, name, format, output);
                }
                default -> render("value", type, source.format(output), output);
            }
        }

        private void render(String key, String name, ValueFormat format, Output output) throws IOException {
            if (count == 0 && !name.equals("sum")) output.json.writeNullField(key);
            else output.json.writeNumberField(key, value(name));
            if (count > 0 || type.equals("sum")) output.asString(key, format, value(name));
        }
    }
}
