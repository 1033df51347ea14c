package io.sluice.tool;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.NodeOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice history}. */
@Command(name = "history", description = "Shows an index's writes over time, to find the instant for a rewind.")
public final class HistoryCommand implements Callable<Integer> {
    private static final int BAR = 30;

    @Parameters(paramLabel = "INDEX", description = "The index or alias, which has index.history.retention set.")
    private String index;

    @Option(
            names = "--from",
            paramLabel = "INSTANT",
            description = "Such as 2027-01-08T14:02:00+01:00 or now-2h. By default 60 intervals back.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "INSTANT", description = "The last instant to show.")
    private String to = "now";

    @Option(names = "--interval", description = "The time that each row stands for.")
    private String interval = "1m";

    @Mixin
    private NodeOptions servers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String path = "/" + Connection.segment(index) + "/_history?to=" + Connection.segment(to) + "&interval="
                + Connection.segment(interval) + (from == null ? "" : "&from=" + Connection.segment(from));
        try (Connection connection = Connection.open(servers)) {
            print(connection.call("GET", path));
            return 0;
        }
    }

    private static void print(JsonNode history) {
        List<JsonNode> rows = history.path("writes")
                .valueStream()
                .filter(row -> total(row) > 0)
                .toList();
        long most = rows.stream().mapToLong(HistoryCommand::total).max().orElse(0);
        if (rows.isEmpty()) System.out.println("Nothing was written in that time.");
        else printRow("from", "indexed", "in place", "deleted", "");
        for (JsonNode row : rows) {
            printRow(
                    row.path("from").asText(),
                    Text.count(row.path("indexed").asLong()),
                    Text.count(row.path("changed_in_place").asLong()),
                    Text.count(row.path("deleted").asLong()),
                    "#".repeat((int) Math.ceilDiv(BAR * total(row), most)));
        }
        System.out.println(Text.printable(history.path("index").asText()) + " can be rewound to "
                + history.path("earliest").asText() + " or later. Its log takes "
                + Text.size(history.path("log_size_in_bytes").asLong()) + ".");
    }

    private static void printRow(String from, String indexed, String inPlace, String deleted, String bar) {
        System.out.println("%-24s %11s %11s %11s  %s"
                .formatted(from, indexed, inPlace, deleted, bar)
                .stripTrailing());
    }

    private static long total(JsonNode row) {
        return row.path("indexed").asLong()
                + row.path("changed_in_place").asLong()
                + row.path("deleted").asLong();
    }
}
