package io.sluice.tool.load;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.NodeOptions;
import io.sluice.tool.Connection;
import io.sluice.tool.Progress;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice load}. */
@Command(
        name = "load",
        description =
                "Streams JSON Lines, plain or gzipped, into an index. Exits with 3 if a line was rejected, or a field that the load added misreads a value.")
public final class LoadCommand implements Callable<Integer> {
    private static final int NOT_ALL_AS_GIVEN = 3;

    @Parameters(
            index = "0",
            paramLabel = "INDEX",
            description = "The index or alias. A missing index is created with a dynamic mapping.")
    private String index;

    @Parameters(index = "1", paramLabel = "FILE", description = "One document a line, or - for standard input.")
    private String file;

    @Mixin
    private ItemParser parser;

    @Option(names = "--batch", description = "The most documents in one bulk.")
    private int batchSize = 1_000;

    @Option(names = "--parallel", description = "Bulks under way at once.")
    private int parallel = 8;

    @Option(names = "--rate", description = "The most documents a second; 0 for as many as the cluster takes.")
    private int rate;

    @Option(names = "--patience", defaultValue = "5m", description = "How long to retry a bulk that makes no progress.")
    private Duration patience;

    @Mixin
    private NodeOptions servers;

    private final Misreadings misreadings = new Misreadings();

    /** Whether a line has kept its exported version, and so yields to what the index has. */
    private boolean hasExportedHits;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        require(
                batchSize >= 1 && parallel >= 1 && parallel <= 256 && rate >= 0,
                "--batch must be at least 1, --parallel from 1 to 256, and --rate at least 0");
        parser.checkOptions();
        Progress progress = new Progress();
        LoadCounts tally = new LoadCounts(progress);
        try (FileInputStream in =
                        file.equals("-") ? new FileInputStream(FileDescriptor.in) : new FileInputStream(file);
                Connection connection = Connection.open(servers)) {
            JsonNode mappedBefore = mappings(connection);
            try (progress) {
                FieldTypeOrder newFields = new FieldTypeOrder(UnmappedTargets.filledBy(mappedBefore));

                TriesInDoubt doubts = new TriesInDoubt(progress::report);
                BulkSender sender = new BulkSender(new Tries(connection, patience), index, patience, tally, doubts);
                load(in, sender, new Destination(connection, sender), newFields, progress);
                doubts.awaitAll();
                if (hasExportedHits && tally.skipped.sum() > 0)
                    progress.report(
                            "ids that the index already had were left as they were. --no-keep-existing replaces them");
            } finally {
                System.out.println(tally.summary());
            }
            // A failed export often leaves an empty file, and a script must not go on to swap an alias.
            if (tally.isEmpty()) throw new IOException("the input has no documents");
            if (tally.loaded.sum() + tally.moved.sum() > 0) {
                connection.call("POST", "/" + Connection.segment(index) + "/_refresh");
                List<Misreadings.Found> found = misreadings.by(mappedBefore, mappings(connection));
                found.forEach(misreading -> progress.report(misreading.message()));
                if (found.stream().anyMatch(Misreadings.Found::failsTheLoad)) return NOT_ALL_AS_GIVEN;
            }
        }
        return tally.rejected() == 0 ? 0 : NOT_ALL_AS_GIVEN;
    }

    private JsonNode mappings(Connection connection) throws IOException, InterruptedException {
        return connection.call("GET", "/" + Connection.segment(index) + "/_mapping?ignore_unavailable=true");
    }

    private void load(
            FileInputStream in, BulkSender sender, Destination destination, FieldTypeOrder newFields, Progress progress)
            throws IOException, InterruptedException, ExecutionException {
        long size = !file.equals("-") && Files.isRegularFile(Path.of(file))
                ? in.getChannel().size()
                : 0;
        // Under a rate the lanes still fill side by side, so smaller bulks keep them from arriving as one burst.
        int bulk = rate == 0 ? batchSize : Math.clamp(rate / parallel / 4, 1, batchSize);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        List<Lane> lanes = Stream.generate(() -> new Lane(sender, destination, newFields, bulk, threads))
                .limit(parallel)
                .toList();
        try {
            Lines lines = new Lines(in);
            long dueNanos = System.nanoTime();
            for (Lines.Line line; (line = lines.next()) != null; ) {
                ItemParser.Parsed parsed = parse(line, sender.tally());
                if (parsed != null) {
                    hasExportedHits |= parsed.item().yields();
                    deal(parsed.item(), parsed.source(), newFields, lanes);
                }
                if (rate > 0) dueNanos = pace(dueNanos);
                if (line.number() % bulk == 0)
                    progress.show(size == 0 ? 0 : in.getChannel().position(), size, sender.tally()::summary);
            }
            parser.checkEnd();
            finish(newFields, lanes);
        } finally {
            threads.shutdownNow();
            for (Lane lane : lanes) lane.close();
        }
    }

    private void deal(Item item, JsonNode source, FieldTypeOrder newFields, List<Lane> lanes)
            throws ExecutionException, InterruptedException {
        misreadings.note(item.line(), source);
        Map<String, String> kinds = newFields.in(source);
        if (newFields.mustWait(kinds)) {
            finish(newFields, lanes);
            kinds = newFields.in(source);
        }
        newFields.onSending(kinds);
        lanes.get(Math.floorMod(item.id().hashCode(), parallel)).add(item, kinds.keySet());
    }

    private void finish(FieldTypeOrder newFields, List<Lane> lanes) throws ExecutionException, InterruptedException {
        for (Lane lane : lanes) lane.flush();
        for (Lane lane : lanes) lane.await();
        newFields.onAllDone();
    }

    private ItemParser.@Nullable Parsed parse(Lines.Line line, LoadCounts tally) throws IOException {
        try {
            return parser.parse(line);
        } catch (ItemParser.BadLineException e) {
            tally.reject(line.number(), String.valueOf(e.getMessage()));
            return null;
        }
    }

    /** Returns when the next line is due. Time lost to a stall is not made up for, beyond a second. */
    private long pace(long dueNanos) throws InterruptedException {
        long now = System.nanoTime();
        long wait = Math.max(dueNanos - now, -TimeUnit.SECONDS.toNanos(1));
        TimeUnit.NANOSECONDS.sleep(wait);
        return now + wait + TimeUnit.SECONDS.toNanos(1) / rate;
    }
}
