package io.sluice.binary;

/** Bytes that are not what their format, length or checksum says. */
public sealed class CorruptDataException extends RuntimeException permits UnknownFieldException {
    public CorruptDataException(String message) {
        super(message);
    }
}
