package io.sluice.search.insight;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import io.sluice.search.message.SearchContext;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who and what has used this node's processors lately. Any thread may call it.
 *
 * <p>It keeps a sample of the calls, each drawn with a chance in proportion to its cost and weighed to make up for that. The chance
 * falls as each second fills, so a quiet node keeps every call and a busy one about a hundred a second.
 */
public final class CostRanking {
    private static final int WINDOW_SECONDS = 30;
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int SURE_SAMPLES = 16;
    private static final int MAX_SAMPLES = 5_000;
    private static final int ROWS = 8;
    private static final String CORES = "cores";

    /** Finding a body's shape costs a tenth of a small call, and is seldom asked for. So a body this short is kept instead. */
    private static final int LONGEST_KEPT_BODY = 1_536;

    private record Sample(long atNanos, Caller caller, Supplier<String> shape, long cpuNanos) {}

    private static final Map<String, Function<Sample, ObjectNode>> LISTS = new TreeMap<>(Map.of(
            "clients",
                    sample -> Json.object()
                            .put("user", sample.caller().user())
                            .put("address", sample.caller().address()),
            "opaque_ids",
                    sample -> Json.object().put("opaque_id", sample.caller().opaqueId()),
            "shapes", sample -> Json.object().put("shape", sample.shape().get())));

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final AtomicLong spentThisSecond = new AtomicLong();
    private volatile long second;

    /** The lot is a random number from 0 to 1. */
    public void onEnded(SearchContext task, long cpuNanos, long now, double lot) {
        if (second != now / SECOND_NANOS) {
            second = now / SECOND_NANOS;
            spentThisSecond.set(0);
        }
        long weight = Math.max(cpuNanos, spentThisSecond.getAndAdd(cpuNanos) / SURE_SAMPLES);
        if (lot * (double) weight >= (double) cpuNanos) return;
        Sample sample = new Sample(now, task.caller(), shapeOf(task.body().bytes()), weight);
        synchronized (samples) {
            samples.add(sample);
            dropOld(now);
        }
    }

    private static Supplier<String> shapeOf(byte[] body) {
        if (body.length <= LONGEST_KEPT_BODY) return () -> QueryShape.of(body);
        String shape = QueryShape.of(body);
        return () -> shape;
    }

    private void dropOld(long now) {
        while (!samples.isEmpty()
                && (samples.size() > MAX_SAMPLES || now - samples.element().atNanos() > WINDOW_SECONDS * SECOND_NANOS))
            samples.remove();
    }

    /** The costliest clients, opaque ids and shapes, among the user's searches or, for null, everybody's. */
    public ObjectNode costliest(@Nullable String user, long now) {
        List<Sample> recent;
        synchronized (samples) {
            dropOld(now);
            recent = List.copyOf(samples);
        }
        ObjectNode rows = Json.object();
        for (Sample sample : recent) {
            if (user != null && !user.equals(sample.caller().user())) continue;
            double cores = (double) sample.cpuNanos() / (WINDOW_SECONDS * SECOND_NANOS);
            LISTS.forEach((list, row) ->
                    rows.withArrayProperty(list).add(row.apply(sample).put(CORES, cores)));
        }
        return merge(List.of(rows));
    }

    /** Adds up what several nodes have said. */
    public static ObjectNode merge(List<JsonNode> rankings) {
        ObjectNode merged = Json.object();
        for (String list : LISTS.keySet()) {
            Map<ObjectNode, Double> sums = new HashMap<>();
            for (JsonNode ranking : rankings) {
                for (JsonNode row : ranking.path(list))
                    sums.merge(
                            row.<ObjectNode>deepCopy().without(CORES),
                            row.path(CORES).asDouble(),
                            Double::sum);
            }
            ArrayNode top = merged.putArray(list);
            sums.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .limit(ROWS)
                    .forEach(sum -> top.add(sum.getKey().deepCopy().put(CORES, sum.getValue())));
        }
        return merged;
    }
}
