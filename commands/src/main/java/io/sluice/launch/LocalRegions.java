package io.sluice.launch;

import static io.sluice.option.Arguments.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Two local clusters with a store each, in the folders {@code east} and {@code west}. Either may follow the other. */
record LocalRegions(Path directory) {
    private static final List<String> NAMES = List.of("east", "west");
    private static final int PORTS_EACH = 100;

    /** Those that have ever been started there. */
    List<LocalCluster> clusters() {
        return NAMES.stream().map(this::cluster).filter(LocalCluster::exists).toList();
    }

    private LocalCluster cluster(String name) {
        return new LocalCluster(directory.resolve(name));
    }

    /** A failure leaves nothing running that this has started. */
    void up(ClusterOptions options, int latencyMillis) throws IOException, InterruptedException {
        require(
                options.storeUrl == null && !options.leader.areGiven(),
                "with --regions 2, each region has a store of its own, and that is the other's leader");
        require(2 * options.nodes < PORTS_EACH, "a region can have " + (PORTS_EACH / 2 - 1) + " nodes");
        int firstPort = options.port;
        for (int region = 0; region < NAMES.size(); region++) {
            String other = NAMES.get(1 - region);
            options.namePrefix = NAMES.get(region) + "-";
            options.port = firstPort + region * PORTS_EACH;
            options.storePort = options.port + PORTS_EACH - 1;
            int otherStore = firstPort + (2 - region) * PORTS_EACH - 1;
            try {
                cluster(NAMES.get(region)).up(options, member -> {
                    List<String> arguments = new ArrayList<>(member.arguments());
                    if (member.role() == ClusterProcess.Role.STORE)
                        arguments.addAll(List.of("--far-clients", other + "-*", "--far-latency", "" + latencyMillis));
                    else
                        arguments.addAll(
                                List.of("--leader-store-url", member.url().replaceFirst("\\d+$", "" + otherStore)));
                    return member.withArguments(arguments);
                });
            } catch (IOException | InterruptedException | RuntimeException e) {
                if (region > 0) cluster(other).killAll();
                throw e;
            }
        }
    }
}
