package io.sluice.catalog;

/** What users keep in the catalog beside their indices, as a snapshot holds it. */
public record GlobalState(StoredScripts scripts, StoredTemplates templates) {
    public static final GlobalState NONE = new GlobalState(StoredScripts.NONE, StoredTemplates.NONE);

    public static GlobalState of(Catalog catalog) {
        return new GlobalState(catalog.scripts(), catalog.templates());
    }

    public boolean isEmpty() {
        return equals(NONE);
    }

    /** Each takes the place of any of its name, and the others stay. It throws a 400 if they are too many together. */
    public Catalog addTo(Catalog catalog) {
        return catalog.with(catalog.scripts().withAll(scripts.sources()))
                .with(catalog.templates().withAll(templates.bodies()));
    }
}
