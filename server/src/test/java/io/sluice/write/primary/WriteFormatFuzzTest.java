package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.format.Fuzzer;
import io.sluice.format.KeptBucket;
import io.sluice.format.LogSlot;
import io.sluice.format.Manifest;
import io.sluice.index.document.Amendment;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.CommitPoint;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteFormatFuzzTest {
    @Test
    void logRecords() throws IOException {
        List<byte[]> records = KeptBucket.load()
                .matching(".*/log/.*")
                .flatMap(slot -> LogSlot.decode(slot).items().stream())
                .map(LogSlot.Item::payload)
                .toList();
        Fuzzer.run(records, bytes -> {
            LogRecord record = LogRecord.parse(bytes);
            BatchOutcomes receipts = new BatchOutcomes();
            receipts.add(record.stamp(), record.receipt(), 0);
            receipts.find(record.stamp());
        });
    }

    @Test
    void amendmentsInTheLog() {
        Encoder out = new Encoder();
        Logged.amended("a", new Revision(2, 300, 1), List.of(new Amendment.Edit("ship.days", -5, "\"-5\"", true)), 7)
                .writeTo(out);
        Fuzzer.run(List.of(out.toBytes()), bytes -> {
            LoggedEdits edits = Logged.readFrom(new Decoder(bytes)).edits();
            if (edits == null) return;
            edits.decode();
            edits.editedSeqNo();
        });
    }

    @Test
    void writerStates() throws IOException {
        Fuzzer.run(
                KeptBucket.load().manifests().stream()
                        .map(Manifest::writerState)
                        .toList(),
                bytes -> {
                    WriteLedger ledger = new WriteLedger(new CommitPoint(List.of(), new byte[0], bytes, 0, 0), 0);
                    ledger.receipts().expire(SafetyTimes.BATCH_OUTCOME_KEPT);
                    ledger.writerState(SafetyTimes.BATCH_OUTCOME_KEPT);
                });
    }
}
