package io.sluice.check.fault;

import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http;
import io.sluice.launch.ClusterOptions;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.ClusterProcess.Role;
import io.sluice.launch.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A local cluster whose processes reach each other only through a {@link Network}. Clients reach them directly. */
public final class Rig implements Closeable {
    static final String STORE = "store";
    /** Only these, since libfaketime slows a process. */
    static final List<String> NODES_WITH_SETTABLE_CLOCKS = List.of("node-1", "node-2");

    private static final String ADVERTISE = "--advertise=";
    private static final Duration ADMIN_PATIENCE = Duration.ofSeconds(3);

    private static final Pattern UPLOAD_KEY = Pattern.compile("<Upload><Key>(?!probes(/|%2F))");

    final LocalCluster cluster;
    final Network network;
    final WallClocks clocks;
    final Twins twins;
    final HistoryFile history;
    private final Path directory;
    private final Path journal;
    private final List<ClusterProcess> services = new ArrayList<>();
    private final List<String> storeRules = new ArrayList<>();
    private final Set<String> claimed = new HashSet<>();
    private final Thread killOnExit = new Thread(this::killAll);
    private @Nullable SmallDisk smallDisk;
    private @Nullable JournalFollower follower;

    /** The directory must be absolute. */
    public Rig(Path directory, HistoryFile history) {
        this.history = history;
        this.directory = directory;
        cluster = new LocalCluster(directory);
        network = new Network(port -> SocketOwners.find(cluster.nodes(), port));
        clocks = new WallClocks(directory);
        twins = new Twins(directory, network);
        journal = directory.resolve("store-journal.jsonl");
    }

    /** Starts the cluster, with options of {@code sluice up}, and with what those faults need. */
    public void start(int nodes, List<String> options, List<FaultKind> faults)
            throws IOException, InterruptedException {
        List<String> all = new ArrayList<>(
                List.of("--nodes=" + nodes, "--store-arg=--journal=" + journal, "--store-arg=--journal-bodies"));

        all.addAll(options);
        Runtime.getRuntime().addShutdownHook(killOnExit);
        if (faults.contains(FaultKind.FULL_DISK)) smallDisk = new SmallDisk(directory.resolve("small-disk"));
        cluster.up(ClusterOptions.parse(all), member -> {
            ClusterProcess wired = wire(member, faults.contains(FaultKind.CLOCK_JUMP));
            return smallDisk != null && member.name().equals("node-" + nodes) ? smallDisk.host(wired) : wired;
        });
        follower = new JournalFollower(
                journal,
                () -> admin(STORE).get("/_admin/health").ok()
                        ? cluster.member(STORE).pid()
                        : 0);
    }

    /** What the store has done so far. Call it only once the faults have ended. */
    public List<Event> storeEvents() throws IOException {
        return Objects.requireNonNull(follower).events();
    }

    /** That of the last node. */
    SmallDisk smallDisk() {
        return Objects.requireNonNull(smallDisk);
    }

    /** A process's data, as this process can reach it. */
    Path disk(String name) {
        Path disk = Path.of(cluster.member(name).dataDir());
        return smallDisk != null && disk.equals(smallDisk.dataDirectory(name)) ? smallDisk.fromOutside(disk) : disk;
    }

    public List<Http> nodes() {
        return cluster.nodes().stream()
                .map(node -> new Http(node.name(), node.url()))
                .toList();
    }

    /** Those under {@code probes/} are left out, as objects there are: they have 20 minutes, whatever the grace period. */
    public long unfinishedUploads() throws IOException, InterruptedException {
        return UPLOAD_KEY.matcher(store().text("/sluice?uploads")).results().count();
    }

    /** Records each process that has ended by itself, and starts it again. */
    public synchronized void reviveCrashed() throws IOException, InterruptedException {
        for (ClusterProcess member : cluster.members()) {
            if (claimed.contains(member.name()) || member.process().isPresent()) continue;
            history.add(new Event.Crash(HistoryFile.now(), member.name(), member.logTail(5)));
            launch(List.of(member.name()));
        }
    }

    /** Starts stopped processes, and waits out the instants at each exec when they look as if they had ended. */
    void launch(List<String> names) throws IOException, InterruptedException {
        for (String name : names) cluster.launch(name);
        Thread.sleep(1000);
    }

    /** Gives a stopped node another address for the other nodes. Clients keep theirs, as behind a load balancer. */
    void readdress(String name) throws IOException {
        List<String> arguments = new ArrayList<>(cluster.member(name).arguments());
        arguments.replaceAll(argument -> argument.startsWith(ADVERTISE)
                ? ADVERTISE + network.move(argument.substring(ADVERTISE.length()))
                : argument);
        cluster.setArguments(name, arguments);
    }

    /** Overwrites an object in the bucket. */
    void damage(String key) {
        Http.Answer answer = store().send("PUT", "/sluice/" + key, "damaged");
        if (!answer.ok()) throw new IllegalStateException("cannot damage " + key + ": " + answer);
    }

    /** Reserves processes, all or none, for a fault that stops or pauses them. */
    synchronized boolean claim(List<String> names) {
        return Collections.disjoint(claimed, names) && claimed.addAll(names);
    }

    synchronized void release(List<String> names) {
        names.forEach(claimed::remove);
    }

    List<String> names(Role role) {
        return cluster.members(role).stream().map(ClusterProcess::name).toList();
    }

    /** A node, for questions that are not worth a long wait. */
    Http admin(String name) {
        return new Http(name, cluster.member(name).url(), ADMIN_PATIENCE);
    }

    /** Changes the list of the store's fault rules, and gives it to the store if that is running. */
    void changeStoreRules(Consumer<List<String>> change) {
        synchronized (storeRules) {
            change.accept(storeRules);
            var call = store().send("PUT", "/_admin/faults", "{\"rules\": " + storeRules + "}")
                    .call();
            if (call.status() / 100 == 4)
                throw new IllegalStateException("the store refuses " + storeRules + ": " + call);
        }
    }

    @Override
    public void close() throws IOException {
        if (follower != null) follower.close();
        if (!services.isEmpty()) killAll();
        if (smallDisk != null) smallDisk.close();
        Runtime.getRuntime().removeShutdownHook(killOnExit);
        network.close();
        clocks.close();
    }

    private Http store() {
        return new Http(STORE, cluster.member(STORE).url());
    }

    private void killAll() {
        try {
            twins.killAll();
            cluster.killAll();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot stop the cluster", e);
        }
    }

    /** The store comes first, so each node can be given its own way to it. */
    private ClusterProcess wire(ClusterProcess member, boolean settableClocks) {
        if (member.role() != Role.NODE) {
            services.add(member);
            return member;
        }
        List<String> arguments = new ArrayList<>(member.arguments());
        for (ClusterProcess service : services) {
            String address = service.url().split("//", -1)[1];
            String proxy = network.proxy(service.name(), service.port(), member.name());
            arguments.replaceAll(argument -> argument.replaceAll(address + "\\b", proxy));
        }
        int transportPort = Integer.parseInt(arguments.get(arguments.indexOf("--transport-port") + 1));
        arguments.add(ADVERTISE + network.proxy(member.name(), transportPort, null));
        Map<String, String> environment = new HashMap<>(member.environment());
        if (settableClocks && NODES_WITH_SETTABLE_CLOCKS.contains(member.name()))
            environment.putAll(clocks.environment(member.name()));
        return new ClusterProcess(
                member.name(), member.role(), 0, member.url(), member.dataDir(), member.log(), arguments, environment);
    }
}
