package io.sluice.replication.publish;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** When a primary published its last checkpoints. A replica knows only when it heard of them, which may be seconds later. */
final class PublishTimes {
    /** A replica that is further behind has long since noticed it by itself. */
    private static final int KEPT = 16;

    private final Deque<Long> newestFirst = new ArrayDeque<>();

    void onPublished(long nowMillis) {
        if (newestFirst.size() == KEPT) newestFirst.removeLast();
        newestFirst.addFirst(nowMillis);
    }

    /** The newest first. */
    List<Long> agesMillis(long nowMillis) {
        return newestFirst.stream().map(at -> nowMillis - at).toList();
    }
}
