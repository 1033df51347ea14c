package io.sluice.index.document;

import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.KnnFloatVectorField;

/** A vector that knows where its source spells it, so that {@link Spellings} can leave those numbers out. */
public final class SourceVector extends KnnFloatVectorField {
    /** The place of its opening bracket among the source's bytes. */
    final int start;

    public SourceVector(String name, float[] vector, FieldType type, int start) {
        super(name, vector, type);
        this.start = start;
    }
}
