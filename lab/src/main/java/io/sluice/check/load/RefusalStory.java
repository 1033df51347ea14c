package io.sluice.check.load;

import io.sluice.check.history.Event.Attempt;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Reading;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Sends requests that would each leave a new name in the catalog: a field, an alias or an index. Most are wrong in some
 * other part, and faults make the cluster refuse more. None that is refused may leave its name.
 */
final class RefusalStory {
    private static final Pattern MARK = Pattern.compile("check-mark-[\\w-]+");
    private static final int ATTEMPTS_PER_READING = 30;
    private static final int MOST_ATTEMPTS = 5000;
    private static final long CATALOG_AGE_MICROS = 30_000_000;

    /** {@code @} is the story's index, and {@code #} the mark. */
    private record Request(String method, String path, String body) {}

    private static final Request SOUND_WRITE = new Request("PUT", "/@/_doc/#", "{'#': 1}");

    private static final List<Request> REQUESTS = List.of(
            SOUND_WRITE,
            SOUND_WRITE,
            new Request("PUT", "/@/_doc/#", "{'#': 1, 'number': 'none'}"),
            new Request("PUT", "/@/_doc/#", "{'#': 1, 'word': '" + "x".repeat(33_000) + "'}"),
            new Request("PUT", "/@/_create/taken", "{'#': 1}"),
            new Request("PUT", "/@/_doc/taken?if_seq_no=999999&if_primary_term=1", "{'#': 1}"),
            new Request("POST", "/@/_update/absent", "{'doc': {'#': 1}}"),
            new Request("POST", "/@/_update/taken", "{'doc': {'#': 1, 'number': 'none'}}"),
            // The second item is refused only because of the first.
            new Request("POST", "/@/_bulk", "{'index': {'_id': '#'}}\n{}\n{'create': {'_id': '#'}}\n{'#': 1}\n"),
            new Request("PUT", "/@/_mapping?timeout=5s", "{'properties': {'#': {'type': 'long'}}}"),
            new Request("PUT", "/@/_mapping", "{'properties': {'#': {'type': 'long'}, 'number': {'type': 'text'}}}"),
            new Request(
                    "POST",
                    "/_aliases",
                    "{'actions': [{'add': {'index': '@', 'alias': '#'}}, {'add': {'index': '@-none', 'alias': '#'}}]}"),
            new Request("PUT", "/@/_settings", "{'query.default_field': '#', 'number_of_shards': 7}"),
            new Request("PUT", "/#", "{'mappings': {'properties': {'a': {'type': 'none'}}}}"),
            new Request("PUT", "/#", "{'aliases': {'@': {}}}"));

    private final StoryContext context;
    private final RandomGenerator random;
    private final String index;

    RefusalStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        index = context.name("refusals");
    }

    void run() {
        context.create(index, """
                'settings': {'mapping.total_fields.limit': 10000},
                'mappings': {'properties': {'number': {'type': 'long'}, 'word': {'type': 'keyword'}}}""");
        context.insist("PUT", "/" + index + "-in/_doc/taken?require_alias=true", "{}");
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int sent = 1; sent < MOST_ATTEMPTS && !context.ending(); sent++) {
                Request request = Traffic.any(REQUESTS, random);
                clients.execute(() -> attempt(request));
                if (sent % ATTEMPTS_PER_READING == 0) clients.execute(() -> read(context.anyNode()));
                StoryContext.pause(400);
            }
        }
        context.insist(this::read, Answer::ok);
    }

    private void attempt(Request request) {
        String mark = context.name("mark");
        UnaryOperator<String> fill = text -> text.replace("@", index).replace("#", mark);
        Answer answer = StoryContext.send(
                context.anyNode(), request.method(), fill.apply(request.path()), fill.apply(request.body()));
        Call call = request.path().endsWith("_bulk") ? answer.callOfItem(1) : answer.call();
        context.history.add(new Attempt(call, Attempt.CATALOG, mark, answer.acknowledged()));
    }

    private Answer read(Http node) {
        Answer answer = node.get("/check-refusals-*,check-mark-*");
        Map<String, Integer> marks = new TreeMap<>();
        MARK.matcher(answer.body().toString()).results().forEach(found -> marks.put(found.group(), 0));
        if (answer.ok())
            context.history.add(
                    new Reading(answer.call(), Attempt.CATALOG, answer.call().start() - CATALOG_AGE_MICROS, marks));
        return answer;
    }
}
