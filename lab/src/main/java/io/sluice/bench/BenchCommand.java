package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.bulk.FullLoadCommand;
import io.sluice.bench.bulk.StalledLoadCommand;
import io.sluice.bench.measure.Report;
import io.sluice.bench.measure.Results;
import io.sluice.json.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description =
                "Sends a marketplace's traffic to Sluice or OpenSearch, checks the answers and prints the figures.",
        sortOptions = false,
        subcommands = {
            SearchBoxCommand.class,
            HeavyMixCommand.class,
            FeedsCommand.class,
            VectorsCommand.class,
            OffersCommand.class,
            SaleDayCommand.class,
            MergeCommand.class,
            PhasesCommand.class,
            TraceCommand.class,
            FullLoadCommand.class,
            StalledLoadCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    private static final int PROGRESS_SECONDS = 5;

    @Mixin
    private TargetOptions target;

    @Mixin
    private TrafficOptions traffic;

    @Option(names = "--load-only", description = "Load and age the index, then stop.")
    private boolean loadOnly;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "When to begin the warm-up, the same for all parts.")
    private @Nullable Long startAt;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write one line of JSON for each second.")
    private @Nullable Path timelineFile;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Write the histograms and counts, for 'bench merge'.")
    private @Nullable Path recordFile;

    @Mixin
    private LoadSearch search;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        boolean alone = traffic.part().count() == 1;
        require(alone || loadOnly || traffic.reuse, "--part needs --load-only or --reuse");
        require(
                search.raise == null || (alone && !loadOnly && recordFile == null && startAt == null),
                "--find-max does not go with --part, --load-only, --record or --start-at");
        require(search.raise == null || traffic.searchBox == 0, "--find-max does not go with --search-box");
        search.validate();
        // A path that cannot be written should fail now, not after the run.
        if (recordFile != null) Files.writeString(recordFile, "");
        try (Writer timeline = timelineFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timelineFile);
                Bench bench = Bench.open(target, traffic)) {
            bench.prepare(System.err::println);
            if (loadOnly && !alone) return 0;
            bench.awaitLoaded();
            if (loadOnly) return 0;
            bench.connectMarkers();
            Period.Observer observer = row -> observe(row, timeline);
            Period.Rates rates = new Period.Rates(traffic.updatesPerSecond(), traffic.searchesPerSecond());
            if (search.raise != null) return findMax(bench, rates, observer);
            SearchBoxTraffic searchBox = traffic.searchBox > 0 ? new SearchBoxTraffic(bench) : null;
            Results results = measure(new Period(bench, rates, traffic.warmUp, start(), searchBox), observer);
            if (recordFile != null) new Results.OfPart(traffic.part().toString(), results).write(recordFile);
            return print(results);
        }
    }

    static int print(Results results) {
        Report report = new Report(results);
        System.out.println(report.text());
        System.out.println(report.json());
        return results.passed() ? 0 : 1;
    }

    /** The last line is that of the highest step within the limits, or of the last step if there is none. */
    private int findMax(Bench bench, Period.Rates first, Period.Observer observer)
            throws IOException, InterruptedException, ExecutionException {
        ArrayNode steps = Json.MAPPER.createArrayNode();
        ObjectNode shown = Json.object();
        boolean found = false;
        for (OptionalDouble factor = OptionalDouble.of(1); factor.isPresent(); ) {
            Period.Rates rates = search.ratesAt(factor.getAsDouble(), first);
            Results results = measure(
                    new Period(bench, rates, steps.isEmpty() ? traffic.warmUp : search.stepWarmUp, soon(), null),
                    observer);
            if (!results.passed()) return print(results);
            List<String> missed = search.missed(results);
            Report report = new Report(results);
            ObjectNode step = steps.addObject().put("updates", rates.updates()).put("searches", rates.searches());
            missed.forEach(step.putArray("missed")::add);
            System.out.printf("%s%n%s%n%n", step, report.text());
            step.set("report", report.json());
            found |= missed.isEmpty();
            if (missed.isEmpty() || !found) shown = report.json();
            factor = search.after(factor.getAsDouble(), missed.isEmpty());
        }
        System.out.println(shown.put("within_limits", found).<ObjectNode>set("steps", steps));
        return found ? 0 : 1;
    }

    private static Results measure(Period period, Period.Observer observer)
            throws IOException, InterruptedException, ExecutionException {
        period.run(observer);
        System.err.println("Checking that every copy has every acknowledged write");
        return period.finish();
    }

    private Instant start() {
        if (startAt == null) return soon();
        Instant start = Instant.ofEpochSecond(startAt);
        if (start.isBefore(Instant.now()))
            throw new IllegalArgumentException("--start-at " + start + " passed before this part was ready");
        return start;
    }

    /** Leaves time to set up the lanes. */
    static Instant soon() {
        return Instant.now().plusMillis(500);
    }

    private static void observe(ObjectNode row, Writer timeline) throws IOException {
        timeline.append(row.toString()).append('\n').flush();
        if ((row.path("second").asInt() + 1) % PROGRESS_SECONDS == 0) System.err.println(Report.progress(row));
    }
}
