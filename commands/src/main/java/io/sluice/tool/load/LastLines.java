package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.tool.load.BulkSender.Action;
import io.sluice.tool.load.BulkSender.Result;
import io.sluice.tool.load.SeenIds.Seen;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads one lane's batches so that the last line for an id wins, unless its version is lower. A plain bulk would not see to
 * that: under another routing key both lines would stay, and of two with one version the first would. One thread uses it at a time.
 */
final class LastLines implements Closeable {
    private final BulkSender sender;
    private final Tally tally;
    private @Nullable SeenIds seen;

    /** A line that has an earlier one's id under another key. */
    private record Move(Item item, Seen earlier, String index) {}

    LastLines(BulkSender sender) {
        this.sender = sender;
        this.tally = sender.tally();
    }

    /** No two of the items have one id. Returns those that were loaded. */
    List<Item> load(List<Item> batch) throws IOException, InterruptedException {
        Map<Long, Seen> earlier = new HashMap<>();
        List<Action> actions = new ArrayList<>();
        for (Item item : batch) {
            Seen before = item.mayRepeat() ? seen().get(item.id()) : null;
            if (before != null) earlier.put(item.line(), before);
            if (before != null && versionOf(item) < before.version()) tally.skipped.increment();
            else actions.add(index(item, before));
        }
        Map<Long, Result> results = sender.send(actions);
        List<Item> loaded = new ArrayList<>();
        List<Move> moves = new ArrayList<>();
        for (Item item : batch) {
            Result result = results.get(item.line());
            if (result == null || !count(item, result)) continue;
            if (result.refusal() == null) loaded.add(item);
            // A skipped line counts too, since an earlier run may have loaded it and then stopped.
            if (item.mayRepeat()) seen().put(item.id(), new Seen(item.routing(), versionOf(item)));
            Seen before = earlier.get(item.line());
            if (before != null && !Objects.equals(before.routing(), item.routing()))
                moves.add(new Move(item, before, result.index()));
        }
        if (!moves.isEmpty()) deleteLeftBehind(moves);
        return loaded;
    }

    /** Returns whether the index now has this line or something later. */
    private boolean count(Item item, Result result) {
        if (result.refusal() == null) {
            tally.loaded.increment();
        } else if (result.isConflict() && item.version() != null) {
            tally.skipped.increment();
        } else {
            tally.reject(item.line(), result.refusal());
            return false;
        }
        return true;
    }

    /** A tie is won only against a line of the input. Against a feed's write or delete, the line loses. */
    private static Action index(Item item, @Nullable Seen before) {
        Long version = item.version();
        boolean winsTies = versionOf(item) == (before == null ? Item.LOWEST_VERSION : before.version());
        return new Action(
                item.line(), action("index", item.id(), item.routing(), version, winsTies) + item.source() + "\n");
    }

    /** Where both keys lead to one shard the new line has replaced the old, and a delete would take the new. So it looks first. */
    private void deleteLeftBehind(List<Move> moves) throws IOException, InterruptedException {
        ObjectNode body = Json.object();
        for (Move move : moves) {
            ObjectNode doc = body.withArrayProperty("docs")
                    .addObject()
                    .put("_index", move.index())
                    .put("_id", move.item().id());
            if (move.earlier().routing() != null)
                doc.put("routing", move.earlier().routing());
        }
        JsonNode found = sender.read(
                moves.getFirst().item().line(), Request.of("POST", "/_mget?_source=false", body.toString()));
        List<Action> deletes = new ArrayList<>();
        for (int i = 0; i < moves.size(); i++) {
            JsonNode doc = found.path("docs").path(i);
            Item item = moves.get(i).item();
            Seen earlier = moves.get(i).earlier();
            if (doc.path("found").asBoolean()
                    && Objects.equals(doc.path("_routing").textValue(), earlier.routing())) {
                Long version = item.version() == null ? null : earlier.version();
                deletes.add(new Action(item.line(), action("delete", item.id(), earlier.routing(), version, true)));
            }
        }
        sender.send(deletes).forEach((line, result) -> {
            if (result.refusal() == null) tally.moved.increment();
            else if (!result.isConflict())
                tally.reject(line, "its id could not be deleted under an earlier routing key: " + result.refusal());
        });
    }

    private static String action(
            String verb, String id, @Nullable String routing, @Nullable Long version, boolean winsTies) {
        ObjectNode action = Json.object();
        ObjectNode options = action.putObject(verb).put("_id", id);
        if (routing != null) options.put("routing", routing);
        if (version != null)
            options.put("version", version).put("version_type", winsTies ? "external_gte" : "external");
        return action + "\n";
    }

    private static long versionOf(Item item) {
        return Objects.requireNonNullElse(item.version(), Item.LOWEST_VERSION);
    }

    private SeenIds seen() throws IOException {
        if (seen == null) seen = new SeenIds();
        return seen;
    }

    @Override
    public void close() throws IOException {
        if (seen != null) seen.close();
    }
}
