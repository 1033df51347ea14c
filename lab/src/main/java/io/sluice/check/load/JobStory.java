package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds one to the stock of thousands of items by one job, while another copies them. Both are slow enough to meet faults. */
final class JobStory {
    private static final int ITEMS = 3_000;
    private static final String OPTIONS = "?wait_for_completion=false&requests_per_second=200";
    private static final String INDEX =
            "'settings': {'number_of_shards': %d}, 'mappings': {'properties': {'stock': {'type': 'long'}}}";

    private final Errands errands;
    private final RandomGenerator random;

    JobStory(Errands errands, RandomGenerator random) {
        this.errands = errands;
        this.random = random;
    }

    void run() {
        while (!errands.ending()) {
            String items = errands.name("restocked");
            String copies = errands.name("copied");
            errands.create(items, INDEX.formatted(2));
            errands.create(copies, INDEX.formatted(1));
            fill(items);
            Answer update = start(
                    "/" + items + "/_update_by_query" + OPTIONS + "&scroll_size=200",
                    "{'script': 'ctx._source.stock += 1'}");
            Answer copy = start(
                    "/_reindex" + OPTIONS + "&require_alias=true",
                    "{'source': {'index': '%s', 'size': 200}, 'dest': {'index': '%s-in'}}".formatted(items, copies));
            // A start that is in doubt may have begun a job, and nobody knows its id.
            if (update.ok()) follow(update, items, "/sort/0");
            if (copy.ok()) follow(copy, copies, "/_version");
            errands.delete(items);
            errands.delete(copies);
        }
    }

    /** It only creates, so that a late try changes nothing. */
    private void fill(String index) {
        String lines = IntStream.range(0, ITEMS)
                .mapToObj(id -> "{'create': {'_id': '" + id + "'}}\n{'stock': 0}\n")
                .collect(Collectors.joining());
        errands.insist(
                node -> Errands.send(node, "POST", "/" + index + "-in/_bulk?require_alias=true", lines),
                answer -> IntStream.range(0, ITEMS)
                        .map(item -> answer.callOfItem(item).status())
                        .allMatch(status -> status == 201 || status == 409));
        errands.insist("POST", "/" + index + "/_refresh", "");
    }

    private Answer start(String path, String body) {
        return errands.insist(
                node -> Errands.send(node, "POST", path, body),
                answer -> !List.of(Event.NOT_SENT, 429, 503)
                        .contains(answer.call().status()));
    }

    /** {@code times} points to what says, in a hit, how often the job wrote it. */
    private void follow(Answer started, String index, String times) {
        String task = started.body().path("task").asText();
        boolean cancels = random.nextInt(4) == 0;
        int pollsToCancel = random.nextInt(10);
        Answer state = started;
        while (!state.body().path("completed").asBoolean()) {
            errands.requireTimeLeft(state);
            if (cancels && pollsToCancel-- <= 0) errands.anyNode().send("POST", "/_tasks/" + task + "/_cancel", "");
            if (errands.ending())
                errands.anyNode().send("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", "");
            Errands.pause(1_000);
            state = errands.insist("GET", "/_tasks/" + task, "");
        }
        errands.insist("POST", "/" + index + "/_refresh", "");
        Answer all = errands.insist(
                "POST",
                "/" + index + "/_search",
                "{'size': 10000, '_source': false, 'version': true, 'sort': 'stock'}");
        Map<Integer, Integer> written = new TreeMap<>();
        all.body().at("/hits/hits").forEach(hit -> written.merge(hit.at(times).asInt(), 1, Integer::sum));
        JsonNode response = state.body().path("response");
        errands.history.add(new Event.EndedJob(
                state.call(),
                task,
                ITEMS,
                cancels,
                response.path("created").asInt() + response.path("updated").asInt(),
                response.path("version_conflicts").asInt()
                        + response.path("noops").asInt()
                        + response.path("failures").size(),
                written));
    }
}
