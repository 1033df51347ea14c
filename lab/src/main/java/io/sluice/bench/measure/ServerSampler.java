package io.sluice.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the running totals of the servers, blob requests and CPU time, and says how much they grew. One thread uses it. */
public final class ServerSampler {
    static final String BLOB = "blob.";
    static final String CPU_MILLIS = "cpu_millis.";

    private static final Duration TIMEOUT = Duration.ofMillis(800);

    /** A running total of one process. */
    private record Total(String key, String source) {}

    private final Client store;
    private final @Nullable Client nodes;
    private final @Nullable LocalCluster cluster;
    private final Map<Total, Long> previous = new HashMap<>();
    private boolean storeRead;

    /**
     * Watches the given servers.
     *
     * @param nodes asked for their CPU time if there is no local cluster; null to leave it unmeasured
     * @param cluster whose processes are on this machine
     */
    public ServerSampler(Client store, @Nullable Client nodes, @Nullable LocalCluster cluster) {
        this.store = store;
        this.nodes = nodes;
        this.cluster = cluster;
    }

    /** The growth since the last call. What a silent server did is counted when it next answers. */
    public Map<String, Long> growth() {
        Map<String, Long> growth = new TreeMap<>();
        readCpu(growth);
        if (!store.endpoints().isEmpty()) {
            answer(store.call(Request.get("/_admin/stats").within(TIMEOUT)))
                    .ifPresent(stats -> readStore(stats, growth));
        }
        return growth;
    }

    /** What the processes of one role used, in some {@link #growth}. */
    public static long cpuMillis(Map<String, Long> growth, String role) {
        return growth.getOrDefault(CPU_MILLIS + role, 0L);
    }

    /** The store's {@code requests} or {@code bytes_up}, in some {@link #growth}. */
    public static long ofStore(Map<String, Long> growth, String total) {
        return growth.getOrDefault(BLOB + total, 0L);
    }

    private void readCpu(Map<String, Long> growth) {
        readProcess("generator", ProcessHandle.current(), growth);
        if (cluster != null) {
            for (ClusterProcess member : cluster.members()) {
                member.process()
                        .ifPresent(
                                process -> readProcess(member.role().name().toLowerCase(Locale.ROOT), process, growth));
            }
        } else if (nodes != null) {
            answer(nodes.sendToUsual(Request.get("/_nodes/stats/process").within(TIMEOUT))
                            .await())
                    .ifPresent(stats -> stats.path("nodes").forEachEntry((id, node) -> {
                        JsonNode millis = node.at("/process/cpu/total_in_millis");
                        if (millis.isNumber()) add(new Total(CPU_MILLIS + "node", id), millis.asLong(), false, growth);
                    }));
        }
    }

    private void readProcess(String role, ProcessHandle process, Map<String, Long> growth) {
        process.info()
                .totalCpuDuration()
                .ifPresent(cpu ->
                        add(new Total(CPU_MILLIS + role, "pid " + process.pid()), cpu.toMillis(), false, growth));
    }

    private void readStore(JsonNode stats, Map<String, Long> growth) {
        Map<String, Long> totals = new HashMap<>();
        totals.put("requests", stats.path("requests").asLong());
        totals.put("throttled", stats.path("throttled").asLong());
        totals.put("bytes_up", stats.path("bytesIn").asLong());
        totals.put("bytes_down", stats.path("bytesOut").asLong());
        stats.path("kinds")
                .forEachEntry((kind, figures) ->
                        totals.put(kind, figures.path("requests").asLong()));
        totals.forEach((name, total) -> add(new Total(BLOB + name, "store"), total, storeRead, growth));
        storeRead = true;
    }

    /** @param zeroBefore whether a total that is new was zero at the last call, rather than unknown */
    private void add(Total total, long value, boolean zeroBefore, Map<String, Long> growth) {
        Long before = previous.put(total, value);
        if (before == null && !zeroBefore) return;
        // A total falls only when its process has started again.
        growth.merge(total.key(), before == null || value < before ? value : value - before, Long::sum);
    }

    private static Optional<JsonNode> answer(Reply reply) {
        try {
            return Optional.of(reply.json());
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
