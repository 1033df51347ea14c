package io.sluice.catalog;

import io.sluice.schema.Tag;
import java.util.List;

/** What users keep in the catalog beside their indices, as a snapshot holds it. */
public record GlobalState(
        StoredScripts scripts,
        StoredTemplates templates,
        @Tag(value = 1, critical = true) List<Attachment> attachments) {
    public static final GlobalState NONE = new GlobalState(StoredScripts.NONE, StoredTemplates.NONE, List.of());

    public static GlobalState of(Catalog catalog) {
        return new GlobalState(
                catalog.scripts(),
                catalog.templates(),
                catalog.extensions().attachments().stream()
                        .filter(each -> !each.kind().equals(SynonymSets.STAGED))
                        .toList());
    }

    public boolean isEmpty() {
        return equals(NONE);
    }

    /** Each takes the place of any of its name, and the others stay. It throws a 400 if they are too many together. */
    public Catalog addTo(Catalog catalog) {
        Catalog all = catalog.with(catalog.scripts().withAll(scripts.sources()))
                .with(catalog.templates().withAll(templates.bodies()))
                .with(catalog.extensions().attaching(attachments));
        return StoredScripts.withOneOfEachId(catalog, all);
    }
}
