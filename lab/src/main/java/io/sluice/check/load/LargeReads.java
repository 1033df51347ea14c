package io.sluice.check.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.check.history.Documents;
import io.sluice.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Many clients at once, each of which asks one node for as much as the limits allow, and is slow to read it. */
public final class LargeReads {
    private static final int CLIENTS = 64;
    private static final int MOST_IDS = 10_000;

    private LargeReads() {}

    /** Returns how often each status came. The answers are not recorded: the node only has to survive. */
    public static Map<Integer, Integer> send(Http node, Duration duration) {
        Map<Integer, Integer> statuses = new ConcurrentSkipListMap<>();
        Instant end = Instant.now().plus(duration);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < CLIENTS; i++) {
                int client = i;
                clients.execute(() -> {
                    while (Instant.now().isBefore(end)) {
                        statuses.merge(ask(node, client, Duration.between(Instant.now(), end)), 1, Integer::sum);
                        StoryContext.pause(1000);
                    }
                });
            }
        }
        return statuses;
    }

    private static int ask(Http node, int client, Duration hold) {
        if (client % 8 > 0)
            return node.sendAndStall("/" + Load.BUSY_INDEX + "/_search", "{\"size\": " + (10_000 - client) + "}", hold);
        ObjectNode body = Json.object();
        for (int i = 0; i < (client % 16 == 0 ? MOST_IDS : 400); i++)
            body.withArray("docs")
                    .addObject()
                    .put("_id", Documents.largeId(i % 30))
                    .put("routing", "" + i);
        return node.sendAndStall("/" + Load.BUSY_INDEX + "/_mget", body.toString(), hold);
    }
}
