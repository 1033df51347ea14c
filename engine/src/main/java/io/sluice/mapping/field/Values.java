package io.sluice.mapping.field;

import io.sluice.error.SluiceException;
import java.util.function.Supplier;

/** Turns a field's complaint about a value in a sort or an aggregation into a 400. */
final class Values {
    private Values() {}

    static <T> T read(MappedField field, Supplier<T> reader) {
        try {
            return reader.get();
        } catch (IllegalArgumentException e) {
            throw SluiceException.illegalArgument("invalid value for " + field + ": " + e.getMessage());
        }
    }
}
