package io.sluice.write.primary;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.shard.CommitPoint;
import io.sluice.write.Document;
import io.sluice.write.JobTally;
import io.sluice.write.message.CopyStep;
import io.sluice.write.message.JobStep;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a primary knows beside its documents, and hands to the next one as a commit point's writer state. It changes only by
 * log records and by expiry, so replay rebuilds it. Not thread-safe.
 */
final class WriteLedger {

    /** More than the largest slot has room for. */
    private static final long WRITES_OF_A_SLOT = 1 << 24;

    private final DeleteMarkers markers;
    private final BatchOutcomes receipts = new BatchOutcomes();
    private final JobTallies tallies = new JobTallies();
    private long lastRecord;
    private long maxSeqNo = -1;
    private long firstSeqNo;
    private long mappingVersion;
    private boolean gapAllowed;
    private boolean hasGap;

    WriteLedger(@Nullable CommitPoint base, long nowMillis) {
        markers = new DeleteMarkers(nowMillis);
        if (base == null) return;
        maxSeqNo = base.maxSeqNo();
        mappingVersion = base.mappingVersion();
        Decoder in = open(base);
        lastRecord = in.number();
        markers.readFrom(in, nowMillis);
        receipts.readFrom(in, nowMillis);
        tallies.readFrom(in, nowMillis);
    }

    static long lastRecordIn(CommitPoint commitPoint) {
        return open(commitPoint).number();
    }

    private static Decoder open(CommitPoint commitPoint) {
        return new Decoder(commitPoint.writerState()).readFormat("writer state");
    }

    byte[] writerState(long nowMillis) {
        Encoder out = new Encoder().format().number(lastRecord);
        markers.writeTo(out, nowMillis);
        receipts.writeTo(out, nowMillis);
        tallies.writeTo(out, nowMillis);
        return out.toBytes();
    }

    void record(LogRecord record, long nowMillis) throws IOException {
        if (gapAllowed && record.number() > lastRecord + 1) {
            hasGap = true;
        } else if (record.number() != lastRecord + 1) {
            throw new CorruptDataException(
                    "log record " + record.number() + " follows " + lastRecord + ": some are missing");
        }
        gapAllowed = false;
        lastRecord = record.number();
        usedMapping(record.mappingVersion());
        if (record.tally() != null) tallies.put(record.tally(), nowMillis);
        else receipts.add(record.stamp(), record.receipt(), nowMillis);
        for (Logged write : record.written()) {
            Document document = write.document();
            if (write.leavesMarker()) markers.record(write.key(), document.revision(), nowMillis);
            maxSeqNo = document.revision().seqNo();
        }
    }

    /** The next record may come after some that an operator has given up. Clients hold their sequence numbers, so unless a later write shows where those ended, all that they may have had are skipped. */
    void allowGap() {
        maxSeqNo += WRITES_OF_A_SLOT;
        gapAllowed = true;
    }

    /** Whether records have been left out since the base. */
    boolean hasGap() {
        return hasGap;
    }

    void usedMapping(long version) {
        mappingVersion = Math.max(mappingVersion, version);
    }

    /** Returns whether the change is worth a checkpoint. */
    boolean expire(long nowMillis, long keepMarkersMillis) throws IOException {
        boolean freesHeap = receipts.expire(nowMillis);
        tallies.expire(nowMillis);
        return markers.expire(nowMillis, keepMarkersMillis) || freesHeap;
    }

    DeleteMarkers markers() {
        return markers;
    }

    BatchOutcomes receipts() {
        return receipts;
    }

    JobTally tallyOf(JobStep step) {
        return tallies.of(step.job());
    }

    boolean hasLaterCopies(CopyStep step) {
        return tallies.of(step.tally().job()).next() > step.asOfSeqNo();
    }

    /** For when the catalog lets no more copies in. */
    void forgetCopies() {
        tallies.forgetFrom(CopyStep.FIRST_TALLY);
    }

    long lastRecord() {
        return lastRecord;
    }

    long maxSeqNo() {
        return maxSeqNo;
    }

    void startSeqNosAt(long seqNo) {
        firstSeqNo = seqNo;
    }

    long nextSeqNo() {
        // Below the first, it counts only those that were skipped.
        return maxSeqNo + 1 + (maxSeqNo < firstSeqNo ? firstSeqNo : 0);
    }

    long mappingVersion() {
        return mappingVersion;
    }
}
