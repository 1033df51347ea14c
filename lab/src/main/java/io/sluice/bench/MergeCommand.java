package io.sluice.bench;

import io.sluice.bench.measure.Results;
import io.sluice.bench.traffic.Part;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Adds up the records of all the parts of a run, and prints its figures.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "What each part wrote with --record.")
    private List<Path> files;

    @Override
    public Integer call() throws IOException {
        List<Results.OfPart> records = new ArrayList<>();
        for (Path file : files) records.add(Results.OfPart.read(file));
        List<String> parts = records.stream().map(Results.OfPart::part).toList();
        int count = Part.parse(parts.getFirst()).count();
        if (parts.size() != count || Set.copyOf(parts).size() != count) {
            throw new IllegalArgumentException(
                    "the run has " + count + " parts, each needed once, and these files hold " + parts);
        }
        return BenchCommand.print(records.stream()
                .map(Results.OfPart::results)
                .reduce(Results::plus)
                .orElseThrow());
    }
}
