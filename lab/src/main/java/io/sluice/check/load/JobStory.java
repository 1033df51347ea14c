package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds one to the stock of thousands of items by one job, while another copies them. Both are slow enough to meet faults. */
final class JobStory {
    private static final String OPTIONS = "?wait_for_completion=false&requests_per_second=200";
    private static final String STOCK = "/sort/0";
    private static final String VERSION = "/_version";
    private static final String INDEX =
            "'settings': {'number_of_shards': %d}, 'mappings': {'properties': {'stock': {'type': 'long'}}}";

    private final StoryContext context;
    private final RandomGenerator random;
    private final int size;

    JobStory(StoryContext context, RandomGenerator random, int size) {
        this.context = context;
        this.random = random;
        this.size = size;
    }

    void run() {
        while (!context.ending()) {
            String items = context.name("restocked");
            String copies = context.name("copied");
            context.create(items, INDEX.formatted(2));
            context.create(copies, INDEX.formatted(1));
            fill(items);
            Answer update = restock(items);
            Answer copy = copy(items, copies);
            follow(update, items, hits -> tally(hits, STOCK));
            follow(copy, copies, hits -> tally(hits, VERSION));
            context.delete(items);
            context.delete(copies);
        }
    }

    /** One job at a time goes through an alias, which a rebuild into another number of shards moves under it. */
    void runAcrossSwitches() {
        for (int round = random.nextInt(3); !context.ending(); round++) {
            String source = context.name("overtaken");
            String target = context.name("overtaken");
            String alias = source + "-in";
            context.create(source, INDEX.formatted(2));
            fill(source);
            UnaryOperator<Answer> overtake = job -> {
                context.rebuild(source, target, alias, random.nextBoolean() ? 1 : 3, /* hasty= */ true);
                return job;
            };
            switch (round % 3) {
                case 0 -> follow(overtake.apply(restock(alias)), target, hits -> tally(hits, STOCK));
                case 1 -> follow(overtake.apply(deleteAll(alias)), target, hits -> Map.of(1, size - hits.size()));
                default -> {
                    String copies = context.name("copied");
                    context.create(copies, INDEX.formatted(1));
                    follow(overtake.apply(copy(alias, copies)), copies, hits -> tally(hits, VERSION));
                    context.delete(copies);
                }
            }
            context.delete(source);
            context.delete(target);
        }
    }

    private Answer restock(String items) {
        return start(
                "/" + items + "/_update_by_query" + OPTIONS + "&scroll_size=200",
                "{'script': 'ctx._source.stock += 1'}");
    }

    private Answer deleteAll(String items) {
        return start("/" + items + "/_delete_by_query" + OPTIONS + "&scroll_size=200", "{'query': {'match_all': {}}}");
    }

    private Answer copy(String items, String copies) {
        return start(
                "/_reindex" + OPTIONS + "&require_alias=true",
                "{'source': {'index': '%s', 'size': 200}, 'dest': {'index': '%s-in'}}".formatted(items, copies));
    }

    /** It only creates, so that a late try changes nothing. */
    private void fill(String index) {
        String lines = IntStream.range(0, size)
                .mapToObj(id -> "{'create': {'_id': '" + id + "'}}\n{'stock': 0}\n")
                .collect(Collectors.joining());
        context.insist(
                node -> StoryContext.send(node, "POST", "/" + index + "-in/_bulk?require_alias=true", lines),
                answer -> IntStream.range(0, size)
                        .map(item -> answer.callOfItem(item).status())
                        .allMatch(status -> status == 201 || status == 409));
        context.insist("POST", "/" + index + "/_refresh", "");
    }

    private Answer start(String path, String body) {
        return context.insist(
                node -> StoryContext.send(node, "POST", path, body),
                answer -> !List.of(Event.NOT_SENT, 429, 503)
                        .contains(answer.call().status()));
    }

    /** {@code times} points to what says, in a hit, how often the job wrote it. */
    private static Map<Integer, Integer> tally(JsonNode hits, String times) {
        Map<Integer, Integer> written = new TreeMap<>();
        hits.forEach(hit -> written.merge(hit.at(times).asInt(), 1, Integer::sum));
        return written;
    }

    private void follow(Answer started, String index, Function<JsonNode, Map<Integer, Integer>> byTimesWritten) {
        // A start that is in doubt may have begun a job, and nobody knows its id.
        if (!started.ok()) return;
        String task = started.body().path("task").asText();
        boolean cancels = random.nextInt(4) == 0;
        int pollsToCancel = random.nextInt(10);
        Answer state = started;
        while (!state.body().path("completed").asBoolean()) {
            context.requireTimeLeft(state);
            if (cancels && pollsToCancel-- <= 0) context.anyNode().send("POST", "/_tasks/" + task + "/_cancel", "");
            if (context.ending())
                context.anyNode().send("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", "");
            StoryContext.pause(1_000);
            state = context.insist("GET", "/_tasks/" + task, "");
        }
        context.insist("POST", "/" + index + "/_refresh", "");
        Answer all = context.insist(
                "POST",
                "/" + index + "/_search",
                "{'size': 10000, '_source': false, 'version': true, 'sort': 'stock'}");
        JsonNode response = state.body().path("response");
        context.history.add(new Event.EndedJob(
                state.call(),
                task,
                size,
                cancels,
                response.path("created").asInt()
                        + response.path("updated").asInt()
                        + response.path("deleted").asInt(),
                response.path("version_conflicts").asInt()
                        + response.path("noops").asInt()
                        + response.path("failures").size(),
                byTimesWritten.apply(all.body().at("/hits/hits"))));
    }
}
