package io.sluice.script.runtime;

import java.util.AbstractMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A script's {@code doc}: the doc values of the current document, by field. */
public abstract class Doc extends AbstractMap<String, FieldValues> {
    private @Nullable Object lastName;
    private @Nullable FieldValues lastValues;

    /** Scripts ask whether a field has a value, and then for the value. This is short enough to be inlined in both places. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public final FieldValues get(@Nullable Object name) {
        FieldValues values = lastValues;
        return name == lastName && values != null ? values : remember(name);
    }

    private FieldValues remember(@Nullable Object name) {
        FieldValues values = read(name);
        lastName = name;
        lastValues = values;
        return values;
    }

    /** Throws if the field is unmapped, or has no doc values. */
    protected abstract FieldValues read(@Nullable Object name);

    /** Call it on turning to another document. */
    protected final void forget() {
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
