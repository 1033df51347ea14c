package io.sluice.mapping.field;

/** A value that is well formed, but cannot be indexed. {@code ignore_malformed} does not skip it. */
public final class UnsupportedValueException extends IllegalArgumentException {
    UnsupportedValueException(String message) {
        super(message);
    }
}
