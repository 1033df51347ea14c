package io.sluice.write.primary;

import io.sluice.binary.CorruptDataException;
import io.sluice.index.document.IndexedBy;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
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
            Mappings.Versioned mapping = record.namesItsDefinition()
                    ? mappings.exactly(record.definition())
                    : mappings.require(record.mappingVersion());
            ledger.record(record, nowMillis);
            ledger.usedMapping(mapping.version());
            for (Logged write : record.written()) {
                Document document = write.document();
                if (write.edits() != null) documents.amend(document.id(), null, document.revision(), write.edits());
                else if (record.namesItsDefinition()) store(document, mapping, documents);
                else storeLeniently(document, mapping, documents);
            }
            memory.relieve(documents);
        }
    }

    private static void store(Document document, Mappings.Versioned mapping, ShardDocuments documents)
            throws IOException {
        byte[] source = document.source();
        ParsedDocument parsed = source == null
                ? new ParsedDocument.Fields(List.of())
                : DocumentParser.parse(mapping.schema(), document.id(), source);
        if (!(parsed instanceof ParsedDocument.Fields fields)) {
            throw new CorruptDataException("the document at sequence number "
                    + document.revision().seqNo() + " does not fit the mapping that its log record names");
        }
        documents.store(
                document,
                fields.fields(),
                Decider.indexedBy(mapping.schema(), mapping.version(), document.sourceBytes(), fields.fields()),
                false);
    }

    /** For a write that release 0.1.0 acknowledged, under a mapping that may be gone. It is kept even if the newest would refuse it. */
    private static void storeLeniently(Document document, Mappings.Versioned mapping, ShardDocuments documents)
            throws IOException {
        byte[] source = document.source();
        try {
            documents.store(
                    document,
                    source == null ? List.of() : DocumentParser.parseLenient(mapping.schema(), document.id(), source),
                    IndexedBy.UNKNOWN,
                    false);
        } catch (RuntimeException e) {
            LOG.warn(
                    "the document at sequence number {} no longer fits its mapping; only its id and source are kept",
                    document.revision().seqNo(),
                    e);
            documents.store(document, List.of(), IndexedBy.UNKNOWN, false);
        }
    }
}
