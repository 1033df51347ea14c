package io.sluice.rest.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.metadata.Effects;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.json.Json;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a change of the catalog does to each index, for the audit log. A request's patterns and aliases would not say that. */
final class AuditedChanges {
    private AuditedChanges() {}

    static ArrayNode between(Catalog before, Catalog after) {
        ArrayNode changes = Json.MAPPER.createArrayNode();
        for (IndexMetadata was : before.indicesNotIn(after)) {
            if (after.byUuid(was.uuid()) == null)
                changes.addObject().put("index", was.name()).put("deleted", true);
        }
        for (IndexMetadata now : after.indicesNotIn(before))
            describe(before.byUuid(now.uuid()), now, changes.addObject().put("index", now.name()));
        return changes;
    }

    private static void describe(@Nullable IndexMetadata was, IndexMetadata now, ObjectNode change) {
        if (was == null) change.put("created", true);
        for (String alias : Effects.differingAliases(was == null ? Json.object() : was.aliases(), now.aliases()))
            change.withArrayProperty(now.aliases().has(alias) ? "aliases_set" : "aliases_removed")
                    .add(alias);
        if (now.definition().damage() != null) return;
        if (was != null
                && (was.definition().damage() != null || was.definition().equals(now.definition()))) return;
        if (was != null && was.closed() != now.closed()) change.put(now.closed() ? "closed" : "opened", true);
        if (was != null
                && !was.definition().mappingsText().equals(now.definition().mappingsText()))
            change.put("mappings", true);
        describeSettings(
                was == null ? Map.of() : IndexSettings.of(was).values(),
                IndexSettings.of(now).values(),
                change);
    }

    private static void describeSettings(Map<String, JsonNode> was, Map<String, JsonNode> now, ObjectNode change) {
        SortedSet<String> names = new TreeSet<>(was.keySet());
        names.addAll(now.keySet());
        for (String name : names) {
            if (Objects.equals(was.get(name), now.get(name))) continue;
            // Its lists of words may take megabytes.
            if (name.startsWith("analysis.")) change.put("analysis", true);
            else change.withObjectProperty("settings").set(name, now.get(name));
        }
    }
}
