package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.Json;
import io.sluice.replication.follow.Copy;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.jspecify.annotations.Nullable;

/** Sends random writes to one index, and knows what that held after each. An id gets no write after one whose outcome is unknown. */
final class RewindModel {
    static final String MAPPING = "{\"properties\": {\"price\": {\"type\": \"long\"}, \"text\": {\"type\": \"text\"}}}";

    private static final class Change {
        final long sentAt;

        /** Null for a delete. */
        final @Nullable ObjectNode result;

        long seqNo = -1;

        /** The latest that any clock had shown by then. */
        long acknowledgedBy;

        Change(long sentAt, @Nullable ObjectNode result) {
            this.sentAt = sentAt;
            this.result = result;
        }
    }

    private record Story(int shard, List<Change> changes) {}

    private final World world;
    private final List<LuceneNode> nodes;
    private final Map<String, Story> stories = new TreeMap<>();
    private final List<String> idle = new ArrayList<>();
    private long latestClock;
    private long slowestBy;
    private int prices;

    RewindModel(World world, List<LuceneNode> nodes) {
        this.world = world;
        this.nodes = nodes;
    }

    /** Returns the latest time that any has shown. */
    long readClocks() {
        latestClock = Math.max(latestClock, world.now());
        for (LuceneNode node : nodes) {
            latestClock = Math.max(latestClock, node.fibers().wallMillis());
            slowestBy = Math.max(slowestBy, world.now() - node.fibers().wallMillis());
        }
        return latestClock;
    }

    void write(LuceneNode.Run run, IndexMetadata index) {
        String id = idle.isEmpty() || world.chance(0.1)
                ? "d" + stories.size()
                : idle.remove(world.random().nextInt(idle.size()));
        ObjectNode before = stories.containsKey(id) ? stories.get(id).changes().getLast().result : null;
        ObjectNode after = Json.object().put("price", ++prices);
        Operation.Action action;
        if (before == null || world.chance(0.3)) {
            // A new field every few seconds changes the mapping.
            after.put("text", "word ".repeat(world.pick(List.of(1, 1, 20, 1_200))))
                    .put("field" + world.now() / 9_000, 1);
            action = new Operation.Index(Json.toBytes(after));
        } else if (world.chance(0.8)) {
            action = new Operation.Update(Json.toBytes(after), null, false, false);
            after = before.deepCopy().put("price", prices);
        } else {
            action = new Operation.Delete();
            after = null;
        }
        var item = WriteRouter.Item.of(index, new Operation(id, null, WriteCondition.NONE, action));
        Change change = new Change(world.now(), after);
        stories.computeIfAbsent(id, _ -> new Story(item.shard().number(), new ArrayList<>()))
                .changes()
                .add(change);
        run.writes
                .execute(List.of(item), WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT)
                .thenAccept(results -> {
                    if (!(results.outcomes().getFirst() instanceof Outcome.Written written)) return;
                    change.seqNo = written.revision().seqNo();
                    change.acknowledgedBy = readClocks();
                    idle.add(id);
                });
    }

    /** The copy must hold just the writes up to some sequence number, which lies between those two times. */
    void check(Copy copy, long afterMillis, long beforeMillis) {
        long cut = copy.appliedSeqNo();
        Map<String, JsonNode> found = documentsOf(copy);
        stories.forEach((id, story) -> {
            if (story.shard() != copy.shard().number()) return;
            String what = id + " in " + copy.shard() + " at " + afterMillis + " ms, cut at " + cut;
            List<JsonNode> allowed = new ArrayList<>(Collections.singletonList(null));
            for (Change change : story.changes()) {
                boolean tooLate = change.sentAt - slowestBy > beforeMillis;
                if (change.seqNo < 0) {
                    if (!tooLate) allowed.add(change.result);
                    continue;
                }
                if (tooLate) assertThat(change.seqNo).as(what).isGreaterThan(cut);
                if (change.acknowledgedBy < afterMillis)
                    assertThat(change.seqNo).as(what).isLessThanOrEqualTo(cut);
                if (change.seqNo <= cut) allowed.set(0, change.result);
            }
            assertThat(allowed).as(what).contains(found.remove(id));
        });
        assertThat(found).isEmpty();
    }

    private static Map<String, JsonNode> documentsOf(Copy copy) {
        Map<String, JsonNode> found = new HashMap<>();
        try (ShardView view = ((LuceneStorage) copy.storage()).acquire()) {
            for (StoredDocument document : Recorder.documents(view, MatchAllDocsQuery.INSTANCE))
                assertThat(found.put(document.id(), Json.parse(document.source())))
                        .isNull();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found;
    }
}
