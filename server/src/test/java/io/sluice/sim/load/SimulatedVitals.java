package io.sluice.sim.load;

import io.sluice.search.laggard.Vitals;
import io.sluice.sim.World;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Those of a simulated host. */
record SimulatedVitals(World world, Processors processors, BooleanSupplier killed) implements Vitals {
    @Override
    public long nanos() {
        return world.now() * 1_000;
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        world.after(delayNanos / 1_000, () -> {
            if (!killed.getAsBoolean()) processors.run(0, Processors.USUAL_WEIGHT, task);
        });
    }

    @Override
    public long busyNanos() {
        return (long) (processors.usedMicros() * 1_000 / processors.cores);
    }

    @Override
    public CompletableFuture<?> exercise(long cpuNanos) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        processors.run((double) cpuNanos / 1_000, Processors.USUAL_WEIGHT, () -> done.complete(true));
        return done;
    }
}
