package io.sluice.check;

import io.sluice.check.history.HistoryFile;
import io.sluice.check.history.StoreJournal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "extract",
        description = "Turns the store's journal into a small record for 'judge'. Run it on the store's machine.")
final class ExtractCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "JOURNAL",
            description = "One for each member of the store, written with --journal-bodies.")
    private List<Path> journals;

    @Option(names = "--out", required = true, description = "The file to write.")
    private Path out;

    @Override
    public Integer call() throws IOException {
        extract(journals, out);
        return 0;
    }

    static void extract(List<Path> journals, Path out) throws IOException {
        try (HistoryFile history = new HistoryFile(out)) {
            StoreJournal.read(journals).forEach(history::add);
        }
    }
}
