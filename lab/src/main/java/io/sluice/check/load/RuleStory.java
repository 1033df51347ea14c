package io.sluice.check.load;

import io.sluice.check.history.Event.Step;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes an index's mapping and analysis in steps while it is written, and seldom publishes, so that any failover
 * replays writes from before a step. Each step has a field of its own, and a query that finds the documents that were
 * indexed after it. One search scores every document with a bit for each such query.
 */
final class RuleStory {
    private static final int STEPS = 10;
    private static final int WRITERS = 2;
    private static final int UPDATES = 60;
    private static final String SOURCE = "{'n': 0, " + eachStep(_ -> "'f#': 'lantern'") + "}";

    /** In each text, {@code #} is the step's number. */
    private enum Kind {
        NEW_FIELD("{'type': 'keyword'}", "{'type': 'keyword'}", "{'exists': {'field': 'f#'}}"),
        RAISED_LIMIT(
                "{'type': 'keyword', 'ignore_above': 2}",
                "{'type': 'keyword', 'ignore_above': 20}",
                "{'exists': {'field': 'f#'}}"),
        LOWERED_LIMIT(
                "{'type': 'keyword'}",
                "{'type': 'keyword', 'ignore_above': 2}",
                "{'bool': {'must_not': {'exists': {'field': 'f#'}}}}"),
        COPY("{'type': 'keyword'}", "{'type': 'keyword', 'copy_to': 'to#'}", "{'exists': {'field': 'to#'}}"),
        SUBFIELD(
                "{'type': 'keyword'}",
                "{'type': 'keyword', 'fields': {'sub': {'type': 'text'}}}",
                "{'match': {'f#.sub': 'lantern'}}"),
        ANALYSIS("{'type': 'text', 'analyzer': 'a#'}", "", "{'prefix': {'f#': 'lant'}}");

        final String before;
        final String after;
        final String probe;

        Kind(String before, String after, String probe) {
            this.before = before;
            this.after = after;
            this.probe = probe;
        }
    }

    private final StoryContext context;
    private final RandomGenerator random;
    private final String index;
    private final List<Kind> kinds;
    private final String query;
    private volatile boolean writing = true;

    RuleStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        index = context.name("rules");
        kinds = Stream.generate(
                        () -> random.nextInt(3) == 0 ? Kind.NEW_FIELD : Traffic.any(List.of(Kind.values()), random))
                .limit(STEPS)
                .toList();
        query =
                "{'bool': {'filter': {'match_all': {}}, 'should': [{'constant_score': {'filter': {'term': {'n': 1}}, 'boost': %d}}, %s]}}"
                        .formatted(
                                StoryContext.UPDATED,
                                eachStep(step -> "{'constant_score': {'filter': %s, 'boost': %d}}"
                                        .formatted(kinds.get(step).probe, 1 << step)));
    }

    void run() {
        create();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < WRITERS; i++) clients.execute(this::write);
            clients.execute(this::update);
            try {
                for (int step = 0; step < STEPS && (step == 0 || !context.ending()); step++) {
                    StoryContext.pause(random.nextInt(500, 4000));
                    take(step);
                    context.read(context.anyNode(), index, query, index, 0);
                }
            } finally {
                writing = false;
            }
        }
        context.insist(
                node -> {
                    Answer answer = context.readAll(node, index, query);
                    // A request to close it may have landed late.
                    if (answer.call().error().startsWith("index_closed")) node.send("POST", "/" + index + "/_open", "");
                    return answer;
                },
                Answer::ok);
        context.delete(index);
    }

    private void create() {
        context.create(index, """
                'settings': {'number_of_shards': 3, 'refresh_interval': '15s', 'analysis': {'filter': {%s}, 'analyzer': {%s}}},
                'mappings': {'dynamic': false, 'properties': {'n': {'type': 'long'}, %s}}""".formatted(
                        eachStep(_ -> "'cut#': {'type': 'truncate', 'length': 2}"),
                        eachStep(_ -> "'a#': {'tokenizer': 'keyword', 'filter': ['cut#']}"),
                        eachStep(step -> "'to#': {'type': 'keyword'}"
                                + (kinds.get(step) == Kind.NEW_FIELD ? "" : ", 'f#': " + kinds.get(step).before))));
    }

    private void take(int step) {
        if (kinds.get(step) != Kind.ANALYSIS) {
            String body = "{'properties': {'f#': " + kinds.get(step).after + "}}";
            context.insist(node -> change(node, step, "_mapping", body), Answer::ok);
            return;
        }
        context.insist(
                node -> {
                    node.send("POST", "/" + index + "/_close", "");
                    return change(
                            node,
                            step,
                            "_settings",
                            "{'analysis': {'filter': {'cut#': {'type': 'truncate', 'length': 6}}}}");
                },
                Answer::ok);
        context.insist("POST", "/" + index + "/_open?timeout=5s", "");
    }

    private Answer change(Http node, int step, String endpoint, String body) {
        Answer answer = StoryContext.send(
                node, "PUT", "/" + index + "/" + endpoint + "?timeout=5s", body.replace("#", "" + step));
        context.history.add(new Step(answer.call(), index, step, answer.acknowledged()));
        return answer;
    }

    private void write() {
        while (writing) {
            context.insert(context.anyNode(), index, Map.of(context.name("doc"), SOURCE));
            StoryContext.pause(100);
        }
    }

    /** An update of one number must index the whole document by the rules of its own time. */
    private void update() {
        Map<String, String> sources = new TreeMap<>();
        while (sources.size() < UPDATES) sources.put(context.name("doc"), SOURCE);
        context.bulk(context.anyNode(), index, sources, true);
        for (String id : sources.keySet()) {
            if (!writing) return;
            context.update(index, id);
            StoryContext.pause(400);
        }
    }

    private static String eachStep(IntFunction<String> text) {
        return IntStream.range(0, STEPS)
                .mapToObj(step -> text.apply(step).replace("#", "" + step))
                .collect(Collectors.joining(", "));
    }
}
