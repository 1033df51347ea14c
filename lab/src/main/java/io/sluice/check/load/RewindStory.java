package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/** Indexes, reprices and deletes listings in an index with a history, through merges and new fields, and rewinds it to random instants. */
final class RewindStory {
    private static final int REWINDS_PER_INDEX = 4;
    private static final int LISTINGS = 30;

    private final StoryContext context;
    private final SplittableRandom random;
    private final String targets;
    private int rewinds;
    private volatile boolean writing;

    RewindStory(StoryContext context, SplittableRandom random) {
        this.context = context;
        this.random = random;
        targets = context.name("rewound") + "-";
    }

    void run() {
        while (!context.ending()) {
            long createdAt = HistoryFile.now();
            String index = context.name("kept");
            context.create(index, "'settings': {'history.retention': '1h'}");
            // Once it answers, the history has begun.
            context.insist("GET", "/" + index + "/_history", "");
            long begunMillis = System.currentTimeMillis() + 1_000;
            SplittableRandom ofWrites = random.split();
            writing = true;
            try (ExecutorService writer = Executors.newVirtualThreadPerTaskExecutor()) {
                writer.execute(() -> write(index, ofWrites));
                try {
                    for (int i = 0; i < REWINDS_PER_INDEX && (i == 0 || !context.ending()); i++) {
                        StoryContext.pause(random.nextInt(2_000, 8_000));
                        if (random.nextInt(3) == 0)
                            context.anyNode().send("POST", "/" + index + "/_forcemerge?max_num_segments=1", "");
                        rewind(index, createdAt, random.nextLong(begunMillis, System.currentTimeMillis() - 500));
                    }
                } finally {
                    writing = false;
                }
            }
            context.delete(index);
            // A request that got no answer may have made an index.
            context.insist("GET", "/" + targets + "*/_settings", "")
                    .body()
                    .fieldNames()
                    .forEachRemaining(context::delete);
        }
    }

    private void rewind(String index, long createdAt, long instantMillis) {
        Answer started = context.insist(
                node -> StoryContext.send(
                        node,
                        "POST",
                        "/" + index + "/_rewind/" + targets + ++rewinds,
                        "{'to': " + instantMillis + ", 'settings': {'history.retention': -1}}"),
                answer -> answer.ok() || answer.call().status() == 400);
        String target = targets + rewinds;
        Answer last = !started.ok()
                ? started
                : context.insist(
                        node -> node.get(
                                "/_tasks/" + started.body().path("task").asText()),
                        answer -> answer.body().path("completed").asBoolean());
        String refusal = last.body().at("/error/reason").asText();
        Map<String, Long> prices = new TreeMap<>();
        if (refusal.isEmpty()) {
            last = context.insist("POST", "/" + target + "/_search?checkpoints=true", "{'size': 10000}");
            last.body()
                    .at("/hits/hits")
                    .forEach(hit -> prices.put(
                            hit.path("_id").asText(), hit.at("/_source/price").asLong()));
            context.delete(target);
        }
        Event.Call whole = new Event.Call(
                last.call().node(), createdAt, last.call().end(), last.call().status(), "");
        context.history.add(new Event.Rewind(
                whole,
                index,
                instantMillis * 1_000,
                refusal,
                last.body().findPath("max_seq_no").asLong(-1),
                prices));
    }

    private void write(String index, RandomGenerator draws) {
        List<String> ids = new ArrayList<>();
        Set<String> present = new HashSet<>();
        for (long next = 1; writing; next++, StoryContext.pause(30)) {
            String id = ids.size() < LISTINGS ? "item-" + next : ids.remove(draws.nextInt(ids.size()));
            int kind = present.contains(id) ? draws.nextInt(5) : 1;
            long price = kind == 0 ? 0 : next;
            String lines = switch (kind) {
                case 0 -> "{'delete': {'_id': '%s'}}\n".formatted(id);
                case 1 -> "{'index': {'_id': '%s'}}\n{'price': %d, 'field%d': 1}\n".formatted(id, price, next / 40);
                default -> "{'update': {'_id': '%s'}}\n{'doc': {'price': %d}}\n".formatted(id, price);
            };
            Answer answer =
                    StoryContext.send(context.anyNode(), "POST", "/" + index + "-in/_bulk?require_alias=true", lines);
            long seqNo = answer.item(0).path("_seq_no").asLong(-1);
            context.history.add(new Event.Pricing(answer.callOfItem(0), index, id, price, seqNo));
            // One that may still land must be its id's last.
            if (seqNo >= 0) ids.add(id);
            if (price == 0) present.remove(id);
            else present.add(id);
        }
    }
}
