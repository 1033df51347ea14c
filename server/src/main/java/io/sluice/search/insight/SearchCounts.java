package io.sluice.search.insight;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.search.message.CallProfile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Running totals for each of this node's copies. Any thread may call it. */
public final class SearchCounts {
    /** The Java client refuses statistics that lack any of these. */
    private static final List<String> NAMES = List.of(
            "query_total",
            "query_time_in_millis",
            "query_current",
            "fetch_total",
            "fetch_time_in_millis",
            "fetch_current",
            "scroll_total",
            "scroll_time_in_millis",
            "scroll_current",
            "suggest_total",
            "suggest_time_in_millis",
            "suggest_current");

    private static final class OfCopy {
        final LongAdder queries = new LongAdder();
        final LongAdder queryNanos = new LongAdder();
        final LongAdder running = new LongAdder();
        final LongAdder fetches = new LongAdder();
        final LongAdder fetchNanos = new LongAdder();
    }

    private final Map<ShardId, OfCopy> copies = new ConcurrentHashMap<>();

    private OfCopy of(ShardId shard) {
        return copies.computeIfAbsent(shard, _ -> new OfCopy());
    }

    /** Also for a search whose answer is cached. */
    public void onAsked(List<ShardId> shards) {
        for (ShardId shard : shards) of(shard).queries.increment();
    }

    public void onStarted(ShardId shard) {
        of(shard).running.increment();
    }

    /** The part is the shard's share of the call. */
    public void onEnded(ShardId shard, CallProfile call, double part) {
        OfCopy copy = copies.get(shard);
        if (copy == null) return;
        copy.running.decrement();
        copy.queryNanos.add((long) (part * (double) call.queryNanos()));
        if (call.fetchNanos() == 0) return;
        copy.fetches.increment();
        copy.fetchNanos.add((long) (part * (double) call.fetchNanos()));
    }

    public void forget(Predicate<ShardId> gone) {
        copies.keySet().removeIf(gone);
    }

    /** Each copy's figures under its shard's id, for {@link #sum}. */
    public ObjectNode byShard() {
        ObjectNode json = Json.object();
        copies.forEach((shard, copy) -> json.putObject(shard.toString())
                .put("query_total", copy.queries.sum())
                .put("query_time_in_millis", copy.queryNanos.sum() / 1_000_000)
                .put("query_current", Math.max(0, copy.running.sum()))
                .put("fetch_total", copy.fetches.sum())
                .put("fetch_time_in_millis", copy.fetchNanos.sum() / 1_000_000));
        return json;
    }

    /** OpenSearch's {@code search} section. */
    public static ObjectNode sum(List<JsonNode> copies) {
        ObjectNode json = Json.object();
        for (String name : NAMES)
            json.put(
                    name,
                    copies.stream().mapToLong(copy -> copy.path(name).asLong()).sum());
        return json;
    }
}
