package io.sluice.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.judge.Judge;
import io.sluice.check.judge.Limits;
import io.sluice.check.judge.Verdict;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "judge", description = "Merges the records of one run, and judges them against each promise.")
final class JudgeCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "RECORD",
            description = "What every 'record' wrote, and what 'extract' wrote.")
    private List<Path> records;

    @Option(
            names = "--clock-tolerance",
            defaultValue = "100ms",
            description = "How far apart the recorders' and the store's clocks may be.")
    private Duration tolerance;

    @Option(names = "--cleanup-grace", defaultValue = "60s", description = "What the nodes ran with.")
    private Duration grace;

    @Override
    public Integer call() throws IOException {
        Verdict verdict = Judge.judge(HistoryFile.read(records), Limits.of(tolerance, grace));
        return report(verdict, Json.object().put("clock_tolerance_ms", tolerance.toMillis()));
    }

    /** Prints the violations, then one line of JSON, and returns the exit code. */
    static int report(Verdict verdict, ObjectNode run) {
        verdict.examples().forEach(System.out::println);
        System.out.println(run.setAll(verdict.toJson()).toString());
        return switch (verdict.result()) {
            case PASS -> 0;
            case VIOLATION -> 3;
            case INCOMPLETE -> 4;
        };
    }
}
