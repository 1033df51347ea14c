package io.sluice.client;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a bulk. Each item is wrapped in the name of its action. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record BulkAnswer(@JsonProperty(required = true) List<Map<String, Item>> items) {
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Item(
            int status,
            @JsonProperty("_seq_no") @Nullable Long sequenceNumber,
            @Nullable JsonNode error) {}

    /** Throws unless the reply is a success with one item for each operation. */
    public static List<Item> itemsOf(Reply reply, int operations) throws IOException {
        if (!reply.ok()) throw new IOException(reply.summary());
        List<Item> items = reply.read(BulkAnswer.class).items.stream()
                .flatMap(wrapped -> wrapped.values().stream())
                .toList();
        if (items.size() != operations)
            throw new IOException("a bulk of " + operations + " got " + items.size() + " results");
        return items;
    }
}
