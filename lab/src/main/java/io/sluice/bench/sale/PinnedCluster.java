package io.sluice.bench.sale;

import io.sluice.launch.AllowedCores;
import io.sluice.launch.ClusterOptions;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A throwaway local cluster with each node held to some cores. This process and the store keep the rest: at least a sixth, and a
 * third if they must send an overload. It needs Linux.
 */
public final class PinnedCluster implements AutoCloseable {
    static final int ZONES = 3;
    private static final int GROUP_SIZE = 4;
    private static final String PIN = """
            taskset -pc "$CORES" $$ >/dev/null
            if [[ -n ${LAUNCHER:-} && $1 == node ]]; then exec env -u BASH_ENV -u SLUICE_CLASSPATH "$LAUNCHER" "$@"; fi
            """;

    private final SaleOptions options;
    private final Path directory;
    private final LocalCluster processes;
    private final List<Integer> nodesCores;
    private final int firstNodes;
    private final int mostNodes;
    private final int coresPerNode;
    private final Map<String, List<Integer>> coresByNode = new ConcurrentHashMap<>();
    private final Map<Long, Duration> cpuByPid = new HashMap<>();
    private final Thread killOnExit = new Thread(this::killAll);
    private long sampledNanos = System.nanoTime();

    public PinnedCluster(SaleOptions options) throws IOException, InterruptedException {
        this.options = options;
        this.directory = options.directory.toAbsolutePath().normalize();
        this.processes = new LocalCluster(directory);
        List<Integer> cores = AllowedCores.read();
        int spare = cores.size() - Math.max(1, cores.size() / (isOverloaded() ? 3 : 6));
        this.firstNodes = options.nodes > 0 ? options.nodes : GROUP_SIZE * Math.clamp(spare / GROUP_SIZE, 1, 3);
        this.mostNodes = firstNodes + (options.rows.contains(Scenario.SALE) || isRamped() ? mostAddedNodes() : 0);
        this.coresPerNode = options.nodeCores > 0 ? options.nodeCores : Math.max(1, spare / mostNodes);
        int own = cores.size() - Math.min(spare, mostNodes * coresPerNode);
        this.nodesCores = cores.size() == 1 ? cores : cores.subList(own, cores.size());
        String self = "" + ProcessHandle.current().pid();
        Process pinning = new ProcessBuilder("taskset", "-apc", listOf(cores.subList(0, own)), self)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        if (pinning.waitFor() != 0) throw new IOException("taskset cannot hold this process to its cores");
    }

    public void start() throws IOException, InterruptedException {
        Files.createDirectories(directory);
        Files.writeString(directory.resolve("pin.sh"), PIN);
        List<String> arguments = new ArrayList<>(List.of(
                "--nodes=" + firstNodes,
                "--port=" + options.port,
                "--zones=" + ZONES,
                "--processors=" + coresPerNode,
                "--store-rps=" + storeCap()));
        arguments.addAll(options.upArguments);
        Runtime.getRuntime().addShutdownHook(killOnExit);
        processes.up(
                ClusterOptions.parse(arguments),
                member -> member.role() == ClusterProcess.Role.NODE ? pin(member) : member);
    }

    public LocalCluster processes() {
        return processes;
    }

    public Path directory() {
        return directory;
    }

    /** That run at once, in the chosen rows. */
    public int mostNodes() {
        return mostNodes;
    }

    public int groups() {
        return firstNodes / GROUP_SIZE;
    }

    /** Ten requests a second for each node, as in the full cluster. */
    int storeCap() {
        return 10 * Math.max(12, firstNodes);
    }

    int coresPerNode() {
        return coresPerNode;
    }

    boolean sharesCores(int nodes) {
        return nodes * coresPerNode > nodesCores.size();
    }

    private boolean isOverloaded() {
        return options.rows.contains(Scenario.OVERLOAD) || options.rows.contains(Scenario.SLOW_GROUP);
    }

    private boolean isRamped() {
        return options.rows.contains(Scenario.RAMP);
    }

    /** The sale doubles the nodes that hold replicas, and the ramp may triple them. */
    private int mostAddedNodes() {
        return (isRamped() ? 2 : 1) * (firstNodes - groups());
    }

