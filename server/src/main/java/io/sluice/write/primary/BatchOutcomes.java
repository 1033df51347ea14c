package io.sluice.write.primary;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.runtime.SafetyTimes;
import io.sluice.write.Outcome;
import io.sluice.write.message.BatchStamp;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of batches that their senders may send again. They are in every manifest, so they are kept encoded and
 * no longer than a sender can retry. Not thread-safe. Times are milliseconds on this process's monotonic clock.
 */
final class BatchOutcomes {
    private static final int MAX_REASON_CHARS = 300;

    /** For all the reasons of one batch. A feed with one mistake in every document would otherwise fill the heap with them. */
    private static final int MAX_REASONS_CHARS = 2_000;

    private static final String REASON_NOT_KEPT =
            "the write was not saved. Its first answer was lost, and too many others in its batch failed to keep every reason."
                    + " Send it alone to learn why";

    /** An array and its entry in a map. */
    private static final int BYTES_PER_RECEIPT = 80;

    /** Fewer are left in a quiet shard's last manifest. */
    private static final long BYTES_WORTH_A_CHECKPOINT = 4 << 10;

    private final Map<Long, Sender> senders = new LinkedHashMap<>();
    private long bytes;

    /** Of the receipts that were last {@linkplain #writeTo written}, which every copy holds with its manifest. */
    private long writtenBytes;

    private static final class Sender {
        final TreeMap<Long, byte[]> outcomes = new TreeMap<>();
        long mark;
        long heardMillis;
    }

    /** Whether the sender can no longer be waiting for this batch, so that it must not be applied. */
    boolean isFinished(BatchStamp stamp) {
        Sender sender = senders.get(stamp.sender());
        return sender != null && stamp.number() < sender.mark;
    }

    @Nullable
    List<Outcome> find(BatchStamp stamp) {
        Sender sender = senders.get(stamp.sender());
        byte[] stored = sender == null ? null : sender.outcomes.get(stamp.number());
        return stored == null ? null : new Decoder(stored).list(in -> withReason(Outcome.readFrom(in)));
    }

    private static Outcome withReason(Outcome outcome) {
        return outcome instanceof Outcome.Failed(SluiceException cause)
                        && cause.reason().isEmpty()
                ? new Outcome.Failed(new SluiceException(cause.status(), cause.type(), REASON_NOT_KEPT))
                : outcome;
    }

    /** What they take of this node's heap, here and in the last manifest. */
    long heapBytes() {
        return bytes + writtenBytes;
    }

    private void keep(Sender sender, long number, byte[] receipt) {
        byte[] replaced = sender.outcomes.put(number, receipt);
        bytes += receipt.length + (replaced == null ? BYTES_PER_RECEIPT : -replaced.length);
    }

    private void dropBelowMark(Sender sender) {
        while (!sender.outcomes.isEmpty() && sender.outcomes.firstKey() < sender.mark)
            bytes -= BYTES_PER_RECEIPT + sender.outcomes.pollFirstEntry().getValue().length;
    }

    void add(BatchStamp stamp, byte[] receipt, long nowMillis) {
        Sender sender = senders.computeIfAbsent(stamp.sender(), _ -> new Sender());
        sender.heardMillis = nowMillis;
        sender.mark = Math.max(sender.mark, stamp.mark());
        keep(sender, stamp.number(), receipt);
        dropBelowMark(sender);
    }

    /**
     * A dropped receipt raises the mark, so a batch that is very late is refused and not applied again. Returns whether the last
     * manifest has so many dropped ones that it is worth replacing.
     */
    boolean expire(long nowMillis) {
        for (Sender sender : senders.values()) {
            if (nowMillis - sender.heardMillis >= SafetyTimes.BATCH_OUTCOME_KEPT && !sender.outcomes.isEmpty()) {
                sender.mark = sender.outcomes.lastKey() + 1;
                dropBelowMark(sender);
            }
        }
        senders.values().removeIf(sender -> nowMillis - sender.heardMillis >= SafetyTimes.SENDER_KEPT);
        return writtenBytes - bytes > BYTES_WORTH_A_CHECKPOINT;
    }

    /** Encodes outcomes without what could be large: sources, the tail of a reason, and all but the first few reasons. */
    static byte[] receipt(List<Outcome> outcomes) {
        Encoder out = new Encoder().number(outcomes.size());
        int charsLeft = MAX_REASONS_CHARS;
        for (Outcome outcome : outcomes) {
            Outcome kept = brief(outcome, charsLeft > 0 ? MAX_REASON_CHARS : 0);
            if (kept instanceof Outcome.Failed(SluiceException cause))
                charsLeft -= cause.reason().length();
            kept.writeTo(out);
        }
        return out.toBytes();
    }

    private static Outcome brief(Outcome outcome, int maxReasonChars) {
        return switch (outcome) {
            case Outcome.Written written -> new Outcome.Written(written.result(), written.revision(), null);
            case Outcome.Failed(SluiceException cause)
            when cause.reason().length() > maxReasonChars ->
                new Outcome.Failed(new SluiceException(
                        cause.status(), cause.type(), cause.reason().substring(0, maxReasonChars)));
            default -> outcome;
        };
    }

    void writeTo(Encoder out, long nowMillis) {
        writtenBytes = bytes;
        out.number(senders.size());
        senders.forEach((id, sender) -> {
            out.fixedLong(id)
                    .number(sender.mark)
                    .number((nowMillis - sender.heardMillis) / 1000)
                    .number(sender.outcomes.size());
            sender.outcomes.forEach(
                    (number, receipt) -> out.number(number - sender.mark).bytes(receipt));
        });
    }

    void readFrom(Decoder in, long nowMillis) {
        for (int left = in.count(); left > 0; left--) {
            Sender sender = new Sender();
            senders.put(in.fixedLong(), sender);
            sender.mark = in.number();
            sender.heardMillis = nowMillis - in.count() * 1000L;
            for (int receipts = in.count(); receipts > 0; receipts--)
                keep(sender, sender.mark + in.number(), shortened(in.bytes()));
        }
    }

    /** Releases before 0.7.0 kept every reason, and a start may read those of all a node's shards at once. */
    private static byte[] shortened(byte[] receipt) {
        return receipt.length <= MAX_REASONS_CHARS ? receipt : receipt(new Decoder(receipt).list(Outcome::readFrom));
    }
}
