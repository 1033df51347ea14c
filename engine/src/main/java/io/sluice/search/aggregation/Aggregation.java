package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.column.MatchBatch;
import java.io.IOException;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** One parsed aggregation. It is immutable and knows no mapping, so it serves every index and every search. */
interface Aggregation {
    Tally newTally(Workspace workspace);

    /** Resolves fields and queries for one shard. What the mapping does not allow is a 400. */
    Binding bind(Scope scope) throws IOException;

    /** The prefix of its name under {@code typed_keys}. */
    String type(Output output);

    /** What buckets can be ordered by, given the rest of an order's path after this aggregation's name. Null if nothing. */
    default @Nullable ToDoubleFunction<Tally> metric(String path) {
        return null;
    }

    /** Whether documents can be counted in separate tallies, which {@link Tally#add(Tally, int)} then adds or subtracts. */
    default boolean isAdditive() {
        return false;
    }

    /** An aggregation on one shard. If it is additive, threads may open segments at once. */
    @FunctionalInterface
    interface Binding {
        Reader open(LeafReaderContext segment) throws IOException;
    }

    /** An aggregation on one segment. Documents come in order, each once for every parent bucket that holds it. */
    @FunctionalInterface
    interface Reader {
        void collect(int doc, Tally tally) throws IOException;

        /** Takes a whole batch if it has a quicker way. If it returns false, it has taken nothing. */
        default boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
            return false;
        }
    }

    /** What one aggregation has counted within one parent bucket. One thread uses it at a time. */
    interface Tally {
        /** With {@code whole}, no other node adds to it, so only what will be shown is needed. */
        void writeTo(Encoder out, boolean whole);

        /** Adds what another node wrote. */
        void add(Decoder in);

        /**
         * With a sign of 1, adds a tally of an equal aggregation that is additive. With -1, takes out one whose documents it has.
         * That may fail and return false, which leaves it useless.
         */
        default boolean add(Tally other, int sign) {
            throw new UnsupportedOperationException("not additive");
        }

        /** For an additive one. It may leave out buckets that are far from being shown. */
        default void save(SavedBuckets.Out out) {
            throw new UnsupportedOperationException("not additive");
        }

        /** Fills an empty one with what an equal one saved. */
        default void restore(SavedBuckets.In in) {
            throw new UnsupportedOperationException("not additive");
        }

        /** False if it was restored, and has changed so much since that a bucket which was left out may be shown. Ask before writing it. */
        default boolean isSure(boolean whole) {
            return true;
        }

        /** Writes its fields into the open object. */
        void render(Output output) throws IOException;
    }
}
