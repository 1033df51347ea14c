package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.load.Http.Answer;
import io.sluice.error.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sellers list items through an alias and look for them at once on any node, while quick rebuilds move that alias. */
final class SwitchStory {
    private static final int ITEMS_IN_A_BULK = 4;

    /** So few that one search has all their ids. */
    private static final int MOST_BULKS = 2_000;

    private static final long MILLIS_BETWEEN_BULKS = 150;

    private final StoryContext context;
    private final String first;
    private final String alias;

    SwitchStory(StoryContext context) {
        this.context = context;
        first = context.name("switched");
        alias = first + "-in";
    }

    void run(SplittableRandom random) {
        context.create(first, "'settings': {'number_of_shards': 3}");
        var last = CompletableFuture.supplyAsync(this::switchInTurn, Thread::startVirtualThread);
        StoryContext.overlap(MOST_BULKS, MILLIS_BETWEEN_BULKS, last::isDone, random, this::sell);
        String index = Failures.await(last);
        Answer refresh = context.insist("POST", "/" + index + "/_refresh", "");
        context.insist(
                node -> context.read(
                        node, index, "{'match_all': {}}", first, refresh.call().start()),
                Answer::ok);
        context.delete(index);
    }

    /** Returns the index that has the alias in the end. */
    private String switchInTurn() {
        String source = first;
        for (int shards : List.of(1, 3, 2, 1)) {
            if (context.ending()) break;
            String target = context.name("switched");
            context.rebuild(source, target, alias, shards, /* hasty= */ true);
            context.delete(source);
            source = target;
        }
        return source;
    }

    private void sell(RandomGenerator random) {
        List<String> ids = Stream.generate(() -> context.name("item"))
                .limit(ITEMS_IN_A_BULK)
                .toList();
        StringBuilder lines = new StringBuilder();
        for (String id : ids) lines.append(move(id, random));
        boolean byToken = random.nextInt(3) > 0;
        String path = "/" + alias + "/_bulk?require_alias=true&" + (byToken ? "token=true" : "refresh=wait_for");
        Answer bulk = StoryContext.send(context.anyNode(), "POST", path, lines.toString());
        List<String> written = new ArrayList<>();
        for (int i = 0; i < ids.size(); i++) {
            Call call = bulk.callOfItem(2 * i + 1);
            context.history.add(new Event.Attempt(call, first, ids.get(i)));
            if (call.status() / 100 == 2) written.add(ids.get(i));
        }
        if (written.isEmpty()) return;
        String staleness = random.nextBoolean() ? "&max_staleness=5m" : "";
        lookFor(
                bulk.item(1).path("_index").asText(),
                written,
                byToken ? "?token=" + bulk.body().required("token").asText() + staleness : "");
    }

    /** As a feed moves an item to another seller. If the two keys come to share a shard, the delete must still be first. */
    private static String move(String id, RandomGenerator random) {
        return "{'delete': {'_id': '%1$s', 'routing': '%2$d'}}\n{'index': {'_id': '%1$s', 'routing': '%3$d'}}\n{}\n"
                .formatted(id, random.nextInt(100), random.nextInt(100));
    }

    private void lookFor(String index, List<String> ids, String token) {
        String body = "{'query': {'ids': {'values': ['" + String.join("', '", ids) + "']}}}";
        Answer search = StoryContext.send(context.anyNode(), "POST", "/" + alias + "/_search" + token, body);
        if (!search.ok()) return;
        List<String> found = search.body().at("/hits/hits").findValuesAsText("_id");
        context.history.add(new Event.ReadBack(search.call(), index, !token.isEmpty(), ids, found));
    }
}
