package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.catalog.Definition;
import io.sluice.catalog.RecordStart;
import io.sluice.write.JobTally;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.CopyStep;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch as the log holds it: results, so that replay decides nothing.
 *
 * @param number counts the shard's records from 1, without gaps and across terms. A batch that wrote nothing has one too
 *     if its receipt must last, so sequence numbers cannot tell which records a checkpoint holds.
 * @param definition the mapping and analysis that accepted it. Its version is never below that of an earlier checkpoint.
 * @param tally if the batch was a step of a job. Its stamp and receipt then mean nothing
 */
record LogRecord(
        long number,
        Definition.Id definition,
        BatchStamp stamp,
        byte[] receipt,
        List<Logged> written,
        @Nullable JobTally tally) {
    boolean namesItsDefinition() {
        return RecordStart.isStored(definition);
    }

    long mappingVersion() {
        return definition.version();
    }

    static LogRecord parse(byte[] bytes) {
        Decoder in = RecordStart.open(bytes);
        RecordStart start = RecordStart.readFrom(in);
        var record = new LogRecord(
                start.number(),
                start.definition(),
                BatchStamp.readFrom(in),
                in.bytes(),
                in.list(Logged::readFrom),
                in.remaining() == 0 ? null : JobTally.readFrom(in));
        return in.format() < Formats.FIRST_TAGGED ? record.withLegacyScopes() : record;
    }

    private LogRecord withLegacyScopes() {
        boolean ofCopies = tally != null && tally.job() >= CopyStep.FIRST_TALLY;
        List<Logged> scoped = new ArrayList<>(written.size());
        for (Logged write : written)
            scoped.add(write.withLegacyScope(scoped.isEmpty() ? null : scoped.getLast(), ofCopies));
        return new LogRecord(number, definition, stamp, receipt, scoped, tally);
    }

    byte[] toBytes() {
        Encoder out = new Encoder()
                .format()
                .number(number)
                .number(definition.version())
                .fixedLong(definition.tag());
        stamp.writeTo(out);
        out.bytes(receipt).list(written, Logged::writeTo);
        if (tally != null) tally.writeTo(out);
        return out.toBytes();
    }
}
