package io.sluice.check;

import java.time.Duration;
import picocli.CommandLine.Option;

/** What one recorder sends. */
final class LoadOptions {
    @Option(names = "--seed", description = "Fixes the draws of requests and faults.")
    long seed = 1;

    @Option(names = "--duration", defaultValue = "2m", description = "How long the load lasts.")
    Duration duration;

    @Option(names = "--rate", description = "Requests a second.")
    int rate = 150;

    @Option(names = "--shards", description = "Shards that take writes. One more stays idle.")
    int shards = 3;

    void validate() {
        if (rate < 1 || rate > 100_000) throw new IllegalArgumentException("--rate must be from 1 to 100000");
        // One search must be able to return every document.
        if (shards < 1 || shards > 100) throw new IllegalArgumentException("--shards must be from 1 to 100");
    }
}
