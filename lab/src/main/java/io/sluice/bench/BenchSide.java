package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import io.sluice.bench.measure.ServerSampler;
import io.sluice.client.Client;
import io.sluice.client.NodeOptions;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/**
 * One of the local clusters that a benchmark measures in turn.
 *
 * @param store has no endpoint if the cluster has no test store
 */
record BenchSide(String name, Client client, Client store, ServerSampler sampler) {
    /** A picocli mixin. */
    static final class Options {
        @Option(
                names = "--side",
                required = true,
                paramLabel = "NAME=DIR",
                description = "A local cluster's directory. Ratios are of the first side to each other one.")
        private Map<String, Path> directories = new LinkedHashMap<>();

        @Option(names = "--rounds", description = "Turns for each side, each with new requests.")
        int rounds = 3;

        List<BenchSide> connect() {
            require(rounds >= 1, "--rounds must be at least 1");
            Vertx vertx = Vertxes.start(new VertxOptions().setUseDaemonThread(true));
            List<BenchSide> sides = new ArrayList<>();
            directories.forEach((name, directory) -> {
                TargetOptions target = new TargetOptions();
                NodeOptions nodes = NodeOptions.of(directory);
                target.servers = nodes;
                Client store = new Client(vertx, target.stores(), target.storeAccess());
                Client client = new Client(vertx, nodes.nodes(), nodes.access());
                sides.add(new BenchSide(name, client, store, new ServerSampler(store, null, nodes.cluster())));
            });
            return sides;
        }
    }

    /** Every other round is in reverse, so that no side always follows another. */
    static List<BenchSide> inTurn(List<BenchSide> sides, int round) {
        return round % 2 == 0 ? sides : sides.reversed();
    }
}
