package io.sluice.check;

import io.sluice.check.history.HistoryFile;
import io.sluice.check.history.StoreJournal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "extract",
        description = "Turns the store's journal into a small record for 'judge'. Run it on the store's machine.")
final class ExtractCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);

    @Parameters(paramLabel = "JOURNAL", description = "Of one member of the store, written with --journal-bodies.")
    private Path journal;

    @Option(names = "--out", required = true, description = "The file to write.")
    private Path out;

    @Option(
            names = "--follow",
            description =
                    "Read on as the journal grows, until SIGTERM, and delete the kept bodies that have been read.")
    private boolean follow;

    private volatile boolean stopping;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CountDownLatch written = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(written)));
        try (InputStream in = Files.newInputStream(journal);
                HistoryFile history = new HistoryFile(out)) {
            StoreJournal reader = new StoreJournal(history::add, follow);
            while (follow && !stopping) {
                reader.readOn(in);
                Thread.sleep(POLL);
            }
            reader.readOn(in);
        } finally {
            written.countDown();
        }
        return 0;
    }

    private void stop(CountDownLatch written) {
        stopping = true;
        try {
            written.await();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
