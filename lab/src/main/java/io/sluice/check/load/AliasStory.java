package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.AliasRead;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Step;
import io.sluice.check.load.Http.Answer;
import io.sluice.json.Json;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/** Builds an index, swaps an alias over to it and deletes the one before, again and again, while the alias is read. */
final class AliasStory {
    private static final int READERS = 2;

    private final StoryContext context;
    private final RandomGenerator random;
    private final String alias;
    private volatile boolean reading = true;

    AliasStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        alias = context.name("alias");
    }

    void run() {
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                build(0);
                swap(0, "");
                for (int i = 0; i < READERS; i++) {
                    readers.execute(this::search);
                    readers.execute(this::get);
                }
                for (int generation = 1; generation == 1 || !context.ending(); generation++) replace(generation);
            } finally {
                reading = false;
            }
        }
    }

    private void replace(int generation) {
        String old = index(generation - 1);
        build(generation);
        if (random.nextBoolean()) block(old);
        boolean inOneStep = generation > 1 && random.nextInt(3) == 0;
        swap(
                generation,
                inOneStep
                        ? "{'remove_index': {'index': '%s'}},".formatted(old)
                        : "{'remove': {'index': '%s', 'alias': '%s'}},".formatted(old, alias));
        if (context.delete(old)) writeDespite(Event.Ban.DELETED_INDEX, context.anyNode(), old);
        StoryContext.pause(random.nextInt(5000));
    }

    private void block(String index) {
        Http node = context.unreadyOrAnyNode();
        Answer answer = StoryContext.send(node, "PUT", "/" + index + "/_settings?timeout=5s", "{'blocks.write': true}");
        if (answer.ok()) writeDespite(Event.Ban.WRITE_BLOCK, answer.acknowledged() ? context.anyNode() : node, index);
    }

    private void writeDespite(Event.Ban ban, Http node, String index) {
        for (Call call : context.bulk(node, index, Map.of("late", "{}"), false).values())
            context.history.add(new Event.Forbidden(call, ban, index));
    }

    private void build(int generation) {
        context.create(
                index(generation),
                "'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'generation': {'type': 'long'}}}");
        Map<String, String> sources = new TreeMap<>();
        for (int id = 0; id < AliasRead.DOCUMENTS; id++) sources.put("" + id, "{'generation': " + generation + "}");
        context.insist(
                node -> context.bulk(node, index(generation), sources, true).values().stream()
                        .max(Comparator.comparing(call -> call.status() / 100 != 2))
                        .map(worst -> new Answer(worst, Json.object()))
                        .orElseThrow(),
                Answer::ok);
    }

    private void swap(int generation, String removal) {
        String body = "{'actions': [%s {'add': {'index': '%s', 'alias': '%s'}}]}"
                .formatted(removal, index(generation), alias);
        context.insist(
                node -> {
                    Answer answer = StoryContext.send(node, "POST", "/_aliases?timeout=5s", body);
                    context.history.add(new Step(answer.call(), alias, generation, answer.acknowledged()));
                    // An earlier try may have left nothing to remove.
                    return answer.call().status() == 404
                            ? node.get("/" + index(generation) + "/_alias/" + alias)
                            : answer;
                },
                Answer::ok);
    }

    private void search() {
        while (reading) {
            Answer answer = StoryContext.send(
                    context.anyNode(),
                    "POST",
                    "/" + alias + "/_search",
                    "{'size': 100, 'docvalue_fields': ['generation']}");
            Map<Integer, Integer> documents = new TreeMap<>();
            for (JsonNode hit : answer.body().at("/hits/hits"))
                documents.merge(hit.at("/fields/generation/0").asInt(-1), 1, Integer::sum);
            context.history.add(new AliasRead(answer.call(), alias, AliasRead.DOCUMENTS, documents));
            StoryContext.pause(150);
        }
    }

    /** A get takes a log interval, so with so short a pause one is nearly always on its way when an index is removed. */
    private void get() {
        while (reading) {
            Answer answer = context.anyNode().get("/" + alias + "/_doc/0");
            Map<Integer, Integer> documents =
                    answer.ok() ? Map.of(answer.body().at("/_source/generation").asInt(-1), 1) : Map.of();
            context.history.add(new AliasRead(answer.call(), alias, 1, documents));
            StoryContext.pause(answer.ok() ? 10 : 150);
        }
    }

    private String index(int generation) {
        return alias + "-" + generation;
    }
}
