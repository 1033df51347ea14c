package io.sluice.catalog;

import io.sluice.binary.Decoder;

/** How a primary's log record begins, after its version. That is all of it that a check of a bucket reads. */
public record RecordStart(long number, Definition.Id definition) {
    /** Release 0.1.0 kept no definition but the newest, so its records name none. */
    private static final long UNTAGGED = -1;

    public static Decoder open(byte[] record) {
        return new Decoder(record).readFormat("log record");
    }

    public static RecordStart readFrom(Decoder in) {
        return new RecordStart(
                in.number(), new Definition.Id(in.number(), in.format() == 1 ? UNTAGGED : in.fixedLong()));
    }

    public static boolean isStored(Definition.Id definition) {
        return definition.tag() != UNTAGGED;
    }
}
