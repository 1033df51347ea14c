package io.sluice.write.primary;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.Schemas;
import java.util.Objects;

/**
 * Gives a rebuild's target what its source's mapping gains, in the same change of the catalog. The target would otherwise guess the type
 * of each new field from whichever document reached it first.
 */
public record PassedMappings(Schemas schemas) {
    /** For a user's change. It throws a 400 if a target cannot take that. */
    public Catalog declared(Catalog before, Catalog after) {
        Catalog next = after;
        for (Rebuild rebuild : after.rebuilds()) {
            if (rebuild.isUnderWay()) next = passOn(rebuild, before, next);
        }
        return next;
    }

    /** For the fields that documents have added to that index. A target with a mapping of its own goes by its own rules. */
    Catalog guessed(Catalog before, Catalog after, String sourceUuid) {
        Rebuild rebuild = before.rebuildFrom(sourceUuid);
        if (rebuild == null) return after;
        try {
            return index(before, sourceUuid)
                            .mappings()
                            .equals(index(before, rebuild.target()).mappings())
                    ? passOn(rebuild, before, after)
                    : after;
        } catch (SluiceException _) {
            // The source's write must not fail. The target refuses its copy, and the task names it.
            return after;
        }
    }

    private Catalog passOn(Rebuild rebuild, Catalog before, Catalog after) {
        IndexMetadata was = index(before, rebuild.source());
        IndexMetadata source = index(after, rebuild.source());
        IndexMetadata target = index(after, rebuild.target());
        if (was.mappingVersion() == source.mappingVersion()) return after;
        try {
            ObjectNode merged = schemas.of(target)
                    .merge(field(was.mappings(), source.mappings(), target.mappings()))
                    .mappings();
            return merged.equals(target.mappings()) ? after : after.with(target.withMappings(merged));
        } catch (SluiceException e) {
            throw Rebuild.cannotTake(source, target, e);
        }
    }

    /** The target's field, with each option that has changed in the source and in which the two had agreed. */
    private static ObjectNode field(JsonNode was, JsonNode now, ObjectNode own) {
        ObjectNode merged = Json.object().setAll(own);
        boolean sameType = typeOf(now).equals(typeOf(own));
        now.forEachEntry((key, value) -> {
            if (value.equals(was.path(key))) return;
            if (key.equals(isObject(own) ? "properties" : "fields"))
                merged.set(key, children(was.path(key), value, own.path(key)));
            else if (sameType && own.path(key).equals(was.path(key)) && !was.isMissingNode()) merged.set(key, value);
        });
        // An option that went back to its default is no longer named.
        was.forEachEntry((key, value) -> {
            if (sameType && !now.has(key) && value.equals(own.path(key))) merged.remove(key);
        });
        return merged;
    }

    private static ObjectNode children(JsonNode was, JsonNode now, JsonNode own) {
        ObjectNode merged = own instanceof ObjectNode some ? Json.object().setAll(some) : Json.object();
        now.forEachEntry((name, child) -> {
            if (own.get(name) instanceof ObjectNode ownChild) merged.set(name, field(was.path(name), child, ownChild));
            else if (!was.has(name)) merged.set(name, child);
        });
        return merged;
    }

    private static String typeOf(JsonNode field) {
        return field.path("type").asText("object");
    }

    private static boolean isObject(JsonNode field) {
        return typeOf(field).equals("object") || typeOf(field).equals("nested");
    }

    private static IndexMetadata index(Catalog catalog, String uuid) {
        return Objects.requireNonNull(catalog.byUuid(uuid));
    }
}
