package io.sluice.check;

import static io.sluice.option.Arguments.require;

import io.sluice.check.fault.FaultKind;
import io.sluice.check.fault.Faults;
import io.sluice.check.fault.Machine;
import io.sluice.check.fault.Rig;
import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.judge.Judge;
import io.sluice.check.judge.Limits;
import io.sluice.check.judge.Verdict;
import io.sluice.check.load.Http;
import io.sluice.check.load.Load;
import io.sluice.check.load.Refeed;
import io.sluice.json.Json;
import io.sluice.launch.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description =
                "Starts a cluster, breaks it under load, and judges what clients and the store saw against each promise.",
        subcommands = {RecordCommand.class, ExtractCommand.class, JudgeCommand.class})
public final class CheckCommand implements Callable<Integer> {
    private static final int CLEANUP_GRACE_PERIODS = 10;

    private static final int RESTING_GRACE_PERIODS = 3;

    @Mixin
    private LoadOptions load;

    @Option(
            names = "--dir",
            description = "A new or empty directory for the cluster and the evidence. Default: a temporary one.")
    private @Nullable Path chosenDirectory;

    @Option(names = "--nodes", description = "Number of nodes, at least 3.")
    private int nodes = 5;

    @Option(names = "--port", description = "The first port; 0 for any free ones.")
    private int port;

    @Option(
            names = "--cleanup-grace",
            defaultValue = "3s",
            description = "The nodes' option. Short, so that cleanup runs.")
    private Duration grace;

    @Option(names = "--faults", split = ",", description = "Only these, of: ${COMPLETION-CANDIDATES}.")
    private List<FaultKind> only = new ArrayList<>();

    @Option(names = "--without", split = ",", description = "Faults to leave out.")
    private List<FaultKind> without = new ArrayList<>();

    @Option(
            names = "--quick-compiler",
            description =
                    "Run the nodes without the optimizing compiler. That spares cores, and misses bugs of its making.")
    private boolean quickCompiler;

    @Option(
            names = "--feed",
            description = "Also feed an index at full speed, so that primaries are spread. It needs about ten cores.")
    private boolean feed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        load.validate();
        require(nodes >= 3, "--nodes must be at least 3");
        Path directory = emptyDirectory();
        Path clients = directory.resolve("clients.jsonl");
        Path store = directory.resolve("store.jsonl");
        Limits limits = Limits.of(Duration.ZERO, grace);
        say("seed " + load.seed + ", evidence in " + directory);
        try (PortBlock ports = port == 0 ? PortBlock.reserve() : null;
                HistoryFile history = new HistoryFile(clients);
                Machine machine = new Machine(directory, history);
                Rig rig = new Rig(directory, history)) {
            run(rig, history, ports == null ? port : ports.first());
            awaitCleanup(rig, machine, history, limits);
            try (HistoryFile stored = new HistoryFile(store)) {
                rig.storeEvents().forEach(stored::add);
            }
        }
        Verdict verdict = Judge.judge(HistoryFile.read(List.of(clients, store)), limits);
        if (verdict.result() == Verdict.Result.PASS) IOUtils.rm(directory.resolve("data"));
        return JudgeCommand.report(
                verdict, Json.object().put("seed", load.seed).put("seconds", load.duration.toSeconds()));
    }

    private void run(Rig rig, HistoryFile history, int firstPort) throws IOException, InterruptedException {
        List<FaultKind> kinds = Arrays.stream(FaultKind.values())
                .filter(kind -> (only.isEmpty() || only.contains(kind)) && !without.contains(kind))
                .toList();
        rig.start(
                nodes,
                List.of(
                        "--port=" + firstPort,
                        "--heap=768m",
                        "--processors=2",
                        // Searches then take the paths of large segments, and from eight nodes on those of large
                        // clusters.
                        "--java-opts=-Dsluice.relay.groups=2 -Dsluice.search.eager=" + (load.seed % 4 != 0)
                                + (quickCompiler ? " -XX:TieredStopAtLevel=1" : ""),
                        "--node-arg=--cleanup-grace=" + grace.toMillis() + "ms",
                        "--node-arg=--replace-after=15s",
                        "--node-arg=--slow-start=10s",
                        "--node-arg=--warm-up-rounds=2",
                        "--store-arg=--seed=" + load.seed),
                kinds);
        Load clients = new Load("check", history, rig.nodes(), load.shards);
        Refeed refeed = feed ? new Refeed(history, rig.nodes()) : null;
        if (refeed != null) refeed.start();
        say("load and faults for " + load.duration.toSeconds() + " s");
        try (Faults _ = new Faults(rig, kinds, load.seed, CheckCommand::say)) {
            clients.run(load.seed, load.rate, load.duration);
        }
        say("healed; waiting for recovery");
        rig.reviveCrashed();
        if (refeed != null) say(refeed.audit());
        clients.audit();
        clients.outwaitLostViews();
    }

    /** Time in which the machine is overloaded does not count, up to as much again. */
    private void awaitCleanup(Rig rig, Machine machine, HistoryFile history, Limits limits)
            throws IOException, InterruptedException {
        say("waiting for cleanup");
        long start = HistoryFile.now();
        long allowed = CLEANUP_GRACE_PERIODS * limits.grace();
        long overloadedBefore = machine.overloadedMicros();
        while (HistoryFile.now() - start < allowed + Math.min(allowed, machine.overloadedMicros() - overloadedBefore)
                && !isCleanAndAtRest(rig, limits)) Thread.sleep(grace.dividedBy(3));
        history.add(new Event.Quiet(start, HistoryFile.now(), rig.unfinishedUploads()));
        for (Http node : rig.nodes())
            node.metric("sluice_request_memory_used_bytes")
                    .ifPresent(bytes -> history.add(new Event.Held(node.name(), bytes)));
        rig.reviveCrashed();
    }

    /** A bucket can be clean for a moment and then not, since files are stored again after two grace periods. */
    private static boolean isCleanAndAtRest(Rig rig, Limits limits) throws IOException, InterruptedException {
        long restingSince = HistoryFile.now() - RESTING_GRACE_PERIODS * limits.grace();
        List<Event> events = rig.storeEvents();
        return events.stream()
                        .noneMatch(event -> event instanceof Event.Stored stored
                                && !stored.probesTheStore()
                                && stored.time() > restingSince)
                && Judge.garbage(events, limits).isEmpty()
                && rig.unfinishedUploads() == 0;
    }

    private Path emptyDirectory() throws IOException {
        if (chosenDirectory == null) return Files.createTempDirectory("sluice-check-");
        try (Stream<Path> files = Files.list(Files.createDirectories(chosenDirectory))) {
            require(files.findAny().isEmpty(), chosenDirectory + " is not empty");
        }
        return chosenDirectory.toAbsolutePath().normalize();
    }

    private static void say(String progress) {
        System.out.println(LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS) + " " + progress);
    }
}
