package io.sluice.tool;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.NodeOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice drain}. */
@Command(
        name = "drain",
        description =
                "Moves every copy off a node, and returns when it is empty. The drain goes on if this command is stopped.")
public final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(500);

    @Parameters(paramLabel = "NODE", description = "The node's name.")
    private String node;

    @Option(names = "--undo", description = "End the drain, so that the node gets copies again.")
    private boolean undo;

    @Mixin
    private NodeOptions servers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String path = "/_nodes/" + Connection.segment(node) + "/_drain";
        try (Connection connection = Connection.open(servers)) {
            if (undo) {
                connection.call("DELETE", path);
                System.out.println(node + " takes copies again.");
                return 0;
            }
            long total = copies(connection.call("GET", path));
            connection.call("POST", path);
            awaitEmpty(connection, path, total);
            String health =
                    connection.call("GET", "/_cluster/health").path("status").asText();
            System.out.println(node + " is empty and can be stopped. The cluster is " + health
                    + (health.equals("green") ? "." : "; see 'sluice status'."));
            return 0;
        }
    }

    private void awaitEmpty(Connection connection, String path, long total) throws IOException, InterruptedException {
        try (Progress progress = new Progress()) {
            String shown = "";
            // One node's layout may be a moment behind another's, so a drain counts as ended only when seen twice.
            for (int notDraining = 0; notDraining < 2; Thread.sleep(POLL)) {
                JsonNode now = connection.call("GET", path);
                if (now.path("done").asBoolean()) return;
                notDraining = now.path("draining").asBoolean() ? 0 : notDraining + 1;
                String reason = now.path("reason").asText();
                if (!reason.isEmpty() && !reason.equals(shown)) {
                    progress.report(reason);
                    shown = reason;
                }
                progress.show(
                        total - copies(now),
                        total,
                        () -> "left on %s: %s primaries, %s replicas, %s"
                                .formatted(
                                        node,
                                        now.path("primaries"),
                                        now.path("replicas"),
                                        Text.size(now.path("bytes").asLong())));
            }
        }
        throw new IOException("the drain of " + node + " was ended before the node was empty");
    }

    private static long copies(JsonNode progress) {
        return progress.path("primaries").asLong() + progress.path("replicas").asLong();
    }
}
