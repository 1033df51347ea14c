package io.sluice.tool.export;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.Region;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;

/** What an export must know of indices that another region leads. No refresh brings them that region's writes. */
record Followers(Connection connection) {
    /** A leader publishes each write within 30 s, however seldom it refreshes. */
    private static final Duration PATIENCE = Duration.ofSeconds(45);

    private static final Duration POLL = Duration.ofMillis(250);

    /** Waits until searches see every write that was acknowledged so far. Returns whether all are cut off for good, and so are all there is. */
    boolean awaitWrites(List<String> indices) throws IOException, InterruptedException {
        long beganNanos = System.nanoTime();
        boolean allStandStill = !indices.isEmpty();
        for (String index : indices) {
            JsonNode status = statusOf(index);
            String state = status.path("status").asText();
            if (state.equals("PAUSED") && status.path("reason").asText().equals(Region.BY_OPERATOR))
                throw new IOException("[" + index + "] is paused, and may lack writes. Resume it first");
            if (state.equals("PAUSED") || state.equals("FENCED")) continue;
            allStandStill = false;
            // Release 0.6.0 cannot say.
            if (status.path("syncing_details").has("saved_age_millis")) catchUp(index, beganNanos);
        }
        return allStandStill;
    }

    private void catchUp(String index, long beganNanos) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        JsonNode saved = await(index, deadline, (status, askedNanos) -> {
            JsonNode age = status.at("/syncing_details/saved_age_millis");
            return age.isNumber() && Duration.ofMillis(age.asLong()).toNanos() < askedNanos - beganNanos;
        });
        await(index, deadline, (status, _) -> {
            JsonNode shards = status.path("shards");
            return shards.size() == saved.path("shards").size()
                    && shards.valueStream()
                            .allMatch(shard -> shard.path("searchable_seq_no").asLong()
                                    >= saved.path("shards")
                                            .path(shard.path("shard").asInt())
                                            .path("saved_seq_no")
                                            .asLong());
        });
    }

    private JsonNode await(String index, long deadlineNanos, BiPredicate<JsonNode, Long> isDone)
            throws IOException, InterruptedException {
        while (true) {
            long askedNanos = System.nanoTime();
            JsonNode status = statusOf(index);
            if (isDone.test(status, askedNanos)) return status;
            if (System.nanoTime() - deadlineNanos > 0)
                throw new IOException("[" + index + "] has not caught up with its leader, so writes may be missing");
            Thread.sleep(POLL);
        }
    }

    /** It is empty for a user who may not ask. */
    private JsonNode statusOf(String index) throws IOException, InterruptedException {
        Reply reply = connection
                .client()
                .callPatiently(Request.get("/_plugins/_replication/" + Connection.segment(index) + "/_status"));
        return reply.ok() ? reply.json() : Json.object();
    }
}
