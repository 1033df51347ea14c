package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.metadata.IndexSettings;

/** Makes an index as {@code PUT /{index}} does, for rigs that have no cluster. */
public final class NewIndices {
    private NewIndices() {}

    public static IndexMetadata of(String name, JsonNode body) {
        return IndexSettings.parse(body.path("settings")).newIndex(name, name, 0, (ObjectNode) body.get("mappings"));
    }
}
