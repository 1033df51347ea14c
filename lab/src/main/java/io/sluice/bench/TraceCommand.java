package io.sluice.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.runtime.Trace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trace",
        description =
                "Sums up the steps in one node's flight recording, and prints a JSON line for each phase and step.")
final class TraceCommand implements Callable<Integer> {
    /** Each is 4% wider than the last. bench/fleet-steps.py adds up those of all nodes. */
    private static final int BUCKETS_PER_DOUBLING = 16;

    @Option(
            names = "--at",
            required = true,
            split = ",",
            paramLabel = "UNIX_SECONDS",
            description = "When each phase starts. Earlier steps are left out.")
    private List<Long> starts;

    @Parameters(paramLabel = "FILE", description = "What 'jcmd PID JFR.dump' wrote.")
    private Path file;

    private static final class Step {
        final Map<Long, Long> buckets = new TreeMap<>();
        /** Each one's calls, and their microseconds together. */
        final Map<String, long[]> peers = new TreeMap<>();

        long micros;

        void add(Duration took, @Nullable String peer) {
            long more = Math.max(1, took.toNanos() / 1_000);
            micros += more;
            buckets.merge(Math.round(BUCKETS_PER_DOUBLING * Math.log((double) more) / Math.log(2)), 1L, Long::sum);
            if (peer == null) return;
            long[] totals = peers.computeIfAbsent(peer, _ -> new long[2]);
            totals[0]++;
            totals[1] += more;
        }
    }

    @Override
    public Integer call() throws IOException {
        read().forEach((start, steps) -> steps.forEach((name, step) -> {
            ObjectNode row = Json.object().put("time", start).put("step", name).put("micros", step.micros);
            System.out.println(row.putPOJO("buckets", step.buckets).putPOJO("peers", step.peers));
        }));
        return 0;
    }

    private Map<Long, Map<String, Step>> read() throws IOException {
        NavigableSet<Long> sorted = new TreeSet<>(starts);
        Map<Long, Map<String, Step>> phases = new TreeMap<>();
        try (RecordingFile recording = new RecordingFile(file)) {
            while (recording.hasMoreEvents()) {
                RecordedEvent event = recording.readEvent();
                Long start = sorted.floor(event.getEndTime().getEpochSecond());
                if (start == null) continue;
                Map<String, Step> steps = phases.computeIfAbsent(start, _ -> new TreeMap<>());
                switch (event.getEventType().getName()) {
                    case Trace.EVENT ->
                        steps.computeIfAbsent(event.getString("step").toLowerCase(Locale.ROOT), _ -> new Step())
                                .add(event.getDuration("took"), event.getString("peer"));
                    case "jdk.GCPhasePause" ->
                        steps.computeIfAbsent("gc_pause", _ -> new Step()).add(event.getDuration(), null);
                    default -> {}
                }
            }
        }
        return phases;
    }
}
