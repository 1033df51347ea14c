package io.sluice.write.primary;

import io.sluice.mapping.DocumentParser;
import io.sluice.write.Document;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a new primary from its base to the end of its predecessor's log. */
final class Replay {
    private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

    private Replay() {}

    static void run(
            List<byte[]> records,
            Mappings mappings,
            ShardDocuments documents,
            Ledger ledger,
            PrimaryMemory memory,
            long nowMillis)
            throws IOException {
        long inBase = ledger.lastRecord();
        for (byte[] bytes : records) {
            LogRecord record = LogRecord.parse(bytes);
            if (record.number() <= inBase) continue;
            Mappings.Versioned mapping = mappings.require(record.mappingVersion());
            ledger.record(record, nowMillis);
            ledger.usedMapping(mapping.version());
            for (Document document : record.written()) store(document, mapping, documents);
            memory.relieve(documents);
        }
    }

    /** The write was acknowledged, so it is kept even if today's mapping would refuse it. */
    private static void store(Document document, Mappings.Versioned mapping, ShardDocuments documents)
            throws IOException {
        byte[] source = document.source();
        try {
            documents.store(
                    document,
                    source == null ? List.of() : DocumentParser.parseLenient(mapping.schema(), document.id(), source),
                    false);
        } catch (RuntimeException e) {
            LOG.warn(
                    "the document at sequence number {} no longer fits its mapping; only its id and source are kept",
                    document.revision().seqNo(),
                    e);
            documents.store(document, List.of(), false);
        }
    }
}
