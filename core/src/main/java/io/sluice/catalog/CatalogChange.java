package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.StoredTemplates.TemplateName;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One change as the {@link CatalogRules} see it.
 *
 * @param indices those that it adds or changes
 */
record CatalogChange(Catalog before, Catalog after, List<IndexMetadata> indices) {
    CatalogChange(Catalog before, Catalog after) {
        this(before, after, after.indicesNotIn(before));
    }

    /** Those that the index has gained, or has with other options. */
    Stream<Map.Entry<String, JsonNode>> newAliasesOf(IndexMetadata index) {
        IndexMetadata was = before.byUuid(index.uuid());
        return index.aliases()
                .propertyStream()
                .filter(alias ->
                        was == null || !alias.getValue().equals(was.aliases().get(alias.getKey())));
    }

    /** Those that it adds or changes. */
    List<TemplateName> templates() {
        Map<TemplateName, String> old = before.templates().bodies();
        return after.templates().bodies().entrySet().stream()
                .filter(each -> !each.getValue().equals(old.get(each.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether the template was accepted elsewhere, by the leader or before a snapshot, and perhaps by an earlier release. */
    boolean inherits(TemplateName name) {
        return after.extensions().following().sources().containsKey(Following.keyOf(name))
                || before.holds().jobs().stream().anyMatch(job -> !after.holds().runs(job.id()));
    }
}
