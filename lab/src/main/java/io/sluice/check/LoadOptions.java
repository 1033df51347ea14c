package io.sluice.check;

import static io.sluice.option.Arguments.require;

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
        require(rate >= 1 && rate <= 100_000, "--rate must be from 1 to 100000");
        // One search must be able to return every document.
        require(shards >= 1 && shards <= 100, "--shards must be from 1 to 100");
    }
}
