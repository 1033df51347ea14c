package io.sluice.script.runtime;

import java.util.List;

/** The {@link FieldValues} of a {@code knn_vector}. */
public interface VectorField {
    enum Closeness {
        SQUARED_L2,
        L1,
        LINF,
        INNER_PRODUCT,
        COSINE
    }

    /** Throws if the document has no vector, or the other does not fit it. */
    float measure(Closeness closeness, List<?> other);
}
