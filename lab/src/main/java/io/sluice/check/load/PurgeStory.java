package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.load.Http.Answer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Deletes by a query whose meaning its own deletes would change, while some of its matches are written again. The prefix
 * stands for the first two words, and would stand for the third once the segments of the first are gone.
 */
final class PurgeStory {
    private static final String QUERY = "{'match_phrase_prefix': {'title': {'query': 'model', 'max_expansions': 2}}}";
    private static final String ALL = "{'match_all': {}}";

    /** The first fills one page of the deletion, and the second several more. */
    private static final int[] DOCUMENTS_BY_WORD = {1_000, 4_000, 20};

    private static final int MOST_REWRITES = 20;

    private final StoryContext context;
    private final RandomGenerator random;

    PurgeStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
    }

    void run() {
        while (!context.ending()) {
            String index = context.name("purged");
            context.create(index, "'mappings': {'properties': {'title': {'type': 'text'}}}");
            if (fill(index)) purge(index);
            context.delete(index);
            if (!context.ending()) StoryContext.pause(random.nextInt(8000));
        }
    }

    /** It tries once, since a write in doubt could bring a document back at any time. */
    private boolean fill(String index) {
        for (int word = 0; word < DOCUMENTS_BY_WORD.length; word++) {
            Map<String, String> sources = new TreeMap<>();
            for (int i = 0; i < DOCUMENTS_BY_WORD[word]; i++)
                sources.put(word + "-" + i, "{'title': 'model" + word + "'}");
            if (!context.bulk(context.anyNode(), index, sources, true).values().stream()
                    .allMatch(PurgeStory::succeeded)) return false;
        }
        return true;
    }

    private void purge(String index) {
        Set<String> before = ids(index, ALL);
        Set<String> matches = ids(index, QUERY);
        CompletableFuture<Answer> deletion = CompletableFuture.supplyAsync(
                () -> StoryContext.send(
                        context.anyNode(),
                        "POST",
                        "/" + index + "/_delete_by_query?conflicts=proceed",
                        "{'query': " + QUERY + "}"),
                Thread::startVirtualThread);
        Map<String, Boolean> rewritten = new TreeMap<>();
        while (!deletion.isDone() && rewritten.size() < MOST_REWRITES) {
            String id = "1-" + random.nextInt(DOCUMENTS_BY_WORD[1]);
            // With a refresh, so that the deletion meets newer checkpoints.
            context.bulk(context.anyNode(), index, Map.of(id, "{'title': 'kept'}"), true)
                    .forEach((_, call) -> rewritten.merge(id, succeeded(call), Boolean::logicalOr));
        }
        Answer answer = deletion.join();
        long deleted = answer.body().path("deleted").asLong();
        context.history.add(
                new Event.Purge(answer.call(), index, deleted, before, matches, rewritten, ids(index, ALL)));
    }

    private Set<String> ids(String index, String query) {
        return StoryContext.marks(context.insist(
                        node -> {
                            Answer refresh = node.send("POST", "/" + index + "/_refresh", "");
                            return refresh.ok() ? StoryContext.search(node, index, query) : refresh;
                        },
                        Answer::ok))
                .keySet();
    }

    private static boolean succeeded(Call call) {
        return call.status() / 100 == 2;
    }
}
