package io.sluice.script.runtime;

import java.util.AbstractMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A script's {@code doc}: the doc values of the current document, by field. */
public abstract class Doc extends AbstractMap<String, FieldValues> {
    /** So many of the names that a script spells out get a number from the compiler, and are looked up only once. */
    public static final int NUMBERED = 32;

    private final @Nullable FieldValues[] numbered = new FieldValues[NUMBERED];
    private int doc;
    private @Nullable Object lastName;
    private @Nullable FieldValues lastValues;

    /** Scripts ask whether a field has a value, and then for the value. This is short enough to be inlined in both places. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public final FieldValues get(@Nullable Object name) {
        FieldValues values = lastValues;
        return name == lastName && values != null ? values : remember(name);
    }

    public final FieldValues get(String name, int number) {
        FieldValues values = numbered[number];
        if (values == null) numbered[number] = values = open(name);
        values.moveTo(doc);
        return values;
    }

    private FieldValues remember(@Nullable Object name) {
        FieldValues values = open(name);
        values.moveTo(doc);
        lastName = name;
        lastValues = values;
        return values;
    }

    /** Throws if the field is unmapped, or has no doc values. */
    protected abstract FieldValues open(@Nullable Object name);

    public final int doc() {
        return doc;
    }

    public final void moveTo(int next) {
        doc = next;
        lastValues = null;
    }

    /** Whether the field is mapped. The document may still have no value in it. */
    @Override
    public abstract boolean containsKey(@Nullable Object name);

    @Override
    public final Set<Entry<String, FieldValues>> entrySet() {
        throw new UnsupportedOperationException("the fields of [doc] cannot be listed");
    }
}
