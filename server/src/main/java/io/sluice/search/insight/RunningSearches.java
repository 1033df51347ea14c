package io.sluice.search.insight;

import io.sluice.error.SluiceException;
import io.sluice.search.gather.ResolvedSearch;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The searches that this node is gathering. Any thread may call it. */
public final class RunningSearches {
    public record Running(long id, ResolvedSearch search, CompletableFuture<?> answer) {
        /** Stops its work on every node. False if it has ended already. */
        public boolean cancel() {
            // Clients send a request again after a 429 or a 5xx.
            return answer.completeExceptionally(
                    new SluiceException(400, "task_cancelled_exception", "the search was cancelled through _tasks"));
        }
    }

    private final Map<Long, Running> running = new ConcurrentHashMap<>();
    /** From the clock, so that an id from before a restart names no other search. */
    private final AtomicLong lastId = new AtomicLong(System.currentTimeMillis() * 1_000);

    /** Lists the search until its answer is done, and returns that. */
    public <T> CompletableFuture<T> track(ResolvedSearch search, CompletableFuture<T> answer) {
        if (answer.isDone()) return answer;
        Long id = lastId.incrementAndGet();
        running.put(id, new Running(id, search, answer));
        var _ = answer.whenComplete((_, _) -> running.remove(id));
        return answer;
    }

    public List<Running> oldestFirst() {
        return running.values().stream()
                .sorted(Comparator.comparingLong(Running::id))
                .toList();
    }
}
