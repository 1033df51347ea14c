package io.sluice.script.runtime;

import java.util.AbstractMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A script's {@code doc}: the doc values of the current document, by field. */
public abstract class Doc extends AbstractMap<String, FieldValues> {
    /** Throws if the field is unmapped, or has no doc values. */
    @Override
    public abstract FieldValues get(@Nullable Object name);

    /** Whether the field is mapped. The document may still have no value in it. */
    @Override
    public abstract boolean containsKey(@Nullable Object name);

    @Override
    public final Set<Entry<String, FieldValues>> entrySet() {
        throw new UnsupportedOperationException("the fields of [doc] cannot be listed");
    }
}
