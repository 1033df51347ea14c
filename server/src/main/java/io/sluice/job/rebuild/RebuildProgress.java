package io.sluice.job.rebuild;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.job.JobRecord;
import io.sluice.job.JobState;
import io.sluice.json.Json;
import io.sluice.schema.Records;
import io.sluice.write.message.FeedState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rebuild's job keeps in its record.
 *
 * @param feeds by shard of the source. There are none until the catalog lists the rebuild
 */
public record RebuildProgress(List<FeedState> feeds, boolean switched) {
    public static final RebuildProgress NONE = new RebuildProgress(List.of(), false);

    private static final int MOST_SHOWN = 100;
    private static final String SWITCHED = "switched";

    static RebuildProgress decode(byte[] bytes) {

        return bytes.length == 0 ? NONE : Records.fromStoredBytes(bytes, RebuildProgress.class);
    }

    JobRecord.Progress toSave(@Nullable String obstacle) {
        return new JobRecord.Progress(
                Records.toBytes(this),
                status(obstacle),
                0,
                switched ? JobState.CLOSING : feeds.isEmpty() ? JobState.PREPARING : JobState.WORKING);
    }

    public ObjectNode status(@Nullable String obstacle) {
        long done = feeds.stream().mapToLong(FeedState::done).sum();
        long left = switched ? 0 : feeds.stream().mapToLong(FeedState::left).sum();
        boolean following = !feeds.isEmpty() && feeds.stream().allMatch(FeedState::following);
        List<FeedState.Refusal> refused =
                feeds.stream().flatMap(feed -> feed.refused().stream()).toList();
        ObjectNode status = Json.object()
                .put("phase", switched ? SWITCHED : following ? "following" : "copying")
                .put("done", done)
                .put("total", done + left)
                .put("refused", refused.size());
        status.set("failures", describe(explainedFirst(refused).limit(MOST_SHOWN)));
        if (obstacle != null) status.put("waiting", obstacle);
        else if (feeds.stream().anyMatch(feed -> feed.isFull(feeds.size())))
            status.put(
                    "waiting",
                    "a shard has " + FeedState.mostRefusals(feeds.size())
                            + " refused documents. Mend or delete some, or cancel. The first: "
                            + status.at("/failures/0/reason").asText());
        return status;
    }

    public static boolean hasSwitched(ObjectNode status) {
        return status.path("phase").asText().equals(SWITCHED);
    }

    /** What becomes of a status at the switch. */
    public static ObjectNode onceSwitched(ObjectNode status) {
        return status.deepCopy()
                .put("phase", SWITCHED)
                .put("total", status.path("done").asLong())
                .without("waiting");
    }

    static Stream<FeedState.Refusal> explainedFirst(List<FeedState.Refusal> refused) {
        return refused.stream().sorted(Comparator.comparing(refusal -> refusal.reason() == null));
    }

    public static ArrayNode describe(Stream<FeedState.Refusal> refused) {
        ArrayNode all = Json.MAPPER.createArrayNode();
        refused.forEachOrdered(refusal -> {
            ObjectNode one = all.addObject().put("id", refusal.id());
            if (refusal.routing() != null) one.put("routing", refusal.routing());
            if (refusal.reason() != null) one.put("reason", refusal.reason());
        });
        return all;
    }
}
