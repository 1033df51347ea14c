package io.sluice.search.best;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.script.DocInput;
import io.sluice.script.batch.BatchProgram;
import io.sluice.search.match.Conditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Scores the features of a ranking model that are only functions of a document's own values. A segment has a handful of the hits, so
 * opening each feature there would cost more than scoring it. Here each value is read once, and each feature is computed once for the
 * hits of all shards. One thread uses it.
 */
public final class ValueFeatures {
    /** One value of every hit, and the register that a batch of them is read into. */
    private record Column(BatchProgram.Register register, double[] values) {}

    /** By feature. Null for one that it does not take. */
    private final List<@Nullable BatchProgram> programs = new ArrayList<>();

    private final Map<Object, Column> columns = new LinkedHashMap<>();
    private final LongConsumer listener;
    private final int hits;
    private int read;

    /** @param listener is told of further bytes, or of none, and throws to stop the work */
    public ValueFeatures(List<Query> features, int hits, LongConsumer listener) {
        this.hits = hits;
        this.listener = listener;
        for (Query feature : features) {
            BatchProgram program = feature instanceof FunctionScoreQuery functions
                            && functions.isOfValuesAlone()
                            && functions.keepsEveryMatch()
                    ? functions.newProgram()
                    : null;
            programs.add(program);
            if (program == null) continue;
            for (BatchProgram.Register input : program.inputs()) columns.computeIfAbsent(input.name(), this::newColumn);
        }
    }

    private Column newColumn(Object input) {
        listener.accept(2L * Double.BYTES * hits);
        BatchProgram alone = Objects.requireNonNull(BatchProgram.of(((DocInput) input).expression()));
        alone.reserve(Math.min(hits, ProbeScorers.DOCS_AT_ONCE));
        return new Column(alone.inputs().getFirst(), new double[hits]);
    }

    /** Appends the values of a shard's ascending documents. */
    public void read(Conditions shard, int[] docs) throws IOException {
        var inputs =
                new BatchInputs(columns.values().stream().map(Column::register).toList(), shard);
        ProbeScorers.inBatches(shard, docs, segment -> {
            BatchInputs.Reader reader = inputs.open(segment, docs.length);
            return (batch, size, _) -> {
                reader.read(batch, size);
                for (Column column : columns.values())
                    System.arraycopy(column.register.lanes(), 0, column.values, read, size);
                read += size;
            };
        });
    }

    /**
     * Once all hits are read, and once for a feature. Null if it does not take the feature. A hit gets NaN if it must be scored in the
     * usual way, which is also how the search fails if it must.
     */
    public float @Nullable [] scoresOf(int feature) {
        BatchProgram program = programs.set(feature, null);
        if (program == null) return null;
        float[] scores = new float[hits];
        for (int from = 0; from < hits; from += ProbeScorers.DOCS_AT_ONCE) {
            listener.accept(0);
            int size = Math.min(ProbeScorers.DOCS_AT_ONCE, hits - from);
            program.reserve(size);
            for (BatchProgram.Register input : program.inputs())
                System.arraycopy(
                        Objects.requireNonNull(columns.get(input.name())).values, from, input.lanes(), 0, size);
            program.begin(size);
            double[] results = program.finish(1, size);
            for (int i = 0; i < size; i++)
                scores[from + i] = results[i] <= Float.MAX_VALUE ? (float) results[i] : Float.NaN;
        }
        return scores;
    }
}
