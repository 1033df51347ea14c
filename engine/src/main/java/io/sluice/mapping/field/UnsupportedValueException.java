package io.sluice.mapping.field;

/** A value that is well formed, but cannot be indexed. {@code ignore_malformed} skips it only in a document that has had it before. */
public final class UnsupportedValueException extends IllegalArgumentException {
    UnsupportedValueException(String message) {
        super(message);
    }
}
