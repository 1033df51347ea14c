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

    private final Map<Long, Sender> senders = new LinkedHashMap<>();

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
        return stored == null ? null : new Decoder(stored).list(Outcome::readFrom);
    }

    void add(BatchStamp stamp, byte[] receipt, long nowMillis) {
        Sender sender = senders.computeIfAbsent(stamp.sender(), _ -> new Sender());
        sender.heardMillis = nowMillis;
        sender.mark = Math.max(sender.mark, stamp.mark());
        sender.outcomes.put(stamp.number(), receipt);
        sender.outcomes.headMap(sender.mark).clear();
    }

    /** A dropped receipt raises the mark, so a batch that is very late is refused and not applied again. */
    void expire(long nowMillis) {
        senders.values().removeIf(sender -> nowMillis - sender.heardMillis >= SafetyTimes.SENDER_KEPT);
        for (Sender sender : senders.values()) {
            if (nowMillis - sender.heardMillis >= SafetyTimes.BATCH_OUTCOME_KEPT && !sender.outcomes.isEmpty()) {
                sender.mark = sender.outcomes.lastKey() + 1;
                sender.outcomes.clear();
            }
        }
    }

    /** Encodes outcomes without what could be large: sources, and the tail of a reason. */
    static byte[] receipt(List<Outcome> outcomes) {
        return new Encoder()
                .list(outcomes, (outcome, out) -> brief(outcome).writeTo(out))
                .toBytes();
    }

    private static Outcome brief(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Written written -> new Outcome.Written(written.result(), written.revision(), null);
            case Outcome.Failed(SluiceException cause)
            when cause.reason().length() > MAX_REASON_CHARS ->
                new Outcome.Failed(new SluiceException(
                        cause.status(), cause.type(), cause.reason().substring(0, MAX_REASON_CHARS)));
            default -> outcome;
        };
    }

    void writeTo(Encoder out, long nowMillis) {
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
                sender.outcomes.put(sender.mark + in.number(), in.bytes());
        }
    }
}
