package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.Request;
import io.sluice.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads what an index holds right now, refreshed or not. */
record DocumentReader(BulkSender sender) {
    /** Sources can be large, and an answer has a limit. */
    private static final int SOURCES_PER_REQUEST = 50;

    /** Where to look for a line's id. */
    record Place(Item item, String index, @Nullable String routing) {}

    /** For each place, the document in its shard, which may have another routing key. */
    List<Optional<JsonNode>> at(List<Place> places, boolean withSource) throws IOException, InterruptedException {
        List<Optional<JsonNode>> found = new ArrayList<>();
        int step = withSource ? SOURCES_PER_REQUEST : places.size();
        for (int from = 0; from < places.size(); from += step) {
            List<Place> some = places.subList(from, Math.min(places.size(), from + step));
            for (JsonNode doc : get(some, withSource))
                found.add(Optional.of(doc).filter(_ -> doc.path("found").asBoolean()));
        }
        return found;
    }

    /** The lines whose place has a document with that very key. */
    Set<Item> heldAt(List<Place> places) throws IOException, InterruptedException {
        Set<Item> held = new HashSet<>();
        List<Optional<JsonNode>> found = at(places, false);
        for (int i = 0; i < places.size(); i++) {
            Place place = places.get(i);
            if (found.get(i)
                    .filter(document -> hasKey(document, place.routing()))
                    .isPresent()) held.add(place.item());
        }
        return held;
    }

    static boolean hasKey(JsonNode document, @Nullable String routing) {
        return Objects.equals(document.path("_routing").textValue(), routing);
    }

    private JsonNode get(List<Place> places, boolean withSource) throws IOException, InterruptedException {
        ObjectNode body = Json.object();
        for (Place place : places) {
            ObjectNode doc = body.withArrayProperty("docs")
                    .addObject()
                    .put("_id", place.item().id());
            doc.put("_index", place.index());
            if (place.routing() != null) doc.put("routing", place.routing());
        }
        // A line is compared with its whole document, and not only with what the mapping shows of it.
        String path = withSource ? "/_mget?hidden_source=true" : "/_mget?_source=false";
        return sender.read(places.getFirst().item().line(), Request.of("POST", path, body.toString()))
                .path("docs");
    }
}
