package io.sluice.binary;

/** A record is whole, but a newer release gave it a part that this one cannot do without. Nothing may replace it as damaged. */
public final class UnknownFieldException extends CorruptDataException {
    public UnknownFieldException(String what) {
        super(what + ", which this release does not know. If a newer release wrote it, upgrade this node.");
    }
}
