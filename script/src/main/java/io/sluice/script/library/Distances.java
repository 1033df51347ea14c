package io.sluice.script.library;

import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.VectorField;
import io.sluice.script.runtime.VectorField.Closeness;
import java.util.List;

/** The functions that compare a list of numbers with a document's vector. */
public final class Distances {
    private Distances() {}

    @Static(Library.class)
    public static float l2Squared(List<?> query, Object field) {
        return vector(field).measure(Closeness.SQUARED_L2, query);
    }

    @Static(Library.class)
    public static float l1Norm(List<?> query, Object field) {
        return vector(field).measure(Closeness.L1, query);
    }

    @Static(Library.class)
    public static float lInfNorm(List<?> query, Object field) {
        return vector(field).measure(Closeness.LINF, query);
    }

    @Static(Library.class)
    public static float innerProduct(List<?> query, Object field) {
        return vector(field).measure(Closeness.INNER_PRODUCT, query);
    }

    @Static(Library.class)
    public static float cosineSimilarity(List<?> query, Object field) {
        return vector(field).measure(Closeness.COSINE, query);
    }

    /** As in OpenSearch, it believes what it is told of the query's length. */
    @Static(Library.class)
    public static float cosineSimilarity(List<?> query, Object field, double squaredLength, Run run) {
        float cosine = cosineSimilarity(query, field);
        run.step(query.size());
        double squares = 0;
        for (Object number : query) squares += Math.pow(Casts.toDouble(number), 2);
        return squaredLength == 0 ? 0 : (float) (cosine * Math.sqrt(squares / squaredLength));
    }

    private static VectorField vector(Object field) {
        if (field instanceof VectorField vector) return vector;
        throw new IllegalArgumentException("the second argument must be doc[FIELD], for a field of type [knn_vector]");
    }
}
