package io.sluice.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.memory.MemoryLedger;
import io.sluice.memory.MemoryLedger.Balance;

/** The series of each account and cache in a node's ledger. */
public final class MemoryMetrics {
    private MemoryMetrics() {}

    /** Call it once the node's parts have opened their accounts. */
    public static void register(MeterRegistry meters, MemoryLedger ledger) {
        for (Balance opened : ledger.balances()) {
            String name = opened.name();
            Gauge.builder("sluice.memory.used.bytes", () -> ledger.balance(name).usedBytes())
                    .description("Heap that an account or a cache holds")
                    .tag("account", name)
                    .register(meters);
            FunctionCounter.builder(
                            "sluice.memory.refusals",
                            ledger,
                            _ -> ledger.balance(name).refusals())
                    .description("Times that an account had no room")
                    .tag("account", name)
                    .register(meters);
        }
        Gauge.builder("sluice.memory.limit.bytes", () -> ledger.total().limitBytes())
                .description("What all accounts together may hold before they are refused")
                .register(meters);
    }
}
