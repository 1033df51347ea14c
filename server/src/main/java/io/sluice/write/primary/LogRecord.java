package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.write.Document;
import io.sluice.write.message.Stamp;
import java.util.List;

/**
 * One batch as the log holds it: results, so that replay decides nothing.
 *
 * @param number counts the shard's records from 1, without gaps and across terms. A batch that wrote nothing has one too
 *     if its receipt must last, so sequence numbers cannot tell which records a checkpoint holds.
 */
record LogRecord(long number, long mappingVersion, Stamp stamp, byte[] receipt, List<Document> written) {
    static LogRecord parse(byte[] bytes) {
        Decoder in = new Decoder(bytes).readFormat("log record");
        return new LogRecord(in.number(), in.number(), Stamp.readFrom(in), in.bytes(), in.list(Document::readFrom));
    }

    byte[] toBytes() {
        Encoder out = new Encoder().format().number(number).number(mappingVersion);
        stamp.writeTo(out);
        return out.bytes(receipt).list(written, Document::writeTo).toBytes();
    }
}
