package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.id.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's records in a sealed log, which can be gone through once. For fibers only. */
public final class ShardLog {
    /** Enough to hide the store's latency behind the replay of small slots. */
    private static final int SLOTS_AHEAD = 32;

    private final SlotBuffer buffer;
    private final ShardId shard;
    private final long term;
    private final List<String> givenUp;
    private final long storedBytes;
    private final Deque<SealedLog.Slot> left;

    /** The slots to be read again that have not been asked for yet, and those that have. */
    private final Deque<SealedLog.Slot> unread = new ArrayDeque<>();

    private final Deque<SlotBuffer.Held> reading = new ArrayDeque<>();

    /** The first damaged slot since the shard's last record that may have had one. */
    private @Nullable DamagedSlotException suspect;

    /** The log also has other shards' records, and perhaps this shard's from an earlier stay on the same writer. */
    ShardLog(SlotBuffer buffer, SealedLog log, ShardId shard, Owner.Base base) {
        this.buffer = buffer;
        this.shard = shard;
        Pointer checkpoint = base.checkpoint();
        this.term = checkpoint == null ? 0 : checkpoint.id().term();
        this.givenUp = base.givenUp();
        this.storedBytes =
                log.slots().stream().mapToLong(SealedLog.Slot::length).sum();
        this.left = new ArrayDeque<>(log.slots());
        log.slots().stream().filter(slot -> slot.content() == null).forEach(unread::add);
    }

    /**
     * Hands over the records a slot at a time, in order, and may wait for each call. Throws {@link CancellationException}
     * if the log has been removed, which shows that a later term has the shard.
     *
     * <p>{@code step} must throw {@link CorruptDataException} at a gap in the shard's records. So a record that it takes shows that
     * a damaged slot before it had none that is needed. Without one, such a slot fails the replay.
     *
     * @param onGivenUp runs in the place of a damaged slot that an operator has given up
     */
    public void replay(Consumer<List<LogSlot.Item>> step, Runnable onGivenUp) {
        walk(own -> hand(own, step), damage -> {
            if (givenUp.contains(damage.key())) onGivenUp.run();
            else if (suspect == null) suspect = damage;
        });
        if (suspect != null) throw suspect.asLoss();
    }

    /** The keys of the damaged slots that may hold the shard's records. */
    List<String> damagedSlots() {
        List<String> keys = new ArrayList<>();
        walk(_ -> {}, damage -> keys.add(damage.key()));
        return keys;
    }

    private void walk(Consumer<List<LogSlot.Item>> onRecords, Consumer<DamagedSlotException> onDamage) {
        try {
            while (!left.isEmpty()) {
                LogSlot kept = left.remove().content();
                if (kept == null && reading.isEmpty()) reading.add(buffer.hold(unread.remove()));
                readAhead();
                List<LogSlot.Item> own = (kept != null ? kept.items() : awaitItems(onDamage))
                        .stream()
                                .filter(item -> item.shard().equals(shard) && item.term() == term)
                                .toList();
                if (!own.isEmpty()) onRecords.accept(own);
                if (kept == null) buffer.release(reading.remove());
            }
        } finally {
            reading.forEach(buffer::release);
            buffer.trim();
        }
    }

    private List<LogSlot.Item> awaitItems(Consumer<DamagedSlotException> onDamage) {
        try {
            return buffer.await(reading.element()).items();
        } catch (DamagedSlotException damage) {
            if (damage.mayHaveRecordsOf(shard)) onDamage.accept(damage);
            return List.of();
        }
    }

    private void hand(List<LogSlot.Item> own, Consumer<List<LogSlot.Item>> step) {
        // After a gap that is allowed, a record shows nothing of the slots before it.
        if (suspect != null && !givenUp.isEmpty()) throw suspect.asLoss();
        try {
            step.accept(own);
        } catch (CorruptDataException e) {
            throw suspect == null ? e : suspect.asLoss();
        }
        suspect = null;
    }

    private void readAhead() {
        while (!unread.isEmpty() && reading.size() < SLOTS_AHEAD) {
            SlotBuffer.Held held = buffer.tryHold(unread.element());
            if (held == null) return;
            unread.remove();
            reading.add(held);
        }
    }

    /** The size of the whole log, which other shards share. */
    public long storedBytes() {
        return storedBytes;
    }
}
