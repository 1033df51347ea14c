package io.sluice.binary;

/** Bytes that are not what their format, length or checksum says. */
public final class CorruptDataException extends RuntimeException {
    public CorruptDataException(String message) {
        super(message);
    }
}
