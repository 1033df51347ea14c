package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Closes or blocks an index, or moves its alias away, while bulks and deletions by query come through that alias. */
final class BarrierStory {
    private static final int WRITERS = 3;
    private static final Map<String, String> BULK =
            IntStream.range(0, 100).boxed().collect(Collectors.toMap(id -> "" + id, _ -> "{}"));

    /** {@code @} is the index, and {@code #} the one that takes over its alias. */
    private record Change(String method, String path, String body) {}

    private static final List<Change> CHANGES = List.of(
            new Change("POST", "/@/_close", ""),
            new Change("PUT", "/@/_settings", "{'blocks.write': true}"),
            new Change(
                    "POST",
                    "/_aliases",
                    "{'actions': [{'remove': {'index': '@', 'alias': '@-in'}}, {'add': {'index': '#', 'alias': '@-in'}}]}"));

    private final StoryContext context;
    private final RandomGenerator random;
    private final String heir;
    private volatile boolean writing;

    BarrierStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        heir = context.name("heir");
    }

    void run() {
        context.create(heir, "'settings': {}");
        while (!context.ending()) {
            String index = context.name("barred");
            context.create(index, "'settings': {'number_of_shards': 2}");
            String uuid = context.insist("GET", "/" + index + "/_settings", "")
                    .body()
                    .requiredAt("/" + index + "/settings/index/uuid")
                    .asText();
            writing = true;
            try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < WRITERS; i++) clients.execute(() -> write(index));
                if (random.nextBoolean()) clients.execute(() -> purge(index));
                try {
                    StoryContext.pause(random.nextInt(500, 3000));
                    bar(index, uuid);
                    // A node that has missed the change gets time to show it.
                    StoryContext.pause(1000);
                } finally {
                    writing = false;
                }
            }
            context.delete(index);
        }
    }

    private void bar(String index, String uuid) {
        Change change = Traffic.any(CHANGES, random);
        Answer answer = StoryContext.send(
                context.unreadyOrAnyNode(),
                change.method(),
                change.path().replace("@", index) + "?timeout=5s",
                change.body().replace("@", index).replace("#", heir));
        if (answer.acknowledged()) context.history.add(new Event.Barrier(answer.call(), change.path(), uuid));
    }

    private void write(String index) {
        while (writing) {
            context.bulk(context.anyNode(), index, BULK, false);
            StoryContext.pause(100);
        }
    }

    private void purge(String index) {
        while (writing) {
            StoryContext.send(
                    context.anyNode(),
                    "POST",
                    "/" + index + "-in/_delete_by_query?conflicts=proceed",
                    "{'query': {'match_all': {}}}");
            StoryContext.pause(300);
        }
    }
}