    /** Starts none of them. */
    public List<String> defineAddedNodes() throws IOException {
        List<ClusterProcess> members = new ArrayList<>(processes.members());
        ClusterProcess model = processes.nodes().getFirst();
        List<String> names = new ArrayList<>();
        for (int index = firstNodes; index < firstNodes + mostAddedNodes(); index++) {
            String name = "node-" + (index + 1);
            int port = options.port + 20 + 2 * index;
            String data = Path.of(model.dataDir()).resolveSibling(name).toString();
            List<String> arguments = new ArrayList<>(model.arguments());
            Map<String, Object> own = Map.of(
                    "--name",
                    name,
                    "--dir",
                    data,
                    "--port",
                    port,
                    "--transport-port",
                    port + 1,
                    "--zone",
                    zoneOf(name));
            own.forEach((option, value) -> arguments.set(arguments.indexOf(option) + 1, value.toString()));
            arguments.addAll(options.addedNodeArguments);
            String url = model.url().replace(":" + model.port(), ":" + port);
            String log = Path.of(model.log()).resolveSibling(name + ".log").toString();
            members.add(pin(new ClusterProcess(
                    name, ClusterProcess.Role.NODE, 0, url, data, log, arguments, model.environment())));
            names.add(name);
        }
        processes.define(members);
        return names;
    }

    /** For its next start. As in production, it tells the balancer before it stops. */
    void makeSearchOnly(String node) throws IOException {
        List<String> arguments = new ArrayList<>(processes.member(node).arguments());
        int notice = arguments.indexOf("--stop-notice");
        arguments.subList(notice, notice + 2).clear();
        if (!arguments.contains("--search-only")) arguments.add("--search-only");
        processes.setArguments(node, arguments);
    }

    static String zoneOf(String node) {
        return "zone-" + ((Integer.parseInt(node.substring("node-".length())) - 1) % ZONES + 1);
    }

    /** Runs busy processes on each of a node's cores, until the result is closed or this process ends. */
    AutoCloseable starve(String node, int rivals) throws IOException {
        List<Process> busy = new ArrayList<>();
        for (int core : coresOf(node)) {
            for (int i = 0; i < rivals; i++)
                busy.add(new ProcessBuilder("taskset", "-c", "" + core, "sh", "-c", "while kill -0 $PPID; do :; done")
                        .start());
        }
        return () -> busy.forEach(Process::destroyForcibly);
    }

    /** The cores that each running node has kept busy since the last call. */
    public Map<String, Double> takeUsedCores() {
        long now = System.nanoTime();
        Map<String, Double> used = new TreeMap<>();
        for (ClusterProcess node : processes.nodes()) {
            node.process().flatMap(process -> process.info().totalCpuDuration()).ifPresent(cpu -> {
                Duration before = Objects.requireNonNullElse(cpuByPid.put(node.pid(), cpu), Duration.ZERO);
                used.put(node.name(), (double) cpu.minus(before).toNanos() / (now - sampledNanos));
            });
        }
        sampledNanos = now;
        return used;
    }

    /** The share of those nodes' cores that was used, by them or by nodes that share the cores. */
    double busyShare(Collection<String> nodes, Map<String, Double> usedCores) {
        Map<Integer, Double> byCore = new HashMap<>();
        usedCores.forEach(
                (node, used) -> coresOf(node).forEach(core -> byCore.merge(core, used / coresPerNode, Double::sum)));
        return nodes.stream()
                .flatMap(node -> coresOf(node).stream())
                .mapToDouble(core -> byCore.getOrDefault(core, 0.0))
                .average()
                .orElse(0);
    }

    @Override
    public void close() throws IOException {
        killAll();
        Runtime.getRuntime().removeShutdownHook(killOnExit);
        if (!Files.exists(directory.resolve("data"))) return;
        try (Stream<Path> data = Files.walk(directory.resolve("data"))) {
            for (Path path : data.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
        }
    }

    private void killAll() {
        try {
            processes.killAll();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot stop the cluster in " + directory, e);
        }
    }

    /** Bash reads that file before the launcher, which then sizes the JVM for those cores. */
    private ClusterProcess pin(ClusterProcess node) {
        int first = coresByNode.size() * coresPerNode;
        List<Integer> cores = IntStream.range(first, first + coresPerNode)
                .mapToObj(place -> nodesCores.get(place % nodesCores.size()))
                .toList();
        coresByNode.put(node.name(), cores);
        Map<String, String> environment = new HashMap<>(node.environment());
        environment.put("BASH_ENV", directory.resolve("pin.sh").toString());
        environment.put("CORES", listOf(cores));
        if (options.launcher != null)
            environment.put("LAUNCHER", options.launcher.toAbsolutePath().toString());
        return new ClusterProcess(
                node.name(), node.role(), 0, node.url(), node.dataDir(), node.log(), node.arguments(), environment);
    }

    private List<Integer> coresOf(String node) {
        return Objects.requireNonNull(coresByNode.get(node));
    }

    private static String listOf(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
