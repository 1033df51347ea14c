package io.sluice.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Topology;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** The demo's view of each replica's lag: a table redrawn in place on a terminal, and a line a second elsewhere. */
final class LagView {
    private final PrintStream out;
    private final List<String> nodes;
    private final Topology topology;
    private final boolean terminal;
    private int linesDrawn;

    LagView(PrintStream out, List<String> nodes, Topology topology, boolean terminal) {
        this.out = out;
        this.nodes = nodes;
        this.topology = topology;
        this.terminal = terminal;
    }

    static boolean onTerminal() {
        return CommandLine.Help.Ansi.AUTO.enabled();
    }

    void show(JsonNode second, List<Map<String, Duration>> lags) {
        if (terminal) {
            drawTable(second, lags);
            return;
        }
        String shards = IntStream.range(0, lags.size())
                .mapToObj(shard -> "shard " + shard + " [" + String.join(" ", cells(shard, lags)) + "]")
                .collect(Collectors.joining(" "));
        out.printf("%3d s  lag by node: %s%n", second.path("second").asInt() + 1, shards);
    }

    /** Prints a line that stays, above the table. */
    void announce(String event) {
        erase();
        out.println(event);
    }

    private void drawTable(JsonNode second, List<Map<String, Duration>> lags) {
        List<String> lines = new ArrayList<>(List.of(row("", nodes)));
        for (int shard = 0; shard < lags.size(); shard++) lines.add(row("shard " + shard, cells(shard, lags)));
        lines.add("%d s: %d updates and %d searches in the last second"
                .formatted(
                        second.path("second").asInt() + 1,
                        second.path("updates_acknowledged").asLong(),
                        second.path("searches_answered").asLong()));
        erase();
        lines.forEach(out::println);
        linesDrawn = lines.size();
    }

    private List<String> cells(int shard, List<Map<String, Duration>> lags) {
        return nodes.stream()
                .map(node -> {
                    if (topology.copies(shard).primaries().contains(node)) return "primary";
                    Duration lag = lags.get(shard).get(node);
                    return lag == null ? "-" : "%.2fs".formatted(lag.toMillis() / 1e3);
                })
                .toList();
    }

    private static String row(String label, List<String> cells) {
        return "%-8s".formatted(label)
                + cells.stream().map(cell -> "%10s".formatted(cell)).collect(Collectors.joining());
    }

    private void erase() {
        if (linesDrawn > 0) out.print("\033[" + linesDrawn + "A\033[J");
        linesDrawn = 0;
    }
}
