package io.sluice.replication.takeover;

import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * A log that can grow no more, as a takeover found it. It holds only as many slots as a short log has.
 *
 * @param slots one for each in the range
 */
record SealedLog(Owner.LogRange range, List<Slot> slots) {
    static final SealedLog EMPTY = new SealedLog(new Owner.LogRange("", 0, 0), List.of());

    /** The content is null if it must be read again. It takes {@code plainLength} bytes of memory. */
    record Slot(
            String key,
            int length,
            int plainLength,
            @Nullable LogSlot content) {}

    /** A gap in a sealed log means that its shards have moved on, and that it has been removed. */
    static CancellationException gone(String key) {
        return new CancellationException("the log with " + key + " is gone");
    }
}
