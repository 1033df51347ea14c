package io.sluice.tool;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;

/** Shows the progress of a task whose status has a {@code phase}, {@code done} and {@code total}, and perhaps why it is {@code waiting}. */
public record TaskWatch(Connection connection, String task) {
    private static final Duration POLL = Duration.ofMillis(500);

    /**
     * Returns the task's last state, once it has completed or its status is good enough.
     *
     * @throws IOException if it has failed or was cancelled
     */
    public JsonNode until(Predicate<JsonNode> goodEnough) throws IOException, InterruptedException {
        try (Progress progress = new Progress()) {
            for (String shown = ""; ; Thread.sleep(POLL)) {
                JsonNode state = connection.call("GET", "/_tasks/" + Connection.segment(task));
                if (state.has("error"))
                    throw new IOException(
                            Text.printable(state.at("/error/reason").asText()));
                if (state.path("response").has("canceled")) throw new IOException("task " + task + " was cancelled");
                JsonNode status = state.at("/task/status");
                if (state.path("completed").asBoolean() || goodEnough.test(status)) return state;
                String waiting = status.path("waiting").asText();
                if (!waiting.isEmpty() && !waiting.equals(shown)) progress.report("waiting: " + waiting);
                shown = waiting;
                long done = status.path("done").asLong();
                long total = status.path("total").asLong();
                progress.show(
                        done,
                        total,
                        () -> "%s: %s of %s"
                                .formatted(status.path("phase").asText(), Text.count(done), Text.count(total)));
            }
        }
    }
}
