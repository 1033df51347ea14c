package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** A bulk load at full speed, into an index of its own that publishes only when it must. */
public final class Flood {
    private static final int CLIENTS = 6;
    private static final int DOCUMENT_BYTES = 200_000;
    private static final int DOCUMENTS_PER_BULK = 10;

    /** Half as much again as a node's heap. */
    private static final long MOST_BYTES = 1_200_000_000;

    private final StoryContext context;
    private final String index;
    private final AtomicLong acknowledgedBytes = new AtomicLong();
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean flowing = true;

    public Flood(HistoryFile history, List<Http> nodes) {
        context = new StoryContext(UUID.randomUUID().toString().substring(0, 8), history, nodes);
        index = context.name("flood");
    }

    /** Creates the index, and returns the node of its primary, or nothing if it has none in time. */
    public Optional<String> open() {
        context.end(Instant.now().plusSeconds(20));
        try {
            context.create(index, "'settings': {'refresh_interval': -1}, 'mappings': {'dynamic': false}");
            Answer copies = context.insist(
                    node -> node.get("/_cat/shards/" + index + "?format=json&s=prirep"),
                    answer -> answer.body().at("/0/state").asText().equals("STARTED"));
            return Optional.of(copies.body().at("/0/node").asText());
        } catch (StoryContext.Stuck _) {
            return Optional.empty();
        }
    }

    /** Random text is the most for the store to carry. Repeated text is the most for a heap, for its size in the log. */
    public void start(boolean compressible) {
        for (int i = 0; i < CLIENTS; i++) clients.execute(() -> pour(compressible));
    }

    public void stop() {
        flowing = false;
    }

    /** Waits for the index to take a write, reads all its ids and deletes it. Returns what happened. */
    public String audit() {
        long start = HistoryFile.now();
        context.end(Instant.now().plus(Load.RECOVERY_LIMIT));
        try {
            context.insist("PUT", "/" + index + "-in/_doc/probe?require_alias=true", "{}");
            long resumedMillis = (HistoryFile.now() - start) / 1000;
            clients.close();
            context.insist(node -> context.readAll(node, index, "{'match_all': {}}"), Answer::ok);
            context.delete(index);
            return "%d MB acknowledged, and writes resumed in %d ms. "
                    .formatted(acknowledgedBytes.get() >> 20, resumedMillis);
        } catch (StoryContext.Stuck e) {
            context.history.add(new Event.Audit(start, HistoryFile.now(), "after a flood: " + e.getMessage()));
            return "no recovery. ";
        }
    }

    private void pour(boolean compressible) {
        byte[] bytes = new byte[DOCUMENT_BYTES * 3 / 4];
        while (flowing && acknowledgedBytes.get() < MOST_BYTES) {
            Map<String, String> sources = new TreeMap<>();
            for (int i = 0; i < DOCUMENTS_PER_BULK; i++) {
                if (!compressible) ThreadLocalRandom.current().nextBytes(bytes);
                sources.put(
                        context.name("doc"), "{'pad': '" + Base64.getEncoder().encodeToString(bytes) + "'}");
            }
            if (context.insert(context.anyNode(), index, sources))
                acknowledgedBytes.addAndGet((long) DOCUMENT_BYTES * DOCUMENTS_PER_BULK);
            else StoryContext.pause(500);
        }
    }
}
