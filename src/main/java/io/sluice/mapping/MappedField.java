package io.sluice.mapping;

import org.jspecify.annotations.Nullable;

/** One searchable field. Immutable. */
public abstract class MappedField {
    /** How values are kept for sorting and aggregating. */
    public enum DocValues {
        NONE,
        /** Sorted-set doc values of UTF-8 bytes. */
        KEYWORD,
        /** Sorted-numeric doc values that are the values themselves: whole numbers, dates and booleans. */
        LONG,
        /** Sorted-numeric doc values in the values' order, which {@link #decode} turns back into the values. */
        DOUBLE
    }

    /** The full, dotted name, which is also the Lucene field's. */
    public abstract String name();

    /** As in the mapping, such as {@code keyword}. */
    public abstract String type();

    public abstract DocValues docValues();

    /** The kind of doc values, or a 400 that says why the field cannot be sorted or aggregated. */
    public abstract DocValues requireDocValues();

    public abstract double decode(long docValue);

    /** For fields with numeric doc values. A null pattern or zone means the field's own. */
    public abstract ValueFormat format(@Nullable String pattern, @Nullable String timeZone);
}
