package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Attempt;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Reading;
import io.sluice.check.load.Http.Answer;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Clients ask for the removal of something, give that up, and then add it through any node. It must stay. */
final class GivingUpStory {
    /** So few that one search has all their ids. */
    private static final int ROUNDS_PER_INDEX = 2_000;

    private static final long MILLIS_BETWEEN_ROUNDS = 250;

    /** A write's 30 s, the 2 s for which a link may hold it up, and some slack. */
    private static final long WRITE_LIFE_MILLIS = 35_000;

    private static final long CHANGE_LIFE_MILLIS = 1_000;
    private static final long DELIVERY_MILLIS = 300;
    private static final long LATE_MILLIS = 1_200;

    /** More than a socket holds, so that the kernel cannot date it. */
    private static final String PADDING = " ".repeat(200_000);

    private final StoryContext context;
    private final String index;

    GivingUpStory(StoryContext context) {
        this.context = context;
        index = context.name("given-up");
    }

    void run(SplittableRandom random) {
        context.create(index, "'settings': {'number_of_shards': 2}");
        StoryContext.overlap(ROUNDS_PER_INDEX, MILLIS_BETWEEN_ROUNDS, context::ending, random, own -> {
            switch (own.nextInt(8)) {
                case 0 -> giveUpBulk(own);
                case 1 -> giveUpRemovalOfAlias();
                default -> giveUpDeletion(own);
            }
        });
        context.insist(node -> context.readAll(node, index, "{'match_all': {}}"), Answer::ok);
        readAliases();
        context.delete(index);
    }

    private void giveUpDeletion(RandomGenerator random) {
        Http node = context.anyNode();
        // A deletion is dated as it reaches the node, and a real network may hold it up.
        if (!node.isLocal()) return;
        String id = context.name("after-deletion");
        String deletion = node.spell(
                "POST /" + index + "/_delete_by_query",
                random.nextInt(4) == 0 ? List.of("Expect: 100-continue") : List.of(),
                "{\"query\": {\"ids\": {\"values\": [\"%s\"]}}%s}"
                        .formatted(id, random.nextInt(4) == 0 ? PADDING : ""));
        giveUp(node, deletion, DELIVERY_MILLIS, id, random);
    }

    private void giveUpBulk(RandomGenerator random) {
        Http node = context.anyNode();
        String id = context.name("after-bulk");
        String bulk = node.spell("POST /" + index + "/_bulk", List.of(), "{\"delete\": {\"_id\": \"" + id + "\"}}\n");
        giveUp(node, bulk, WRITE_LIFE_MILLIS, id, random);
    }

    /** Writes the id once its removal may no longer touch it. Half the removals are pipelined behind a request that waits until later. */
    private void giveUp(Http node, String removal, long harmlessAfterMillis, String id, RandomGenerator random) {
        String wait = "GET /_cluster/health?wait_for_nodes=9999&timeout=" + (harmlessAfterMillis + LATE_MILLIS) + "ms";
        String requests = (random.nextBoolean() ? node.spell(wait, List.of(), "") : "") + removal;
        try (Socket connection = node.connect()) {
            connection.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
            if (random.nextInt(4) == 0) connection.shutdownOutput();
            if (!context.pauseUnlessEnding(harmlessAfterMillis)) return;
            Call call = context.bulk(context.anyNode(), index, Map.of(id, "{}"), true)
                    .values()
                    .iterator()
                    .next();
            context.history.add(new Attempt(call, index, id));
            context.pauseUnlessEnding(2 * LATE_MILLIS);
        } catch (IOException nodeIsDown) {
            // Nothing was written that could be judged.
        }
    }

    private void giveUpRemovalOfAlias() {
        String alias = context.name("after-removal");
        String path = "/" + index + "/_alias/" + alias + "?timeout=5s";
        if (!context.anyNode().send("PUT", path, "").ok()) return;
        Answer removal =
                context.unreadyOrAnyNode().send("DELETE", path + "&master_timeout=" + CHANGE_LIFE_MILLIS + "ms", "");
        if (removal.call().status() == Event.NO_ANSWER) return;
        StoryContext.pause(CHANGE_LIFE_MILLIS);
        Answer again = context.anyNode().send("PUT", path, "");
        if (again.acknowledged()) context.history.add(new Attempt(again.call(), aliases(), alias, true));
    }

    private void readAliases() {
        Answer answer = context.insist("GET", aliases(), "");
        Map<String, Integer> names = new TreeMap<>();
        answer.body().path(index).path("aliases").fieldNames().forEachRemaining(name -> names.put(name, 0));
        context.history.add(new Reading(answer.call(), aliases(), answer.call().start(), names));
    }

    private String aliases() {
        return "/" + index + "/_alias";
    }
}
