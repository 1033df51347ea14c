package io.sluice.write.primary;

import io.sluice.write.MarkerKey;
import io.sluice.write.MarkerScope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a primary's newest writes, each at the place of its last. It is kept only while a rebuild reads it, and only the shard's
 * turns use it.
 */
final class ChangeTail {
    /** A reader that is further behind is better served by a checkpoint. */
    private static final int MOST_IDS = 20_000;

    /** An id's marker has a place of its own, since a successor sends only the markers that are past the cursor. */
    record Key(MarkerKey subject, boolean ofMarker) {}

    private final LinkedHashMap<Key, Long> seqNos = new LinkedHashMap<>();
    private long startsAfter;
    private CompletableFuture<Void> logged = CompletableFuture.completedFuture(null);

    ChangeTail(long startsAfter) {
        this.startsAfter = startsAfter;
    }

    void add(List<Logged> writes, CompletableFuture<Void> stored) {
        logged = stored;
        for (Logged write : writes) {
            if (write.scope().equals(MarkerScope.REPLACED_ORIGINAL)) continue;
            Key key = new Key(write.key(), write.leavesMarker());
            seqNos.putLast(key, write.document().revision().seqNo());
            if (seqNos.size() > MOST_IDS) startsAfter = seqNos.pollFirstEntry().getValue();
        }
    }

    /** Those after that number, oldest first, or null if it lacks some. It forgets the others. */
    @Nullable
    Map<Key, Long> after(long seqNo) {
        if (seqNo < startsAfter) return null;
        startsAfter = seqNo;
        while (!seqNos.isEmpty() && seqNos.firstEntry().getValue() <= seqNo) seqNos.pollFirstEntry();
        return seqNos;
    }

    /** Completes once they are all in the log. */
    CompletableFuture<Void> logged() {
        return logged;
    }
}
