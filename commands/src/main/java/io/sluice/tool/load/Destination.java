package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Request;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the name that a load writes to, which a rebuild's switch or a change of aliases leads elsewhere. Any thread may call it. */
final class Destination {
    private final Connection connection;
    private final BulkSender sender;
    private final String lookup;
    private final String latestLookup;
    private volatile Existing known;

    /**
     * Where a name's writes go.
     *
     * @param uuid empty if the load is to create the index
     * @param aliasKey the routing key that an alias gives to every line
     */
    record Target(
            String index, String uuid, int shards, @Nullable String aliasKey) {
        boolean isStill(Target now) {
            return equals(now) || (uuid.isEmpty() && index.equals(now.index));
        }
    }

    /** Work that names an index, and may be done again in another. */
    interface Step<T> {
        T in(Existing existing) throws IOException, InterruptedException;
    }

    /** The sender's index may be an alias, and need not exist. */
    Destination(Connection connection, BulkSender sender) throws IOException, InterruptedException {
        this.connection = connection;
        this.sender = sender;
        lookup = "/" + Connection.segment(sender.index())
                + "?ignore_unavailable=true&filter_path=*.aliases,*.settings.index.uuid,*.settings.index.number_of_shards";
        latestLookup = lookup + "&local=false";
        known = Existing.in(connection, sender.index(), targetOf(sender.index(), connection.call("GET", lookup)));
    }

    private static Target targetOf(String name, JsonNode indices) {
        for (Map.Entry<String, JsonNode> index : indices.properties()) {
            JsonNode alias = index.getValue().path("aliases").path(name);
            JsonNode settings = index.getValue().at("/settings/index");
            if (indices.size() == 1 || alias.path("is_write_index").asBoolean())
                return new Target(
                        index.getKey(),
                        settings.path("uuid").asText(),
                        settings.path("number_of_shards").asInt(),
                        alias.path("index_routing").textValue());
        }
        return new Target(name, "", 0, null);
    }

    Existing known() {
        return known;
    }

    /** Does the step until the name still leads to its index afterwards. A failure counts only then, since an old index may be gone. */
    <T> T follow(Existing first, long line, Step<T> step) throws IOException, InterruptedException {
        return follow(first, line, step, latestLookup);
    }

    /** The same for a step that writes nothing. It spares the store a read, so it may miss a change that has not been acknowledged. */
    <T> T followForReading(long line, Step<T> step) throws IOException, InterruptedException {
        return follow(known, line, step, lookup);
    }

    private <T> T follow(Existing first, long line, Step<T> step, String firstLookup)
            throws IOException, InterruptedException {
        String path = firstLookup;
        for (Existing existing = first; ; existing = after(existing, line), path = latestLookup) {
            T result;
            try {
                result = step.in(existing);
            } catch (IOException e) {
                if (!(e instanceof BulkSender.GaveUp) && !existing.target().isStill(look(line, latestLookup))) continue;
                throw e;
            }
            if (existing.target().isStill(look(line, path))) return result;
        }
    }

    private Target look(long line, String path) throws IOException, InterruptedException {
        return targetOf(sender.index(), sender.read(line, Request.get(path)));
    }

    private synchronized Existing after(Existing outdated, long line) throws IOException, InterruptedException {
        if (known.equals(outdated)) known = Existing.in(connection, sender.index(), look(line, latestLookup));
        return known;
    }
}
