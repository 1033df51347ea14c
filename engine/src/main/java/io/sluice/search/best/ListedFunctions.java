package io.sluice.search.best;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Rescoring;
import io.sluice.script.batch.BatchProgram;
import io.sluice.search.match.Conditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies the functions of a {@code function_score} to batches of a shard's documents. Those that a batch leaves unknown are scored
 * one at a time, which is also how the search fails if it must. One thread uses it.
 */
final class ListedFunctions {
    private final FunctionScoreQuery query;
    private final Conditions shard;
    private final @Nullable BatchProgram program;
    private final @Nullable BatchInputs inputs;
    private @Nullable Rescoring oneByOne;
    private double[] atZero = {};

    ListedFunctions(FunctionScoreQuery query, Conditions shard) throws IOException {

        this.query = query;
        this.shard = shard;
        this.program = query.newProgram();
        this.inputs = program == null ? null : new BatchInputs(program.inputs(), shard);
    }

    /** Whether {@link Cursor#keepReaching} can tell anything. */
    boolean boundsEach() {
        return program != null && program.isMonotone();
    }

    boolean needsScores() {
        return program == null || program.needsScore();
    }

    Cursor open(LeafReaderContext segment) {
        return new Cursor(segment);
    }

    /** Each batch has later documents than the last. */
    final class Cursor {
        private final LeafReaderContext segment;
        private BatchInputs.@Nullable Reader reader;
        private Rescoring.@Nullable Cursor single;
        private final List<ListedNumbers> fieldsOfSingle = new ArrayList<>(0);

        private Cursor(LeafReaderContext segment) {
            this.segment = segment;
        }

        /** Computes all that does not need their scores. */
        void begin(int[] docs, int size) throws IOException {
            if (program == null || inputs == null) return;
            if (reader == null) reader = inputs.open(segment, size);
            program.reserve(size);
            reader.read(docs, size);
            program.begin(size);
        }

        /** Goes on with those that may get the least score, or fail, if their query gives each at most so much. Returns how many places it lists. */
        int keepReaching(float least, float[] mostOfQuery, int size, int[] places) {
            BatchProgram begun = Objects.requireNonNull(program);
            atZero = ArrayUtil.grow(atZero, size);
            System.arraycopy(begun.finish(0, size), 0, atZero, 0, size);
            double[] atMost = begun.finish(mostOfQuery, size);
            for (int i = 0; i < size; i++) atZero[i] = Math.max(atZero[i], atMost[i]);
            int count = 0;
            for (int i = 0; i < size; i++) {
                places[count] = i;
                count += atZero[i] < least ? 0 : 1;
            }
            begun.keep(places, count);
            return count;
        }

        /** Replaces the query's scores of the documents that it has begun and kept. One below {@code leastOfQuery} becomes absent. */
        void finish(int[] docs, float[] scores, int size, float leastOfQuery) throws IOException {
            double[] results = program == null ? null : program.finish(scores, size);
            boolean loaded = false;
            for (int i = 0; i < size; i++) {
                if (scores[i] < leastOfQuery) {
                    scores[i] = Formula.ABSENT;
                } else if (results != null && results[i] <= Float.MAX_VALUE) {
                    scores[i] = (float) results[i];
                } else {
                    if (!loaded) loadSingle(docs, size);
                    loaded = true;
                    scores[i] = Objects.requireNonNull(single).score(docs[i], scores[i]);
                }
            }
        }

        private void loadSingle(int[] docs, int size) throws IOException {
            if (oneByOne == null) oneByOne = query.functions(shard.searcher());
            if (single == null)
                single = oneByOne.open(segment, field -> {
                    fieldsOfSingle.add(new ListedNumbers(segment.reader(), field, shard.columns()));
                    return fieldsOfSingle.getLast();
                });
            for (ListedNumbers field : fieldsOfSingle) field.load(docs, size);
        }
    }
}
