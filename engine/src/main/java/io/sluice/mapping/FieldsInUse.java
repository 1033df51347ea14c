package io.sluice.mapping;

import io.sluice.error.SluiceException;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The fields of the schemas that requests keep alive. An index counts once, however many use it. Thread-safe. */
final class FieldsInUse {
    static final long BYTES_PER_FIELD = 800;

    private static final int FEW_INDICES = 8;

    private static final class Use {
        final int fields;
        int requests;

        Use(int fields) {
            this.fields = fields;
        }
    }

    private final long maxFields;
    private final Account account;
    private final Map<String, Use> byUuid = new HashMap<>();
    private long fields;

    FieldsInUse(MemoryLedger memory) {
        this.maxFields = memory.heapBytes() / 3 / BYTES_PER_FIELD;
        this.account = memory.account("index.mappings");
    }

    /** Whether a request for a few indices may have so many. */
    boolean mayFit(long needed) {
        return needed <= maxFields + maxFields / 2;
    }

    /** @param widths the number of fields, or as many as its analysis weighs more, by the uuid of their index */
    void requireRoomAlone(Map<String, Integer> widths) {
        if (widths.size() <= 1) return;
        long needed = widths.values().stream().mapToLong(Integer::longValue).sum();
        if (widths.size() <= FEW_INDICES ? mayFit(needed) : needed <= maxFields) return;
        throw new SluiceException(
                413,
                "content_too_long_exception",
                "this request needs the mappings of " + widths.size() + " indices on one node, with about " + needed
                        + " fields or their weight in synonyms, and that node's heap has room for " + maxFields
                        + ". Name fewer indices.");
    }

    /** Running the result takes them away again. */
    synchronized Runnable add(Map<String, Integer> widths) {
        requireRoomAlone(widths);
        long more = 0;
        for (Map.Entry<String, Integer> index : widths.entrySet()) {
            if (!byUuid.containsKey(index.getKey())) more += index.getValue();
        }
        // Requests for many indices must not lock out those for few.
        long limit = widths.size() <= FEW_INDICES ? maxFields + maxFields / 8 : maxFields;
        if (fields > 0 && more > 0 && fields + more > limit)
            throw SluiceException.rejected("out of memory for mappings: the searches under way on this node use "
                    + fields + " fields, and its heap has room for " + maxFields + ". Send this one again shortly");
        // One index can always be searched, since its writes and its documents need the same schema.
        if (fields == 0 && widths.size() == 1) account.force(more * BYTES_PER_FIELD);
        else if (more > 0) account.take(more * BYTES_PER_FIELD, widths.size() <= FEW_INDICES ? 16 : 14);
        fields += more;
        widths.forEach((uuid, width) -> byUuid.computeIfAbsent(uuid, _ -> new Use(width)).requests++);
        return () -> remove(widths);
    }

    private synchronized void remove(Map<String, Integer> widths) {
        for (String uuid : widths.keySet()) {
            Use use = Objects.requireNonNull(byUuid.get(uuid));
            if (--use.requests > 0) continue;
            byUuid.remove(uuid);
            fields -= use.fields;
            account.release(use.fields * BYTES_PER_FIELD);
        }
    }
}
