package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that is wrong with a catalog, found by looking at the whole of it and with none of the code of {@link CatalogRules}.
 *
 * @param excess how bad each flaw is, by its kind, a colon and its place
 */
record CatalogFlaws(Map<String, Long> excess) {
    static CatalogFlaws of(Catalog catalog, long maxShards) {
        Map<String, Long> found = new TreeMap<>(Map.of("shards:", -maxShards, "snapshots:", -500L));
        for (IndexMetadata index : catalog.indices().values()) {
            found.merge("shards:", (long) index.shards(), Long::sum);
            SnapshotTimetable schedule = SnapshotTimetable.of(index.settings());
            if (schedule.intervalMillis() > 0)
                found.merge("snapshots:", schedule.retentionMillis() / schedule.intervalMillis() + 1, Long::sum);
            noteMissingSets(index.name(), index.settings(), catalog, found);
            index.aliases().forEachEntry((alias, options) -> {
                if (catalog.indices().containsKey(alias)) found.put("name:" + alias, 1L);
                if (options.path("is_write_index").asBoolean()) found.merge("writers:" + alias, 0L, (n, _) -> n + 1);
            });
        }
        catalog.templates().bodies().forEach((name, text) -> {
            JsonNode body = Json.parse(text.getBytes(StandardCharsets.UTF_8));
            noteMissingSets(name.toString(), body, catalog, found);
            for (JsonNode part : body.path("composed_of")) {
                if (!catalog.templates().bodies().containsKey(new TemplateName(TemplateKind.COMPONENT, part.asText())))
                    found.put("component:" + name + part, 1L);
            }
        });
        for (String id : catalog.scripts().sources().keySet()) {
            if (catalog.extensions().attachment("search_template", id) != null) found.put("id:" + id, 1L);
        }
        found.values().removeIf(amount -> amount <= 0);
        return new CatalogFlaws(found);
    }

    private static void noteMissingSets(String holder, JsonNode tree, Catalog catalog, Map<String, Long> found) {
        for (String set : tree.findValuesAsText("synonyms_set")) {
            if (catalog.extensions().attachment("synonyms", set) == null) found.put("set:" + holder + set, 1L);
        }
    }

    List<String> worseIn(CatalogFlaws later) {
        return later.excess.keySet().stream()
                .filter(flaw -> later.excess.get(flaw) > excess.getOrDefault(flaw, 0L))
                .toList();
    }
}
