package io.sluice.sim;

import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How much log each writer has in the bucket behind the start in its head. */
final class StoredLogs {
    private final Map<String, Long> starts = new HashMap<>();
    private final Map<String, NavigableMap<Long, Long>> slotBytes = new HashMap<>();

    /** Returns the bytes of the records that a takeover from the object's writer would read now. */
    long onPut(String key, byte[] bytes) {
        Keys.WriterKey parsed = Keys.parseWriterKey(key);
        if (parsed == null) return 0;
        NavigableMap<Long, Long> slots = slotBytes.computeIfAbsent(parsed.writer(), _ -> new TreeMap<>());
        switch (parsed.kind()) {
            case HEAD -> starts.put(parsed.writer(), Head.decode(bytes).logStart());
            case LOG ->
                slots.put(
                        parsed.number(),
                        LogSlot.decode(bytes).items().stream()
                                .mapToLong(item -> item.payload().length)
                                .sum());
            case PACK -> {}
        }
        slots.headMap(starts.getOrDefault(parsed.writer(), 0L)).clear();
        return slots.values().stream().mapToLong(Long::longValue).sum();
    }
}
