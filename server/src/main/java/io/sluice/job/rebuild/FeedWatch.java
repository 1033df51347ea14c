package io.sluice.job.rebuild;

import io.sluice.write.message.FeedState;
import io.sluice.write.message.ShardReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells what holds a rebuild up for good from what passes, by the answers of its feeds. Not thread-safe. */
final class FeedWatch {
    /** Longer than a failover, and than a feed waits before it tries refused documents again. */
    static final long LASTING_MILLIS = 15_000;

    private final String source;
    private final LongSupplier clock;
    private final Map<Integer, Long> silentSince = new HashMap<>();
    private Map<String, Long> refusedSince = Map.of();

    FeedWatch(String source, LongSupplier clock) {
        this.source = source;
        this.clock = clock;
    }

    /** Why some feed cannot advance, or null. Call it with each round of answers. */
    @Nullable
    String obstacleIn(Map<Integer, ShardReply.Fed> answers, int shards) {
        long now = clock.getAsLong();
        silentSince.keySet().removeAll(answers.keySet());
        String first = null;
        for (int shard = 0; shard < shards; shard++) {
            ShardReply.Fed answer = answers.get(shard);
            String why = answer == null ? null : answer.obstacle();
            if (answer == null && now - silentSince.computeIfAbsent(shard, _ -> now) >= LASTING_MILLIS)
                why = "its primary does not answer";
            if (first == null && why != null)
                first = "shard " + shard + " of [" + source + "] is not being copied: " + why;
        }
        return first;
    }

    /**
     * The documents that the target has gone on refusing. Call it with each round of states. A collision counts only once no feed is
     * still copying, since another shard may have the delete that ends it.
     */
    List<FeedState.Refusal> lastingRefusalsIn(List<FeedState> feeds) {
        long now = clock.getAsLong();
        boolean settled = feeds.stream().allMatch(feed -> feed.following() || feed.isFull(feeds.size()));
        List<FeedState.Refusal> refused = feeds.stream()
                .flatMap(feed -> feed.refused().stream())
                .filter(refusal -> settled || !refusal.collides())
                .toList();
        Map<String, Long> since = new HashMap<>();
        refused.forEach(refusal -> since.put(refusal.id(), refusedSince.getOrDefault(refusal.id(), now)));
        refusedSince = since;
        return refused.stream()
                .filter(refusal -> now - since.getOrDefault(refusal.id(), now) >= LASTING_MILLIS)
                .toList();
    }
}
