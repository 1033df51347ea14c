package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The settings, mappings and aliases that a request or a template gives a new index. */
public record Blueprint(IndexSettings settings, ObjectNode mappings, ObjectNode aliases) {
    static final Blueprint EMPTY = read(Json.object());

    /** Other fields are not looked at. */
    public static Blueprint read(JsonNode body) {
        return with(IndexSettings.parse(body.path("settings")), body);
    }

    /** Of a template in the catalog. */
    static Blueprint stored(JsonNode body) {
        return with(IndexSettings.stored(body.path("settings")), body);
    }

    private static Blueprint with(IndexSettings settings, JsonNode body) {
        return new Blueprint(
                settings,
                IndexLifecycle.untyped(Bodies.anyObject(body.path("mappings"), "mappings")),
                Bodies.anyObject(body.path("aliases"), "aliases"));
    }

    /** This, with the other's settings and aliases in place of any of the same names. */
    Blueprint under(Blueprint stronger, BinaryOperator<ObjectNode> mergeMappings) {
        SortedMap<String, JsonNode> values = new TreeMap<>(settings.values());
        values.putAll(stronger.settings.values());
        return new Blueprint(
                new IndexSettings(values),
                mappings.isEmpty() ? stronger.mappings : mergeMappings.apply(mappings, stronger.mappings),
                aliases.deepCopy().setAll(stronger.aliases));
    }

    /** With the index's name for {@code {index}} in the names of aliases. */
    Blueprint forIndex(String name) {
        ObjectNode named = Json.object();
        aliases.forEachEntry((alias, options) -> named.set(alias.replace("{index}", name), options));
        return new Blueprint(settings, mappings, named);
    }

    /** It has no aliases yet. */
    IndexMetadata newIndex(String name, String uuid, long createdMillis) {
        return settings.newIndex(name, uuid, createdMillis, mappings);
    }

    /** Throws the 400 that an index made of it would get whatever its name. */
    void check() {
        newIndex("template", "template", 0);
        forIndex("index")
                .aliases
                .forEachEntry((alias, _) -> Names.checkAlias(new Catalog("", 0, new TreeMap<>(), List.of()), alias));
    }

    /** As an answer shows it. */
    ObjectNode toJson() {
        ObjectNode json = Json.object();
        json.set("settings", settings.toJson(false));
        json.set("mappings", mappings);
        return json.set("aliases", AliasChanges.canonical(aliases));
    }
}
