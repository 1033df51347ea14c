package io.sluice.bench.sale;

import io.sluice.client.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shoppers and sellers of a sale day, and what they can see of the cluster. */
public interface Crowd {
    /** Returns when the time is up, without waiting for answers, so that the next spell follows with no gap. */
    SteadyPeriod send(String name, SaleDemand demand, Duration length, @Nullable String troubledNode)
            throws IOException, InterruptedException;

    /** Of each shard of the short listings. */
    List<Topology.Copies> copies();

    List<String> readyNodes();

    boolean isGreen();
}
