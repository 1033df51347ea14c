package io.sluice.launch;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.sluice.json.Json;
import io.sluice.launch.ClusterProcess.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A cluster's directory. All state is in its cluster.json, so any number of commands and threads may act on it. */
public final class LocalCluster {
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(60);
    /** When all nodes leave together there is nobody to hand over to, and acknowledged writes are already safe. */
    private static final Duration DOWN_LIMIT = Duration.ofSeconds(5);

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Contents(List<ClusterProcess> processes) {}

    private interface Change {
        void run() throws IOException;
    }

    private final Path directory;
    private final Path file;

    public LocalCluster(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        this.file = this.directory.resolve("cluster.json");
    }

    /** Starts every member, on the data of an earlier run if there is any. A failure leaves nothing running. */
    public void up(ClusterOptions options) throws IOException, InterruptedException {
        up(options, member -> member);
    }

    /** As above, where {@code adjust} may change how each member is run. It is given them in the order of starting. */
    public void up(ClusterOptions options, UnaryOperator<ClusterProcess> adjust)
            throws IOException, InterruptedException {
        options.validate();
        Files.createDirectories(directory);
        exclusively(() -> {
            if (exists()
                    && members().stream().anyMatch(member -> member.process().isPresent())) {
                throw new IllegalStateException(
                        "a cluster is running in " + directory + "; stop it with 'sluice down'");
            }
            int cores = Runtime.getRuntime().availableProcessors();
            save(new ClusterPlanner(directory, options, Ports.startingAt(options.port))
                    .plan(cores).stream().map(adjust).toList());
            spawn(member -> member.role() != Role.NODE);
        });
        try {
            awaitReady(member -> member.role() != Role.NODE);
            exclusively(() -> spawn(member -> member.role() == Role.NODE));
            awaitReady(member -> member.role() == Role.NODE);
        } catch (IOException | InterruptedException | RuntimeException e) {
            killAll();
            throw e;
        }
    }

    /** Gives a new directory these members, and starts none of them. */
    public void define(List<ClusterProcess> members) throws IOException {
        Files.createDirectories(directory);
        exclusively(() -> save(members));
    }

    /** For a member's next start. */
    public void setArguments(String name, List<String> arguments) throws IOException {
        exclusively(() -> save(members().stream()
                .map(member -> member.name().equals(name) ? member.withArguments(arguments) : member)
                .toList()));
    }

    /** Stops the nodes, then what they depend on. */
    public void down() throws IOException, InterruptedException {
        stop(nodes(), "TERM", DOWN_LIMIT);
        stop(members(), "TERM", DOWN_LIMIT);
    }

    /** Leaves nothing running, even if the cluster never started. */
    public void killAll() throws IOException, InterruptedException {
        if (exists()) stop(members(), "KILL", STOP_LIMIT);
    }

    /** Starts a stopped member again, and returns once it listens. */
    public ClusterProcess start(String name) throws IOException, InterruptedException {
        ClusterProcess started = launch(name);
        Processes.await(started, Processes::listens, Instant.now().plus(START_LIMIT));
        return started;
    }

    /** As {@link #start}, without the wait. */
    public ClusterProcess launch(String name) throws IOException, InterruptedException {
        ClusterProcess stopped = member(name);
        Processes.awaitEnd(stopped, Instant.now().plusSeconds(2));
        // A killed process counts as ended while its last threads, and so its sockets, may still be there.
        Instant patience = Instant.now().plusSeconds(15);
        while (stopped.process().isEmpty()
                && !Ports.isFree(stopped.port())
                && Instant.now().isBefore(patience)) Thread.sleep(50);
        exclusively(() -> {
            if (member(name).process().isPresent()) throw new IllegalStateException(name + " is already running");
            if (!Ports.isFree(stopped.port())) {
                throw new IllegalStateException("another program has taken " + name + "'s port, " + stopped.port());
            }
            spawn(member -> member.name().equals(name));
        });
        return member(name);
    }

    /** Waits until the chosen members are ready, which for a node means that it has joined. */
    public void awaitReady(Predicate<ClusterProcess> chosen) throws InterruptedException {
        Instant deadline = Instant.now().plus(START_LIMIT);
        for (ClusterProcess member : members()) {
            if (chosen.test(member)) Processes.await(member, Processes::isReady, deadline);
        }
    }

    /** A crash: SIGKILL. Returns once the process is gone. */
    public void kill(String name) throws IOException, InterruptedException {
        stop(List.of(member(name)), "KILL", STOP_LIMIT);
    }

    /** A planned stop: SIGTERM. Returns once the process is gone. */
    public void terminate(String name) throws IOException, InterruptedException {
        stop(List.of(member(name)), "TERM", STOP_LIMIT);
    }

    public void pause(String name) throws IOException, InterruptedException {
        Processes.signal(member(name), "STOP");
    }

    public void resume(String name) throws IOException, InterruptedException {
        Processes.signal(member(name), "CONT");
    }

    /** Whether a cluster was ever started in the directory. */
    public boolean exists() {
        return Files.exists(file);
    }

    public List<ClusterProcess> members() {
        if (!exists()) throw new IllegalStateException("no cluster in " + directory + ": it has no cluster.json");
        try {
            return Json.MAPPER.readValue(file.toFile(), Contents.class).processes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }

    public List<ClusterProcess> members(Role role) {
        return members().stream().filter(member -> member.role() == role).toList();
    }

    public List<ClusterProcess> nodes() {
        return members(Role.NODE);
    }

    public ClusterProcess member(String name) {
        List<ClusterProcess> members = members();
        return members.stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no process is named '%s'; there are %s"
                        .formatted(
                                name, members.stream().map(ClusterProcess::name).toList())));
    }

    private static void stop(List<ClusterProcess> members, String signal, Duration patience)
            throws IOException, InterruptedException {
        List<ClusterProcess> running =
                members.stream().filter(member -> member.process().isPresent()).toList();
        for (ClusterProcess member : running) {
            Processes.signal(member, signal);
            // A paused process acts on SIGTERM only once it runs again.
            Processes.signal(member, "CONT");
        }
        Instant deadline = Instant.now().plus(patience);
        for (ClusterProcess member : running) {
            if (Processes.awaitEnd(member, deadline)) continue;
            Processes.signal(member, "KILL");
            if (!Processes.awaitEnd(member, Instant.now().plus(STOP_LIMIT))) {
                throw new IllegalStateException(member.name() + " (pid " + member.pid() + ") survived SIGKILL");
            }
        }
    }

    /** Saves each pid at once, so that {@code down} finds it even if the launcher is interrupted. */
    private void spawn(Predicate<ClusterProcess> chosen) throws IOException {
        List<ClusterProcess> members = new ArrayList<>(members());
        for (int i = 0; i < members.size(); i++) {
            if (!chosen.test(members.get(i))) continue;
            members.set(i, Processes.spawn(members.get(i)));
            save(members);
        }
    }

    private void save(List<ClusterProcess> members) throws IOException {
        Path next = directory.resolve("cluster.json.next");
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(next.toFile(), new Contents(members));
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void exclusively(Change change) throws IOException {
        // A file lock belongs to the whole process, so its threads take turns first.
        synchronized (LocalCluster.class) {
            try (FileChannel lock = FileChannel.open(
                    directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lock.lock();
                change.run();
            }
        }
    }
}
