package io.sluice.search.best;

import io.sluice.query.script.SearchScript;
import io.sluice.script.batch.BatchProgram;
import io.sluice.script.batch.Expression;
import io.sluice.search.match.Conditions;
import io.sluice.search.plan.Technique;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** A script's numbers for batches of documents that are not nested. One thread uses it. */
public final class ListedScript {
    private final BatchProgram program;
    private final BatchInputs inputs;
    private @Nullable LeafReaderContext segment;
    private BatchInputs.@Nullable Reader reader;

    private ListedScript(BatchProgram program, Conditions shard) throws IOException {
        this.program = program;
        this.inputs = new BatchInputs(program.inputs(), shard);
    }

    /** Null if it must run for one document at a time. It reads only columns, so one shard's conditions serve all. */
    public static @Nullable ListedScript of(SearchScript script, Conditions shard) throws IOException {
        Expression expression = shard.plan().allows(Technique.Query.SCORERS) ? script.inBatches() : null;
        BatchProgram program = expression == null ? null : BatchProgram.of(expression);
        return program == null ? null : new ListedScript(program, shard);
    }

    public void open(LeafReaderContext next) {
        segment = next;
        reader = null;
    }

    /** For ascending documents, later than the last. The script itself must be asked about those that get NaN. */
    public double[] numbers(int[] docs, float @Nullable [] scores, int size) throws IOException {
        if (reader == null) reader = inputs.open(Objects.requireNonNull(segment), size);
        program.reserve(size);
        reader.read(docs, size);
        program.begin(size);
        return scores == null ? program.finish(0, size) : program.finish(scores, size);
    }
}
