package io.sluice.tool;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.NodeOptions;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sluice rewind}. */
@Command(
        name = "rewind",
        description =
                "Makes a new index as another was at an instant of its history. The rewind goes on if this command is stopped.")
public final class RewindCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "SOURCE",
            description = "The index or alias, which has index.history.retention set.")
    private String source;

    @Parameters(index = "1", paramLabel = "TARGET", description = "The index to make.")
    private String target;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "INSTANT",
            description = "Such as 2027-01-08T14:02:00+01:00 or now-10m. 'sluice history' helps to find it.")
    private String to;

    @Mixin
    private NodeOptions servers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Connection connection = Connection.open(servers)) {
            String path = "/" + Connection.segment(source) + "/_rewind/" + Connection.segment(target);
            String task = connection
                    .call(
                            "POST",
                            path,
                            Json.object().put("to", fixedInstant(connection)).toString())
                    .path("task")
                    .asText();
            JsonNode unsure = new TaskWatch(connection, task).until(_ -> false).at("/response/clock_went_back");
            System.out.println(target + " is " + source + " as it was at " + to + ".");
            if (!unsure.isMissingNode())
                System.out.println("The clocks of the shards " + unsure
                        + " passed that instant more than once. Check what they hold.");
            return 0;
        }
    }

    /** The request may be sent twice, and is known for a repeat only by its instant. So the cluster's clock settles {@code now} first. */
    private String fixedInstant(Connection connection) throws IOException, InterruptedException {
        if (!to.startsWith("now")) return to;
        String span = "?interval=1ms&from=" + Connection.segment(to) + "&to=" + Connection.segment(to);
        return connection
                .call("GET", "/" + Connection.segment(source) + "/_history" + span)
                .at("/writes/0/from")
                .asText();
    }
}
