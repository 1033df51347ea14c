package io.sluice.script.runtime;

import java.util.AbstractList;
import java.util.RandomAccess;

/** The values of one field in the current document, in order. */
public abstract class FieldValues extends AbstractList<Object> implements RandomAccess {
    /** How many there are. A script reads it without a call. */
    protected int count;

    @Override
    public final int size() {
        return count;
    }

    protected abstract void moveTo(int doc);

    /** Throws if there is none. */
    public abstract Object first();

    protected static IllegalStateException none() {
        return new IllegalStateException("A document doesn't have a value for a field! "
                + "Use doc[<field>].size()==0 to check if a document is missing a field!");
    }
}
