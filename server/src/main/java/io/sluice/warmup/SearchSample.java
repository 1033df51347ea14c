package io.sluice.warmup;

import io.sluice.id.ShardId;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** A sample of the searches that this node's copies have lately answered. Any thread may call it. */
final class SearchSample {
    static final int MOST_SEARCHES = 4_096;

    /** A replayed body ends in some of these, so that it is neither sampled again nor answered from the results of its last replay. */
    static final char PADDING = '\t';

    private static final int MOST_BODY_BYTES = 32 << 10;
    private static final long MOST_BYTES = 8 << 20;

    /** Of those that come after the first {@link #MOST_SEARCHES}. */
    private static final int ONE_SAMPLED_IN = 32;

    /** A slower search would use up a replay's time, or a starting node's memory. */
    private static final long SLOWEST_NANOS = Duration.ofMillis(500).toNanos();

    /** A body may name a person, and on a quiet node nothing else would ever push it out. */
    private static final int DAYS_KEPT = 7;

    private final SequencedSet<PastSearch> searches = new LinkedHashSet<>();
    private final LongAdder answered = new LongAdder();
    private final Account account;
    private final AtomicLong sampled = new AtomicLong();
    private long bytes;

    SearchSample(MemoryLedger memory) {
        this.account = memory.account("searches.sample", Math.min(MOST_BYTES, memory.heapBytes() / 256));
    }

    void onAnswered(NodeQuery query, long tookNanos) {
        SearchBody body = query.task().body();
        byte[] text = body.bytes();
        if (text.length > 0 && text[text.length - 1] == PADDING) return;
        answered.increment();
        if (sampled.get() >= MOST_SEARCHES && ThreadLocalRandom.current().nextInt(ONE_SAMPLED_IN) != 0) return;
        if (tookNanos > SLOWEST_NANOS
                || text.length > MOST_BODY_BYTES
                || query.task().lease() != null
                || query.shards().isEmpty()) return;
        sampled.incrementAndGet();
        String index = query.shards().getFirst().index().uuid();
        add(new PastSearch(
                index,
                query.shards().stream()
                        .filter(shard -> shard.index().uuid().equals(index))
                        .map(ShardRef::number)
                        .toList(),
                text.length == 0 ? "{}" : new String(text, StandardCharsets.UTF_8),
                today()));
    }

    /** How many searches of clients it has heard of. */
    long answered() {
        return answered.sum();
    }

    /** The oldest give way. */
    synchronized void add(PastSearch search) {
        if (!searches.remove(search)) bytes += search.memoryBytes();
        searches.add(search);
        while (searches.size() > MOST_SEARCHES || bytes > account.limitBytes())
            bytes -= searches.removeFirst().memoryBytes();
        account.set(bytes);
    }

    synchronized void keepIndices(Predicate<String> uuids) {
        replaceWith(searches.stream()
                .filter(search -> uuids.test(search.indexUuid()))
                .toList());
    }

    synchronized void keepRecent(long today) {
        replaceWith(searches.stream()
                .map(search -> search.datedNoLaterThan(today))
                .filter(search -> today - search.day() < DAYS_KEPT)
                .toList());
    }

    static long today() {
        return TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
    }

    private void replaceWith(List<PastSearch> kept) {
        searches.clear();
        searches.addAll(kept);
        bytes = searches.stream().mapToLong(PastSearch::memoryBytes).sum();
        account.set(bytes);
    }

    /** The oldest first. */
    synchronized List<PastSearch> all() {
        return List.copyOf(searches);
    }

    /** Their parts that concern those shards. */
    List<PastSearch> of(Set<ShardId> shards) {
        return all().stream()
                .map(search -> search.within(shards))
                .filter(search -> !search.shards().isEmpty())
                .toList();
    }
}
