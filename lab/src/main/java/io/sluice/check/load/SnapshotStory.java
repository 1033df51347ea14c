package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event.Attempt;
import io.sluice.check.load.Http.Answer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/**
 * Takes a snapshot of an index under writes and updates, deletes the index, and restores it under another name. It goes
 * on with the restored index, so that snapshots come to pin borrowed objects.
 */
final class SnapshotStory {
    private static final int GENERATIONS = 3;
    private static final int UPDATED_DOCUMENTS = 400;
    private static final String TO_UPDATE = "updated-";
    private static final String QUERY =
            "{'bool': {'filter': {'match_all': {}}, 'should': {'constant_score': {'filter': {'term': {'n': 1}}, 'boost': %d}}}}"
                    .formatted(StoryContext.UPDATED);

    private final StoryContext context;
    private final RandomGenerator random;
    private final String name;
    private int snapshots;
    private int updates;
    private volatile boolean writing;

    SnapshotStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        name = context.name("saved");
    }

    void run() {
        while (!context.ending()) {
            String index = create();
            for (int generation = 0; generation < GENERATIONS && (generation == 0 || !context.ending()); generation++)
                index = replace(index);
            context.delete(index);
        }
        // Requests that a paused node held have landed by then, and may have left snapshots.
        StoryContext.pause(3000);
        for (JsonNode left : context.insist("GET", "/_snapshot/bucket/" + name + "-*", "")
                .body()
                .path("snapshots")) forget(left.path("snapshot").asText());
    }

    private String create() {
        String index = context.name("saved");
        context.create(
                index, "'settings': {'number_of_shards': 2}, 'mappings': {'properties': {'n': {'type': 'long'}}}");
        Map<String, String> sources = new TreeMap<>();
        for (int i = 0; i < UPDATED_DOCUMENTS; i++) sources.put(TO_UPDATE + i, "{'n': 0}");
        context.bulk(context.anyNode(), index, sources, false);
        updates = 0;
        return index;
    }

    private String replace(String index) {
        Answer taken;
        writing = true;
        try (ExecutorService writer = Executors.newVirtualThreadPerTaskExecutor()) {
            writer.execute(() -> write(index));
            try {
                StoryContext.pause(random.nextInt(1000, 6000));
                taken = context.insist(node -> take(node, index), Answer::ok);
            } finally {
                writing = false;
            }
        }
        String snapshot = taken.body().at("/snapshot/snapshot").asText();
        boolean deletesFirst = random.nextBoolean();
        if (deletesFirst) context.delete(index);
        else context.anyNode().send("POST", "/" + index + "/_forcemerge?max_num_segments=1", "");
        // Cleanup gets time to delete what it must not.
        if (!context.ending()) StoryContext.pause(random.nextInt(12_000));
        String restored = restore(snapshot);
        forget(snapshot);
        if (!deletesFirst) context.delete(index);
        Answer read = context.insist(
                node -> context.read(node, restored, QUERY, index, taken.call().start()), Answer::ok);
        // What the restored index has shown, it must keep.
        for (String mark : StoryContext.marks(read).keySet()) {
            if (!mark.startsWith(TO_UPDATE) || mark.endsWith("+"))
                context.history.add(new Attempt(read.call(), restored, mark));
        }
        context.insist("PUT", "/" + restored + "/_alias/" + restored + "-in?timeout=5s", "");
        return restored;
    }

    private Answer take(Http node, String index) {
        String snapshot = name + "-" + snapshots++;
        String path = "/_snapshot/bucket/" + snapshot + "?wait_for_completion=true";
        Answer answer = StoryContext.send(node, "PUT", path, "{'indices': '" + index + "'}");
        if (!answer.ok()) forget(snapshot);
        return answer;
    }

    private String restore(String snapshot) {
        String index = context.name("saved");
        String body = "{'rename_pattern': '.+', 'rename_replacement': '" + index + "', 'include_aliases': false}";
        context.insist(
                node -> {
                    StoryContext.send(node, "POST", "/_snapshot/bucket/" + snapshot + "/_restore", body);
                    // An earlier try may have done it.
                    return node.get("/" + index + "/_settings");
                },
                Answer::ok);
        return index;
    }

    private void forget(String snapshot) {
        context.insist(
                node -> node.send("DELETE", "/_snapshot/bucket/" + snapshot, ""),
                answer -> answer.ok() || answer.call().status() == 404);
    }

    private void write(String index) {
        while (writing) {
            context.insert(context.anyNode(), index, Map.of(context.name("doc"), "{'n': 0}"));
            if (updates < UPDATED_DOCUMENTS) context.update(index, TO_UPDATE + updates++);
            StoryContext.pause(50);
        }
    }
}
