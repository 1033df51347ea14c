package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.error.SluiceException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rule that what the catalog names exists: the sets of synonyms of an index or a template, and a template's components. A default
 * search pipeline is not among them, since OpenSearch looks for that only when a search needs it.
 */
public final class References {
    private static final int MOST_SHOWN = 10;

    /** Something that can be named. */
    public sealed interface Target {
        boolean isIn(Catalog catalog);

        /** As {@link Following#itemsOf} has it. */
        String key();

        String describe();

        /** The request that stores it. */
        String request();
    }

    private record SynonymSet(String name) implements Target {
        @Override
        public boolean isIn(Catalog catalog) {
            return catalog.extensions().attachment(SynonymSets.KIND, name) != null;
        }

        @Override
        public String key() {
            return Following.keyOfAttachment(SynonymSets.KIND, name);
        }

        @Override
        public String describe() {
            return "synonyms set [" + name + "]";
        }

        @Override
        public String request() {
            return "PUT /_synonyms/" + name;
        }
    }

    private record Component(TemplateName name) implements Target {
        @Override
        public boolean isIn(Catalog catalog) {
            return catalog.templates().bodies().containsKey(name);
        }

        @Override
        public String key() {
            return Following.keyOf(name);
        }

        @Override
        public String describe() {
            return "component template [" + name.name() + "]";
        }

        @Override
        public String request() {
            return "PUT /_component_template/" + name.name();
        }
    }

    private References() {}

    /** None for a definition that is damaged, though it may name any set. */
    public static Stream<Target> of(IndexMetadata index) {
        return SynonymSets.namedBy(index).stream().map(SynonymSet::new);
    }

    /** None for a template that is not there. */
    public static Stream<Target> of(TemplateName name, StoredTemplates templates) {
        if (name.kind() == TemplateKind.SEARCH_PIPELINE) return Stream.empty();
        JsonNode body = templates.parsed(name);
        return Stream.concat(
                SynonymSets.namedIn(name.blueprintIn(body).at("/settings/index/analysis")).stream()
                        .map(SynonymSet::new),
                body.path("composed_of")
                        .valueStream()
                        .map(part -> new Component(new TemplateName(TemplateKind.COMPONENT, part.asText()))));
    }

    static void check(CatalogChange change) {
        Catalog before = change.before();
        Catalog after = change.after();
        requireUnused(removedBy(change), after);
        for (IndexMetadata index : change.indices()) {
            IndexMetadata was = before.byUuid(index.uuid());
            requireStored("[" + index.name() + "]", was == null ? Stream.empty() : of(was), of(index), after);
        }
        for (TemplateName name : change.templates()) {
            if (change.inherits(name)) continue;
            requireStored(
                    "the template [" + name.name() + "]",
                    of(name, before.templates()),
                    of(name, after.templates()),
                    after);
        }
    }

    private static void requireStored(String holder, Stream<Target> earlier, Stream<Target> named, Catalog catalog) {
        List<Target> known = earlier.toList();
        for (Target target : named.toList()) {
            if (target.isIn(catalog) || known.contains(target)) continue;
            throw SluiceException.illegalArgument(holder + " names the " + target.describe()
                    + ", which does not exist. Store it first, with " + target.request());
        }
    }

    private static List<Target> removedBy(CatalogChange change) {
        Catalog before = change.before();
        Catalog after = change.after();
        if (before.extensions().attachments().equals(after.extensions().attachments())
                && before.templates().equals(after.templates())) return List.of();
        Stream<Target> sets = before.extensions().attachments().stream()
                .filter(each -> each.kind().equals(SynonymSets.KIND))
                .map(set -> new SynonymSet(set.name()));
        Stream<Target> components = before.templates().bodies().keySet().stream()
                .filter(name -> name.kind() == TemplateKind.COMPONENT)
                .map(Component::new);
        return Stream.concat(sets, components)
                .filter(target -> !target.isIn(after))
                .toList();
    }

    private static void requireUnused(List<Target> removed, Catalog catalog) {
        if (removed.isEmpty()) return;
        StoredTemplates templates = catalog.templates();
        for (IndexMetadata index : catalog.indices().values()) {
            of(index).filter(removed::contains).findFirst().ifPresent(target -> {
                throw inUse(
                        target,
                        "used by indices such as",
                        catalog.indices().values().stream()
                                .filter(user -> of(user).anyMatch(target::equals))
                                .map(IndexMetadata::name));
            });
        }
        for (TemplateName name : templates.bodies().keySet()) {
            of(name, templates).filter(removed::contains).findFirst().ifPresent(target -> {
                throw inUse(
                        target,
                        "still in use by templates such as",
                        templates.bodies().keySet().stream()
                                .filter(user -> of(user, templates).anyMatch(target::equals))
                                .map(TemplateName::name));
            });
        }
        for (Target target : removed) {
            if (target instanceof SynonymSet && !catalog.damage().isEmpty())
                throw new SluiceException(
                        503,
                        "blob_store_exception",
                        target.describe() + " cannot be deleted while an index that may name it cannot be read: "
                                + catalog.damage().getFirst());
        }
    }

    private static SluiceException inUse(Target target, String how, Stream<String> users) {
        return SluiceException.illegalArgument(target.describe() + " cannot be deleted, since it is " + how + " "
                + users.limit(MOST_SHOWN).toList());
    }
}
