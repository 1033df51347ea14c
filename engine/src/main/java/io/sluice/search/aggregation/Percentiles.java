package io.sluice.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.tdunning.math.stats.Centroid;
import com.tdunning.math.stats.MergingDigest;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Estimates from a t-digest. A bucket with few values only lists them, since a digest takes tens of kilobytes. */
final class Percentiles implements Aggregation {
    private static final double[] USUAL = {1, 5, 25, 50, 75, 95, 99};
    private static final int MAX_PERCENTS = 1_000;
    private static final int MAX_COMPRESSION = 10_000;
    private static final int MAX_LISTED = 512;
    private static final int BYTES_PER_COMPRESSION = 320;

    private final FieldSource source;
    private final double[] percents;
    private final boolean keyed;
    private final double compression;

    Percentiles(JsonOptions options) {
        source = new FieldSource("percentiles", options, "double");
        percents = options.get("percents") == null ? USUAL : percents(options);
        keyed = options.flag("keyed", true);
        JsonOptions digest = Options.of("tdigest", Objects.requireNonNullElse(options.get("tdigest"), Json.object()));
        compression = digest.number("compression", 100);
        if (compression < 0 || compression > MAX_COMPRESSION)
            throw digest.invalid("compression", "must be from 0 to " + MAX_COMPRESSION);
        digest.finish();
    }

    private static double[] percents(JsonOptions options) {
        double[] given = options.list("percents").stream()
                .mapToDouble(percent -> percent.asDouble(Double.NaN))
                .distinct()
                .sorted()
                .toArray();
        if (given.length == 0 || given.length > MAX_PERCENTS || !(given[0] >= 0 && given[given.length - 1] <= 100))
            throw options.invalid("percents", "must be 1 to " + MAX_PERCENTS + " numbers from 0 to 100");
        return given;
    }

    @Override
    public String type(Output output) {
        return "tdigest_percentiles";
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Spread(workspace);
    }

    @Override
    public Binding bind(Scope scope) {
        NumberColumn column = source.numbers(scope);
        return segment -> {
            NumberColumn.Numbers values = column.open(segment);
            return (doc, tally) -> {
                for (int left = values.advance(doc); left > 0; left--) ((Spread) tally).take(values.next(), 1);
            };
        };
    }

    @Override
    public @Nullable ToDoubleFunction<Tally> metric(String path) {
        for (double percent : percents) {
            String shown = "." + percent;
            if (shown.equals(path) || shown.equals(path + ".0")) return tally -> ((Spread) tally).at(percent);
        }
        return null;
    }

    private final class Spread implements Tally {
        private final Workspace workspace;
        private double[] listed = {};
        private int size;
        private @Nullable MergingDigest digest;

        Spread(Workspace workspace) {
            this.workspace = workspace;
        }

        void take(double value, int times) {
            if (!Double.isFinite(value))
                throw SluiceException.illegalArgument("[percentiles] has no place for a script's " + value);
            if (digest == null && times == 1 && size < MAX_LISTED) {
                if (size == listed.length) {
                    listed = ArrayUtil.grow(listed);
                    workspace.charge((long) Double.BYTES * (listed.length - size));
                }
                listed[size++] = value;
                return;
            }
            if (digest == null) {
                workspace.charge((long) (BYTES_PER_COMPRESSION * (compression + 30)));
                digest = new MergingDigest(compression);
                while (size > 0) digest.add(listed[--size]);
            }
            digest.add(value, times);
        }

        /** Not a number if it has no values. */
        double at(double percent) {
            if (digest != null) return digest.quantile(percent / 100);
            Arrays.sort(listed, 0, size);
            return size == 0 ? Double.NaN : listed[Math.min(size - 1, (int) (percent / 100 * size))];
        }

        @Override
        public void writeTo(Encoder out, boolean whole) {
            Collection<Centroid> centroids = digest == null ? List.of() : digest.centroids();
            out.number(size + centroids.size());
            for (int i = 0; i < size; i++) Scalars.writeDouble(listed[i], out.number(1));
            for (Centroid centroid : centroids) Scalars.writeDouble(centroid.mean(), out.number(centroid.count()));
        }

        @Override
        public void add(Decoder in) {
            for (int left = in.count(); left > 0; left--) {
                int times = in.count();
                take(Scalars.readDouble(in), times);
            }
        }

        @Override
        public void render(Output output) throws IOException {
            JsonGenerator json = output.json;
            ValueFormat format = source.format(output);
            if (keyed) json.writeObjectFieldStart("values");
            else json.writeArrayFieldStart("values");
            for (double percent : percents) {
                String name = keyed ? String.valueOf(percent) : "value";
                if (!keyed) {
                    json.writeStartObject();
                    json.writeNumberField("key", percent);
                }
                double value = at(percent);
                if (Double.isNaN(value)) {
                    json.writeNullField(name);
                } else {
                    json.writeNumberField(name, value);
                    output.asString(name, format, value);
                }
                if (!keyed) json.writeEndObject();
            }
            if (keyed) json.writeEndObject();
            else json.writeEndArray();
        }
    }
}
