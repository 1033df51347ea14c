package io.sluice.indices.health;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.UnixOperatingSystemMXBean;
import io.sluice.json.Json;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.SearchService;
import io.sluice.search.insight.SearchCounts;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** This process's figures, in the shape of {@code _nodes/stats}. */
public final class ProcessStats {
    public static final List<String> SECTIONS = List.of("os", "process", "jvm", "breakers", "indices", "thread_pool");

    private ProcessStats() {}

    private static UnixOperatingSystemMXBean system() {
        return (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    }

    static long cpuMillis() {
        return TimeUnit.NANOSECONDS.toMillis(system().getProcessCpuTime());
    }

    static ObjectNode read(MemoryLedger ledger, SearchService searches) {
        UnixOperatingSystemMXBean system = system();
        ObjectNode stats = Json.object().put("timestamp", System.currentTimeMillis());
        ObjectNode os = stats.putObject("os");
        os.putObject("cpu")
                .put("percent", percent(system.getCpuLoad()))
                .putObject("load_average")
                .put("1m", system.getSystemLoadAverage());
        long total = system.getTotalMemorySize();
        long free = system.getFreeMemorySize();
        os.putObject("mem")
                .put("total_in_bytes", total)
                .put("free_in_bytes", free)
                .put("used_in_bytes", total - free)
                .put("used_percent", percent((double) (total - free) / total));
        stats.putObject("process")
                .put("open_file_descriptors", system.getOpenFileDescriptorCount())
                .put("max_file_descriptors", system.getMaxFileDescriptorCount())
                .putObject("cpu")
                .put("percent", percent(system.getProcessCpuLoad()))
                .put("total_in_millis", cpuMillis());
        ObjectNode jvm = stats.putObject("jvm")
                .put("uptime_in_millis", ManagementFactory.getRuntimeMXBean().getUptime());
        jvm.putObject("threads")
                .put("count", ManagementFactory.getThreadMXBean().getThreadCount());
        putMemory(jvm.putObject("mem"));
        putCollectors(jvm.putObject("gc").putObject("collectors"));
        ObjectNode breakers = stats.putObject("breakers");
        putBalance(breakers.putObject("parent"), ledger.total());
        for (MemoryLedger.Balance balance : ledger.balances()) putBalance(breakers.putObject(balance.name()), balance);
        stats.putObject("indices")
                .set(
                        "search",
                        SearchCounts.sum(
                                searches.counts().byShard().valueStream().toList()));
        stats.putObject("thread_pool").set("search", searches.threadFigures());
        return stats;
    }

    private static void putBalance(ObjectNode breaker, MemoryLedger.Balance balance) {
        breaker.put("limit_size_in_bytes", balance.limitBytes())
                .put("estimated_size_in_bytes", balance.usedBytes())
                .put("overhead", 1.0)
                .put("tripped", balance.refusals());
    }

    private static void putMemory(ObjectNode memory) {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        ObjectNode pools = memory.put("heap_used_in_bytes", heap.getUsed())
                .put("heap_used_percent", percent((double) heap.getUsed() / heap.getMax()))
                .put("heap_committed_in_bytes", heap.getCommitted())
                .put("heap_max_in_bytes", heap.getMax())
                .putObject("pools");
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getType() != MemoryType.HEAP) continue;
            String name = pool.getName().contains("Survivor") ? "survivor" : generation(pool.getName());
            pools.putObject(name)
                    .put("used_in_bytes", pool.getUsage().getUsed())
                    .put("max_in_bytes", Math.max(0, pool.getUsage().getMax()))
                    .put("peak_used_in_bytes", pool.getPeakUsage().getUsed());
        }
    }

    private static void putCollectors(ObjectNode collectors) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ObjectNode totals = collectors.withObjectProperty(generation(collector.getName()));
            totals.put("collection_count", totals.path("collection_count").asLong() + collector.getCollectionCount());
            totals.put(
                    "collection_time_in_millis",
                    totals.path("collection_time_in_millis").asLong() + collector.getCollectionTime());
        }
    }

    /** Each collector has its own words for its pools and phases. */
    private static String generation(String name) {
        return name.matches(".*(Young|Eden|Minor|Scavenge|Copy).*") ? "young" : "old";
    }

    private static long percent(double fraction) {
        return Math.round(100 * Math.max(0, fraction));
    }
}
