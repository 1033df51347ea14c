package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.LogSlot;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The log slots that a node's takeovers are replaying, within one limit for all of them. A writer's shards fail over
 * together and need the same slots, so a slot stays until its room is wanted or a replay ends. For fibers only.
 */
final class SlotBuffer {
    /** One slot, which is on its way or has arrived. */
    static final class Held {
        private final int length;
        private final CompletableFuture<LogSlot> content;
        private int users;

        private Held(int length, CompletableFuture<LogSlot> content) {
            this.length = length;
            this.content = content;
        }
    }

    private final Fibers fibers;
    private final Requests requests;
    private final long limitBytes;
    private final Changes changes;

    /** Oldest first. */
    private final Map<String, Held> slots = new LinkedHashMap<>();

    private long bytes;

    SlotBuffer(Fibers fibers, Requests requests, long limitBytes) {
        this.fibers = fibers;
        this.requests = requests;
        this.limitBytes = limitBytes;
        this.changes = new Changes(fibers);
    }

    /** Waits for room. The caller must hold no other slot, or two callers could wait for each other. */
    Held hold(SealedLog.Slot slot) {
        changes.await(() -> makeRoomFor(slot), Fibers.FOREVER);
        return Objects.requireNonNull(tryHold(slot));
    }

    /** Starts to read the slot, or returns null if there is no room. */
    @Nullable
    Held tryHold(SealedLog.Slot slot) {
        if (!makeRoomFor(slot)) return null;
        Held held = slots.computeIfAbsent(slot.key(), _ -> {
            bytes += slot.plainLength();
            return new Held(slot.plainLength(), fibers.supply(() -> read(slot)));
        });
        held.users++;
        return held;
    }

    /** Throws {@link DamagedSlotException}. */
    LogSlot await(Held held) {
        return fibers.await(held.content);
    }

    void release(Held held) {
        held.users--;
        changes.announce();
    }

    /** Drops every slot that no replay holds. */
    void trim() {
        dropUnusedUntil(0);
    }

    /** A slot that is larger than the limit is read when it is alone. */
    private boolean makeRoomFor(SealedLog.Slot slot) {
        if (slots.containsKey(slot.key())) return true;
        dropUnusedUntil(limitBytes - slot.plainLength());
        return slots.isEmpty() || bytes + slot.plainLength() <= limitBytes;
    }

    private void dropUnusedUntil(long wantedBytes) {
        for (Iterator<Held> each = slots.values().iterator(); bytes > wantedBytes && each.hasNext(); ) {
            Held held = each.next();
            if (held.users > 0) continue;
            each.remove();
            bytes -= held.length;
        }
    }

    private LogSlot read(SealedLog.Slot slot) {
        BlobStore.Start stored = requests.getStart(slot.key(), Math.max(1, slot.length()));
        // A takeover that came very late may have put a seal where the slot was.
        if (stored == null || stored.length() != slot.length()) throw SealedLog.gone(slot.key());
        try {
            LogSlot content = fibers.call(() -> LogSlot.decoderAt(slot.key()).apply(stored.bytes()));
            if (content.seal()) throw SealedLog.gone(slot.key());
            return content;
        } catch (CorruptDataException e) {
            throw new DamagedSlotException(slot.key(), stored.bytes(), e);
        }
    }
}
