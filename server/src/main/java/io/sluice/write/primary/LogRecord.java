package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.Definition;
import io.sluice.write.message.Stamp;
import java.util.List;

/**
 * One batch as the log holds it: results, so that replay decides nothing.
 *
 * @param number counts the shard's records from 1, without gaps and across terms. A batch that wrote nothing has one too
 *     if its receipt must last, so sequence numbers cannot tell which records a checkpoint holds.
 * @param definition the mapping and analysis that accepted it. Its version is never below that of an earlier checkpoint.
 */
record LogRecord(long number, Definition.Id definition, Stamp stamp, byte[] receipt, List<Logged> written) {
    /** Release 0.1.0 kept no definition but the newest, so its records name none. */
    private static final long UNTAGGED = -1;

    boolean namesItsDefinition() {
        return definition.tag() != UNTAGGED;
    }

    long mappingVersion() {
        return definition.version();
    }

    static LogRecord parse(byte[] bytes) {
        Decoder in = new Decoder(bytes).readFormat("log record");
        return new LogRecord(
                in.number(),
                new Definition.Id(in.number(), in.format() == 1 ? UNTAGGED : in.fixedLong()),
                Stamp.readFrom(in),
                in.bytes(),
                in.list(Logged::readFrom));
    }

    byte[] toBytes() {
        Encoder out = new Encoder()
                .format()
                .number(number)
                .number(definition.version())
                .fixedLong(definition.tag());
        stamp.writeTo(out);
        return out.bytes(receipt).list(written, Logged::writeTo).toBytes();
    }
}
