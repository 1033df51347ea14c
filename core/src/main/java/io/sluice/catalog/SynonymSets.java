package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which sets of synonyms an index's analysis names. Each set is an {@link Attachment}, so it can change while the index is open. */
public final class SynonymSets {
    public static final String KIND = "synonyms";

    /** The kind of a set's next version while the nodes compile it. No search uses that yet, and no snapshot holds it. */
    public static final String STAGED = "synonyms_staged";

    /** The option of a filter that names a set. */
    public static final String OPTION = "synonyms_set";

    private SynonymSets() {}

    /** The kind and name that an attachment has, or will have once it is no longer staged. */
    static List<String> placeOf(Attachment attachment) {
        String name = attachment.name();
        return attachment.kind().equals(STAGED)
                ? List.of(KIND, name.substring(0, name.lastIndexOf('/')))
                : List.of(attachment.kind(), name);
    }

    /** Given the {@code analysis} of an index's settings. */
    public static SortedSet<String> namedIn(JsonNode analysis) {
        SortedSet<String> names = new TreeSet<>();
        for (JsonNode filter : analysis.path("filter")) {
            if (filter.hasNonNull(OPTION)) names.add(filter.get(OPTION).asText());
        }
        return names;
    }

    public static SortedSet<String> namedBy(IndexMetadata index) {
        JsonNode analysis =
                index.definition().damage() == null ? index.settings().get("analysis") : null;
        return analysis == null ? Collections.emptySortedSet() : namedIn(analysis);
    }

    /** Those of its sets that the catalog has. */
    public static List<Attachment> usedBy(IndexMetadata index, Catalog catalog) {
        return namedBy(index).stream()
                .map(name -> catalog.extensions().attachment(KIND, name))
                .filter(Objects::nonNull)
                .toList();
    }

    public static List<IndexMetadata> usersOf(String name, Catalog catalog) {
        return catalog.indices().values().stream()
                .filter(index -> namedBy(index).contains(name))
                .toList();
    }

    /** The present version of each, by its name. It throws a 404 if one is missing. */
    public static Map<String, Long> tagsOf(Set<String> names, Catalog catalog) {
        if (names.isEmpty()) return Map.of();
        Map<String, Long> tags = new TreeMap<>();
        for (String name : names) tags.put(name, require(name, catalog).tag());
        return tags;
    }

    public static Attachment require(String name, Catalog catalog) {
        Attachment set = catalog.extensions().attachment(KIND, name);
        if (set == null)
            throw new SluiceException(404, "resource_not_found_exception", "synonyms set [" + name + "] not found");
        return set;
    }
}
