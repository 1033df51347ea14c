package io.sluice.query.script;

import io.sluice.mapping.field.MappedVector;
import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.Halt;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.SharedList;
import io.sluice.script.runtime.VectorField;
import io.sluice.vector.Space;
import io.sluice.vector.format.SegmentVectors;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/** The current document's vector. */
final class DocVector extends FieldValues implements VectorField {
    private static final int NUMBERS_IN_A_STEP = 4;

    private final MappedVector field;
    private final Run run;
    private final @Nullable SegmentVectors vectors;
    private int doc = -1;
    private float @Nullable [] own;

    private @Nullable List<?> lastList;
    private float[] lastNumbers = {};

    DocVector(MappedVector field, LeafReader segment, Run run) {
        this.field = field;
        this.run = run;
        run.allocate((long) Float.BYTES * field.dimension());
        try {
            this.vectors = SegmentVectors.of(segment, field.name());
        } catch (IOException | RuntimeException e) {
            throw new Halt(e);
        }
    }

    @Override
    protected void moveTo(int next) {
        if (next == doc || vectors == null) return;
        try {
            own = vectors.vectorOf(next);
        } catch (IOException | RuntimeException e) {
            throw new Halt(e);
        }
        doc = next;
        count = own == null ? 0 : 1;
    }

    @Override
    public Object first() {
        if (own == null) throw none();
        run.allocate((long) Float.BYTES * own.length);
        return own.clone();
    }

    @Override
    public Object get(int index) {
        if (index != 0) throw new IndexOutOfBoundsException(index);
        return first();
    }

    @Override
    public float measure(Closeness closeness, List<?> other) {
        if (own == null) throw none();
        run.step(own.length / NUMBERS_IN_A_STEP);
        float[] numbers = numbersOf(other);
        return switch (closeness) {
            case SQUARED_L2 -> Space.L2.distance(numbers, own);
            case L1 -> Space.L1.distance(numbers, own);
            case LINF -> Space.LINF.distance(numbers, own);
            case INNER_PRODUCT -> 0 - Space.INNERPRODUCT.distance(numbers, own);
            case COSINE -> cosine(numbers, own);
        };
    }

    /** A field of another space may hold a zero vector, which counts as unrelated to any. */
    private static float cosine(float[] query, float[] stored) {
        float distance = Space.COSINESIMIL.distance(query, stored);
        if (!Float.isNaN(distance)) return 1 - distance;
        Space.COSINESIMIL.requireMeasurable(query);
        return 0;
    }

    /** A parameter cannot change, so it is read once. */
    @SuppressWarnings("ReferenceEquality")
    private float[] numbersOf(List<?> list) {
        if (list == lastList) return lastNumbers;
        if (list.size() != field.dimension())
            throw new IllegalArgumentException(
                    field + " has " + field.dimension() + " dimensions, and the query's vector " + list.size());
        run.step(list.size());
        float[] numbers = new float[list.size()];
        for (int i = 0; i < numbers.length; i++) numbers[i] = Casts.toFloat(list.get(i));
        Space.L2.requireMeasurable(numbers);
        lastList = list instanceof SharedList ? list : null;
        lastNumbers = numbers;
        return numbers;
    }
}
