package io.sluice.query.score;

import io.sluice.vector.Space;
import io.sluice.vector.format.SegmentVectors;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** The script {@code knn_score}: what a {@code knn} query would score a document, or zero if it has no vector. */
public final class VectorScore implements ScoreFunction {
    private final String field;
    private final Space space;
    private final float[] vector;

    public VectorScore(String field, Space space, float[] vector) {
        space.requireMeasurable(vector);
        this.field = field;
        this.space = space;
        this.vector = vector;
    }

    @Override
    public Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException {
        SegmentVectors vectors = SegmentVectors.of(segment, field);
        return (doc, _) -> {
            float[] own = vectors == null ? null : vectors.vectorOf(doc);
            if (own == null) return 0;
            float distance = space.distance(vector, own);
            // A field of another space may hold a zero vector, whose cosine with any counts as zero.
            return space.score(Float.isNaN(distance) ? 1 : distance);
        };
    }

    @Override
    public double most(IndexReader shard) {
        return Double.NaN;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof VectorScore that
                && field.equals(that.field)
                && space == that.space
                && Arrays.equals(vector, that.vector);
    }

    @Override
    public int hashCode() {
        return Objects.hash(field, Arrays.hashCode(vector));
    }

    @Override
    public String toString() {
        return "knn_score(" + field + ", " + space + ")";
    }

    @Override
    public List<String> namedFields() {
        return List.of(field);
    }
}
