package io.sluice.tool;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.NodeOptions;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice rebuild}. */
@Command(
        name = "rebuild",
        description =
                "Builds a new index from a live one, and returns when that has caught up."
                        + " The rebuild goes on if this command is stopped, and the same command watches it again. Exits with 3 if the new index refuses documents.")
public final class RebuildCommand implements Callable<Integer> {
    private static final int MOST_SHOWN = 10;
    private static final int SOME_REFUSED = 3;

    @Parameters(index = "0", paramLabel = "SOURCE", description = "The live index, or its alias.")
    private String source;

    @Parameters(index = "1", paramLabel = "TARGET", description = "The new index.")
    private String target;

    @Option(
            names = "--body",
            paramLabel = "FILE",
            description = "JSON with the settings, mappings and aliases that differ from the source's.")
    private @Nullable Path bodyFile;

    @Option(names = "--shards", description = "The new number of shards.")
    private @Nullable Integer shards;

    @Option(names = "--rate", description = "The most documents to copy in a second.")
    private @Nullable Double rate;

    @Option(
            names = "--switch",
            description = "Then move the source's aliases to the new index, which ends the rebuild.")
    private boolean switches;

    @Option(names = "--accept-data-loss", description = "Switch even though the new index has refused documents.")
    private boolean acceptsLoss;

    @Option(names = "--max-wait", defaultValue = "1s", description = "For how long the switch may hold a write.")
    private Duration maxWait;

    @Mixin
    private NodeOptions servers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(rate == null || rate > 0, "--rate must be above 0");
        require(switches || !acceptsLoss, "--accept-data-loss goes with --switch");
        ObjectNode body = body();
        String path = "/" + Connection.segment(source) + "/_rebuild/" + Connection.segment(target);
        try (Connection connection = Connection.open(servers)) {
            boolean isNew = connection
                            .client()
                            .callPatiently(Request.get("/" + Connection.segment(target) + "/_alias"))
                            .status()
                    == 404;
            String task = startOrFind(connection, path, body);
            if (isNew)
                System.out.println("No rebuild into " + target + " was under way. This begins one, with "
                        + (body.has("mappings") ? "the mapping that you gave." : "the mapping of " + source + "."));
            JsonNode status = new TaskWatch(connection, task)
                    .until(now -> now.path("phase").asText().equals("following"))
                    .at("/task/status");
            System.out.println(target + " has caught up, after "
                    + Text.count(status.path("done").asLong()) + " documents and changes.");
            if (switches) {
                JsonNode leftOut = switchOver(connection, path, task);
                System.out.println("The aliases now lead to " + target + ".");
                showRefused(leftOut.size(), leftOut);
                return 0;
            }
            System.out.println(
                    "It follows " + source + " until you run this again with --switch, or cancel task " + task + ".");
            showRefused(status.path("refused").asInt(), status.path("failures"));
            return status.path("refused").asInt() == 0 ? 0 : SOME_REFUSED;
        }
    }

    /** Gives the documents that were left out. A try whose answer was lost may have switched, and the next is then refused. */
    private JsonNode switchOver(Connection connection, String path, String task)
            throws IOException, InterruptedException {
        String options = "?accept_data_loss=" + acceptsLoss + "&max_wait=" + maxWait.toMillis() + "ms";
        Reply reply = connection.client().callPatiently(Request.of("POST", path + "/_switch" + options, ""));
        if (reply.ok()) return reply.json().path("left_out");
        JsonNode status =
                connection.call("GET", "/_tasks/" + Connection.segment(task)).at("/task/status");
        if (!status.path("phase").asText().equals("switched")) throw new IOException(Connection.explain(reply));
        return status.path("failures");
    }

    private ObjectNode body() throws IOException {
        JsonNode given = bodyFile == null ? Json.object() : Json.MAPPER.readTree(Files.readAllBytes(bodyFile));
        require(
                given.isObject()
                        && (!given.has("settings") || given.get("settings").isObject()),
                "--body must hold a JSON object, as for a new index");
        ObjectNode body = (ObjectNode) given;
        if (shards != null) body.withObjectProperty("settings").put("number_of_shards", shards);
        return body;
    }

    private String startOrFind(Connection connection, String path, ObjectNode body)
            throws IOException, InterruptedException {
        String throttle = "?requests_per_second=" + (rate == null ? "-1" : rate.toString());
        Reply started = connection.client().callPatiently(Request.of("POST", path + throttle, body.toString()));
        if (!started.ok()) throw new IOException(Connection.explain(started));
        String task = started.json().path("task").asText();
        if (rate != null) connection.call("POST", "/_rebuild/" + Connection.segment(task) + "/_rethrottle" + throttle);
        return task;
    }

    private void showRefused(int count, JsonNode refused) {
        if (count == 0) return;
        System.out.println(target + " lacks the documents that it has refused, " + Text.count(count) + " in all:");
        refused.valueStream()
                .limit(MOST_SHOWN)
                .forEach(one -> System.out.println(Text.printable("  "
                        + one.path("id").asText() + "  " + one.path("reason").asText())));
    }
}
