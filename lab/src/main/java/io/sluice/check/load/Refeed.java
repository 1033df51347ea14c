package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A feed that sends the same ids again and again at full speed, beside the main traffic and its faults. It fills a writer, so that
 * the primaries of its group are spread, the main traffic's among them.
 */
public final class Refeed {
    private static final int CLIENTS = 8;
    private static final int BULKS_OF_A_CLIENT = 5;
    private static final int BULK = 200;
    private static final int WORDS = 300;

    private final StoryContext context;
    private final String index;

    /** Each write's external version is its lap. */
    private final Map<String, Integer> acknowledgedLaps = new ConcurrentHashMap<>();

    private final AtomicLong acknowledged = new AtomicLong();
    private final AtomicInteger secondsSpread = new AtomicInteger();
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean flowing = true;

    public Refeed(HistoryFile history, List<Http> nodes) {
        context = new StoryContext(UUID.randomUUID().toString().substring(0, 8), history, nodes);
        index = context.name("refeed");
    }

    public void start() {
        context.create(
                index,
                "'settings': {'number_of_shards': 4, 'number_of_replicas': 2},"
                        + " 'mappings': {'properties': {'text': {'type': 'text'}}}");
        IntStream.range(0, CLIENTS).forEach(client -> clients.execute(() -> feed(client)));
        clients.execute(this::watch);
    }

    private void feed(int client) {
        for (int turn = 0; flowing; turn++) {
            int lap = 1 + turn / BULKS_OF_A_CLIENT;
            int first = (client * BULKS_OF_A_CLIENT + turn % BULKS_OF_A_CLIENT) * BULK;
            String lines = IntStream.range(first, first + BULK)
                    .mapToObj(id ->
                            "{'index': {'_id': '%d', 'version': %d, 'version_type': 'external'}}\n{'text': '%s'}\n"
                                    .formatted(id, lap, anyText()))
                    .collect(Collectors.joining());
            Answer answer =
                    StoryContext.send(context.anyNode(), "POST", "/" + index + "-in/_bulk?require_alias=true", lines);
            int taken = 0;
            for (int item = 0; item < BULK; item++) {
                if (answer.callOfItem(item).status() / 100 != 2) continue;
                acknowledgedLaps.put(Integer.toString(first + item), lap);
                taken++;
            }
            acknowledged.addAndGet(taken);
            if (taken < BULK) StoryContext.pause(300);
        }
    }

    private static String anyText() {
        return ThreadLocalRandom.current()
                .ints(WORDS, 0, 100_000)
                .mapToObj(word -> Integer.toString(word, Character.MAX_RADIX))
                .collect(Collectors.joining(" "));
    }

    private void watch() {
        long atFirst = countWriters();
        for (; flowing; StoryContext.pause(1_000)) {
            if (countWriters() > atFirst) secondsSpread.incrementAndGet();
        }
    }

    private long countWriters() {
        return context.anyNode()
                .get("/_cat/shards/" + index + "?format=json")
                .body()
                .valueStream()
                .filter(copy -> copy.path("prirep").asText().equals("p") && copy.hasNonNull("node"))
                .map(copy -> copy.get("node"))
                .distinct()
                .count();
    }

    /** Ends the feed, looks for every acknowledged write and deletes the index. Returns what happened. */
    public String audit() {
        flowing = false;
        clients.close();
        long start = HistoryFile.now();
        context.end(Instant.now().plus(Load.RECOVERY_LIMIT));
        String trouble;
        try {
            context.insist("POST", "/" + index + "/_refresh", "");
            Answer all = context.insist(
                    "POST",
                    "/" + index + "/_search?allow_partial_search_results=false",
                    "{'size': 10000, '_source': false, 'version': true}");
            trouble = compareWith(all.body().at("/hits/hits"));
            context.delete(index);
        } catch (StoryContext.Stuck e) {
            trouble = String.valueOf(e.getMessage());
        }
        if (!trouble.isEmpty())
            context.history.add(new Event.Audit(start, HistoryFile.now(), "after a feed: " + trouble));
        return "the feed had %,d writes acknowledged, and more writers than at first for about %d s"
                .formatted(acknowledged.get(), secondsSpread.get());
    }

    private String compareWith(JsonNode hits) {
        Map<String, Integer> found = new HashMap<>();
        for (JsonNode hit : hits) {
            if (found.put(hit.path("_id").asText(), hit.path("_version").asInt()) != null)
                return "a search finds " + hit.path("_id") + " twice";
        }
        return acknowledgedLaps.entrySet().stream()
                .filter(write -> found.getOrDefault(write.getKey(), 0) < write.getValue())
                .map(write -> "id %s was acknowledged at version %d, and is at %s"
                        .formatted(write.getKey(), write.getValue(), found.get(write.getKey())))
                .findFirst()
                .orElse("");
    }
}
