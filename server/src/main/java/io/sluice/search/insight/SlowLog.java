package io.sluice.search.insight;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import io.sluice.json.TimeValues;
import io.sluice.search.message.CallProfile;
import io.sluice.search.message.SearchContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the calls that pass a threshold of one of their indices, as {@code index.search.slowlog.*} says. */
public final class SlowLog {
    /** The gravest comes first. */
    public static final List<String> LEVELS = List.of("warn", "info", "debug", "trace");

    private static final Logger LOG = LoggerFactory.getLogger(SlowLog.class);

    private SlowLog() {}

    /**
     * Call it as a call ends.
     *
     * @param indices that of each shard
     * @param finished false if it failed, timed out or was cancelled
     */
    public static void consider(
            SearchContext task, List<ShardId> shards, List<IndexMetadata> indices, CallProfile call, boolean finished) {
        // The index's settings have asked for it, so the node's own log level must not hide it.
        for (String line : lines(task, shards, indices, call, finished)) LOG.warn("{}", line);
    }

    static List<String> lines(
            SearchContext task, List<ShardId> shards, List<IndexMetadata> indices, CallProfile call, boolean finished) {
        Map<String, ObjectNode> entries = new LinkedHashMap<>();
        for (int i = 0; i < indices.size(); i++) {
            IndexMetadata index = indices.get(i);
            JsonNode settings = index.settings().path("search").path("slowlog");
            if (settings.isMissingNode()) continue;
            for (String phase : List.of("query", "fetch")) {
                long nanos = phase.equals("query") ? call.queryNanos() : call.fetchNanos();
                String level = levelOf(settings, phase, nanos);
                if (level == null) continue;
                entries.computeIfAbsent(
                                index.uuid() + phase,
                                _ -> Json.object()
                                        .put("level", level)
                                        .put("phase", phase)
                                        .put("took_millis", nanos / 1_000_000)
                                        .put("index", index.name()))
                        .withArrayProperty("shards")
                        .add(shards.get(i).number());
            }
        }
        if (entries.isEmpty()) return List.of();
        return entries.values().stream()
                .map(entry -> Excerpts.onOneLine(entry.put("cpu_millis", call.cpuNanos() / 1_000_000)
                        .put("queued_millis", call.waitNanos() / 1_000_000)
                        .put("finished", finished)
                        .put("user", task.caller().user())
                        .put("address", task.caller().address())
                        .put("id", task.caller().opaqueId())
                        .put("source", Excerpts.of(task.body()))
                        .toString()))
                .toList();
    }

    private static boolean passes(long nanos, String threshold) {
        try {
            Duration limit = TimeValues.parseStored("threshold", threshold);
            return !limit.isNegative() && Duration.ofNanos(nanos).compareTo(limit) > 0;
        } catch (SluiceException _) {
            // Earlier releases stored any text here.
            return false;
        }
    }

    private static @Nullable String levelOf(JsonNode settings, String phase, long nanos) {
        for (String level : LEVELS) {
            JsonNode threshold = settings.path("threshold").path(phase).get(level);
            if (threshold != null && passes(nanos, threshold.asText())) return level;
            if (level.equalsIgnoreCase(settings.path("level").asText())) break;
        }
        return null;
    }
}
