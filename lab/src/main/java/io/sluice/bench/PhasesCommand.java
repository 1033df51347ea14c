package io.sluice.bench;

import com.fasterxml.jackson.core.JacksonException;
import io.sluice.bench.measure.Timelines;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.zip.DataFormatException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "phases",
        description = "Adds up the timelines of a run's parts, and prints a JSON line for each phase.")
final class PhasesCommand implements Callable<Integer> {
    @Option(
            names = "--at",
            required = true,
            split = ",",
            paramLabel = "SECOND",
            description = "When each phase starts.")
    private List<Integer> starts;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "What each part wrote with --timeline.")
    private List<Path> files;

    @Override
    public Integer call() throws IOException {
        Timelines timelines = new Timelines(new TreeSet<>(starts));
        for (Path file : files) {
            try {
                for (String line : Files.readAllLines(file)) {
                    if (!line.isBlank()) timelines.add(Json.MAPPER.readTree(line));
                }
            } catch (JacksonException | DataFormatException | IllegalArgumentException | BufferUnderflowException e) {
                throw new IOException(file + " is not a file that 'bench --timeline' wrote");
            }
        }
        timelines.rows().forEach(System.out::println);
        return 0;
    }
}
