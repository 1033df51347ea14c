package io.sluice.launch;

import io.sluice.launch.ClusterProcess.Role;
import io.sluice.security.Security;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Turns options into members: names, ports, directories and command lines. */
final class ClusterPlanner {
    private final Path directory;
    private final ClusterOptions options;
    private final IntSupplier ports;

    /** @param ports gives the first node's port, then each further one */
    ClusterPlanner(Path directory, ClusterOptions options, IntSupplier ports) {
        this.directory = directory;
        this.options = options;
        this.ports = ports;
    }

    List<ClusterProcess> plan(int cores) {
        int[] httpPorts = IntStream.generate(ports).limit(options.nodes).toArray();
        List<ClusterProcess> members = new ArrayList<>();
        String storeUrl = options.storeUrl;
        if (storeUrl == null) {
            members.add(store());
            storeUrl = members.getFirst().url();
        }
        for (int i = 0; i < httpPorts.length; i++) members.add(node(i, httpPorts[i], storeUrl, cores));
        return members;
    }

    private ClusterProcess store() {
        List<String> arguments =
                new ArrayList<>(List.of("--rps", "" + options.storeRps, "--latency", options.storeLatency));
        arguments.addAll(options.storeArguments);
        return member(
                "store", Role.STORE, options.storePort > 0 ? options.storePort : ports.getAsInt(), arguments, Map.of());
    }

    private ClusterProcess node(int index, int port, String storeUrl, int cores) {
        String name = options.namePrefix + (index + 1);
        List<String> arguments = new ArrayList<>(List.of("--name", name, "--transport-port", "" + ports.getAsInt()));
        arguments.addAll(List.of("--store-url", storeUrl, "--store-rps", "" + options.storeRps));
        arguments.addAll(List.of("--stop-notice", options.stopNotice));
        if (options.bucket != null) arguments.addAll(List.of("--bucket", options.bucket));
        if (options.storeCredentials != null)
            arguments.addAll(List.of(
                    "--store-credentials",
                    options.storeCredentials.toAbsolutePath().toString()));
        if (options.zones > 0) arguments.addAll(List.of("--zone", "zone-" + (index % options.zones + 1)));
        arguments.addAll(options.leader.toArguments());
        arguments.addAll(options.nodeArguments);
        String flags = "-XX:ActiveProcessorCount=" + options.processorsPerNode(cores) + " " + options.javaOptions;
        return member(
                name,
                Role.NODE,
                port,
                arguments,
                Map.of("SLUICE_HEAP", options.heap, "SLUICE_JAVA_OPTS", flags.strip()));
    }

    private ClusterProcess member(
            String name, Role role, int port, List<String> extra, Map<String, String> environment) {
        String dataDir = directory.resolve("data").resolve(name).toString();
        List<String> arguments =
                new ArrayList<>(List.of(role.name().toLowerCase(Locale.ROOT), "--dir", dataDir, "--port", "" + port));
        arguments.addAll(extra);
        Security security = options.securityOption.security();
        if (security != null)
            arguments.addAll(
                    List.of(ClusterProcess.SECURITY, security.directory().toString()));
        String url = (security == null ? "http://" : "https://") + Ports.HOST + ":" + port;
        String log = directory.resolve("logs").resolve(name + ".log").toString();
        return new ClusterProcess(name, role, 0, url, dataDir, log, arguments, environment);
    }
}
