package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.control.FakeOrigin;
import io.sluice.coordinator.CoordinatorServer;
import io.sluice.coordinator.CoordinatorSettings;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * What a controller costs: {@code ControllerDrill DIRECTORY PORT NODES SHARDS}. The controller has a process of its own, and
 * takes office with a cold JVM. So has the coordinator. This process has all other nodes. Everything uses TLS.
 */
public final class ControllerDrill {
    private static final long WINDOW_MILLIS = 20_000;

    private final DrillNode.Site site;
    private final int size;
    private final List<DrillNode> nodes = new ArrayList<>();
    private final Set<String> convicted = ConcurrentHashMap.newKeySet();
    private final AtomicLong layouts = new AtomicLong();
    private Process controller;
    private Process coordinator;

    private ControllerDrill(DrillNode.Site site, int size) {
        this.site = site;
        this.size = size;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        int port = Integer.parseInt(arguments[1]);
        Security security = SecurityFiles.generate(directory.resolve("security"), List.of());

        var drill =
                new ControllerDrill(new DrillNode.Site(security, "127.0.0.1:" + port), Integer.parseInt(arguments[2]));
        int status = 0;
        try {
            drill.run(Integer.parseInt(arguments[3]));
        } catch (IllegalStateException e) {
            System.out.println(e.getMessage());
            status = 1;
        }
        Runtime.getRuntime().halt(status);
    }

    private void run(int shards) throws Exception {
        startCoordinator();
        Thread.sleep(5_000);
        // The election is a queue, so the measured node is second in it. With the last name, it is no group's writer.
        DrillNode first = new DrillNode(site, size, size);
        controller = spawn(Measured.class, site.security(), site.coordinator(), "" + size, "" + shards);
        await(() -> first.cluster.layout().nodes().size() == 2);
        for (int i = 0; i < size - 1; i++) nodes.add(new DrillNode(site, i, size));
        await(() -> first.cluster.layout().nodes().size() == size + 1);
        first.cluster.admin().drain(first.name, true, FakeOrigin.patient()).join();
        site.createIndex(shards);
        await(() -> layout().shards().size() == shards && isSettled());
        nodes.getFirst().cluster.onChange(layout -> {
            layouts.incrementAndGet();
            nodes.stream().filter(node -> !layout.isAlive(node.name)).forEach(node -> convicted.add(node.name));
        });

        String measured = PlannedCluster.name(size - 1);
        measure("takes office", () -> {
            first.close();
            await(() -> nodes.stream()
                    .allMatch(node -> node.cluster.layout().controller().equals(measured)));
        });
        requireNoneConvicted();
        // Past the removal of the first controller's node, and most of the compiling.
        Thread.sleep(65_000);
        measure("no fault", () -> {});
        DrillNode writer = nodes.stream()
                .skip(1)
                .filter(node -> layout().nodes().get(node.name).seat().writer())
                .findFirst()
                .orElseThrow();
        measure("a writer killed", () -> kill(List.of(writer)));
        measure(
                "a zone killed",
                () -> kill(nodes.stream()
                        .filter(node -> layout().nodes().get(node.name).zone().equals("zone-1"))
                        .toList()));

        // Every session connects again at once. It comes last, since another node may then take office.
        List<String> live =
                nodes.stream().map(node -> node.name).filter(layout()::isAlive).toList();
        convicted.clear();
        coordinator.destroyForcibly().waitFor();
        startCoordinator();
        Thread.sleep(2 * WINDOW_MILLIS);
        System.out.print("after a restart of the coordinator, ");
        convicted.retainAll(live);
        requireNoneConvicted();
    }

    private void startCoordinator() throws IOException {
        coordinator =
                spawn(Coordinator.class, site.security(), site.coordinator().split(":", -1)[1]);
    }

    private void requireNoneConvicted() {
        System.out.println("live nodes taken for dead: " + convicted.size());
        if (!convicted.isEmpty()) throw new IllegalStateException("no live node should be");
    }

    /** Its first argument is the security folder, beside which it has its log. */
    private static Process spawn(Class<?> main, Security security, String... arguments) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.add(security.directory().toString());
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(security.directory()
                        .resolveSibling(main.getSimpleName() + ".log")
                        .toFile())
                .start();
    }

    private static void endWithParent() throws IOException {
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    private void kill(List<DrillNode> victims) {
        victims.forEach(victim -> Thread.startVirtualThread(victim::close));
        await(() -> victims.stream().noneMatch(victim -> layout().isAlive(victim.name)) && isSettled());
    }

    private Layout layout() {
        return nodes.getFirst().cluster.layout();
    }

    private boolean isSettled() {
        Layout layout = layout();
        return layout.shards().values().stream()
                .allMatch(shard -> shard.primary() != null
                        && layout.isAlive(shard.primary())
                        && shard.loading().stream().noneMatch(layout::isAlive));
    }

    /** The figures are for a fixed window that starts with the event. */
    private void measure(String event, Runnable happen) throws InterruptedException {
        long start = System.nanoTime();
        Duration cpu = cpu();
        long bytes = bytes();
        long layoutsBefore = layouts.get();
        happen.run();
        long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        Thread.sleep(Math.max(0, WINDOW_MILLIS - tookMillis));
        System.out.printf(
                "%4d nodes, %-16s %5d ms; in %d s: %5d ms of CPU, %6d KB sent, %3d layouts%n",
                size,
                event + ":",
                tookMillis,
                WINDOW_MILLIS / 1_000,
                cpu().minus(cpu).toMillis(),
                (bytes() - bytes) / 1_000,
                layouts.get() - layoutsBefore);
    }

    private Duration cpu() {
        return controller.info().totalCpuDuration().orElseThrow();
    }

    private long bytes() {
        return nodes.stream().mapToLong(DrillNode::bytesReceived).sum();
    }

    private static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) throw new IllegalStateException("the cluster did not settle");
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    static final class Coordinator {
        private Coordinator() {}

        static void main(String[] arguments) throws IOException {
            Path security = Path.of(arguments[0]);
            var server = new CoordinatorServer(new CoordinatorSettings(
                    security.resolveSibling("zk"),
                    "127.0.0.1",
                    Integer.parseInt(arguments[1]),
                    0,
                    List.of(),
                    new Security(security)));
            Executors.newSingleThreadExecutor().submit(() -> {
                server.run();
                return true;
            });
            endWithParent();
        }
    }

    /** The controller's process. */
    static final class Measured {
        private Measured() {}

        static void main(String[] arguments) throws IOException {
            var site = new DrillNode.Site(new Security(Path.of(arguments[0])), arguments[1]);
            int size = Integer.parseInt(arguments[2]);
            site.createIndex(Integer.parseInt(arguments[3]));
            // Its copies load only once their shards have an owner, and the real owners are in the other process.
            site.catalog()
                    .index()
                    .shardIds()
                    .forEach(shard -> site.bucket().owners.put(shard, new FakeReplication.Owner(1, null, true)));
            new DrillNode(site, size - 1, size);
            endWithParent();
        }
    }
}
