package io.sluice.write.primary;

import io.sluice.catalog.Definition;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.HistoryContext;
import io.sluice.shard.WriteCounts;
import java.util.List;

/** Tells replication and a shard's history what is in a log record. */
public final class RecordSummaries {
    private RecordSummaries() {}

    public static HistoryContext.Gist of(byte[] bytes) {
        LogRecord record = LogRecord.parse(bytes);
        int whole = 0;
        int amended = 0;
        int deleted = 0;
        for (Logged write : record.written()) {
            if (write.edits() != null) amended++;
            else if (!write.document().deleted()) whole++;
            else if (write.scope().isDocument()) deleted++;
        }
        return new HistoryContext.Gist(
                record.number(), idOf(record.definition()), new WriteCounts(whole, amended, deleted));
    }

    /** -1 if the record wrote nothing. */
    public static long maxSeqNoOf(byte[] bytes) {
        List<Logged> written = LogRecord.parse(bytes).written();
        return written.isEmpty() ? -1 : written.getLast().document().revision().seqNo();
    }

    /** The number of the last record that the commit point holds. */
    public static long lastRecordIn(CommitPoint commitPoint) {
        return WriteLedger.lastRecordIn(commitPoint);
    }

    public static HistoryContext.MappingId idOf(Definition.Id definition) {
        return new HistoryContext.MappingId(definition.version(), definition.tag());
    }
}
