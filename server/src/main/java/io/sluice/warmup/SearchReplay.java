package io.sluice.warmup;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends past searches to this node's own copies, and drops the answers. They build whatever real ones would, and have the same code
 * compiled, so nothing here knows what searches keep. Any thread may call it.
 */
final class SearchReplay {
    /** A few searches are soon learnt, and are no reason to wait. */
    static final int MOST_PASSES = 8;

    /** It is sent again at once, for the code that answers from kept results. */
    static final int ONE_REPEATED_IN = 8;

    private static final long PAUSE_NANOS = Duration.ofMillis(400).toNanos();
    private static final Logger LOG = LoggerFactory.getLogger(SearchReplay.class);

    private final List<WarmUpRequests.Request> requests = new ArrayList<>();
    private final AtomicInteger taken = new AtomicInteger();
    private final AtomicInteger answered = new AtomicInteger();
    private final AtomicInteger running = new AtomicInteger();
    private final FallingCost cost = new FallingCost();

    /** The newest go first. */
    SearchReplay(List<PastSearch> searches, Catalog catalog) {
        for (PastSearch search : searches.reversed()) {
            IndexMetadata index = catalog.byUuid(search.indexUuid());
            if (index == null || index.closed()) continue;
            String preference = search.shards().stream()
                    .map(String::valueOf)
                    .collect(Collectors.joining(",", "_shards:", "|_only_local"));
            requests.add(new WarmUpRequests.Request(
                    index.name(), "search", Map.of("preference", preference), search.body()));
        }
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Each stream sends one search at a time, for as long as they are wanted. */
    void start(int streams, Consumer<WarmUpRequests.Request> send, BooleanSupplier wanted, BooleanSupplier rests) {
        running.addAndGet(streams);
        for (int i = 0; i < streams; i++)
            Thread.ofPlatform().name("warm-up-replay").daemon().start(() -> play(send, wanted, rests));
    }

    private void play(Consumer<WarmUpRequests.Request> send, BooleanSupplier wanted, BooleanSupplier rests) {
        CompilersTurn compilers = new CompilersTurn();
        try {
            while (wanted.getAsBoolean()) {
                int turn = taken.getAndIncrement();
                if (turn >= MOST_PASSES * requests.size()) return;
                play(send, turn);
                compilers.restWhile(rests);
            }
        } finally {
            running.decrementAndGet();
        }
    }

    private void play(Consumer<WarmUpRequests.Request> send, int turn) {
        WarmUpRequests.Request past = requests.get(turn % requests.size());
        String padding = String.valueOf(SearchSample.PADDING).repeat(1 + turn / requests.size());
        WarmUpRequests.Request request =
                new WarmUpRequests.Request(past.index(), past.route(), past.params(), past.body() + padding);
        try {
            long startNanos = System.nanoTime();
            send.accept(request);
            cost.add(System.nanoTime() - startNanos);
            if ((turn + 1) % ONE_REPEATED_IN == 0) send.accept(request);
            answered.incrementAndGet();
        } catch (RuntimeException e) {
            if (turn == 0) LOG.info("the first replayed search failed: {}", e.getMessage());
            // A node may refuse every search for a moment after its copies have caught up.
            if (answered() == 0) LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    boolean isRunning() {
        return running.get() > 0;
    }

    /** Whether it still has fewer answers than searches. */
    boolean isInFirstPass() {
        return isRunning() && answered() < requests.size();
    }

    boolean isQuick() {
        return cost.isQuick();
    }

    boolean hasStoppedGettingQuicker() {
        return cost.hasSettled();
    }

    int answered() {
        return answered.get();
    }
}
