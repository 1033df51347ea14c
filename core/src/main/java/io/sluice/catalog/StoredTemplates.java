package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The cluster's index templates and search pipelines, each as JSON. They are part of the catalog, which must stay small. Immutable. */
public record StoredTemplates(SortedMap<TemplateName, String> bodies) {
    public static final StoredTemplates NONE = new StoredTemplates(new TreeMap<>());

    /** Of names and bodies together. */
    private static final int MAX_CHARACTERS = 1 << 20;

    private static final int MAX_COUNT = 1_000;

    /** Each has names of its own. The order is stored. */
    public enum TemplateKind {
        LEGACY,
        COMPOSABLE,
        COMPONENT,

        /** A template of how searches rank, not of an index. */
        SEARCH_PIPELINE
    }

    public record TemplateName(TemplateKind kind, String name) implements Comparable<TemplateName> {
        private static final Comparator<TemplateName> ORDER =
                Comparator.comparing(TemplateName::kind).thenComparing(TemplateName::name);

        @Override
        public int compareTo(TemplateName other) {
            return ORDER.compare(this, other);
        }

        /** The part of its body that has settings, mappings and aliases. */
        public JsonNode blueprintIn(JsonNode body) {
            return kind == TemplateKind.LEGACY ? body : body.path("template");
        }
    }

    public StoredTemplates {
        bodies = Collections.unmodifiableSortedMap(new TreeMap<>(bodies));
    }

    /** An empty object if there is none. */
    JsonNode parsed(TemplateName key) {
        return Definition.parse(bodies.getOrDefault(key, "{}"));
    }

    public StoredTemplates with(TemplateName key, String body) {
        return withAll(Map.of(key, body));
    }

    StoredTemplates withAll(Map<TemplateName, String> added) {
        SortedMap<TemplateName, String> next = new TreeMap<>(bodies);
        next.putAll(added);
        long characters = next.entrySet().stream()
                .mapToLong(each ->
                        (long) each.getKey().name().length() + each.getValue().length())
                .sum();
        if (characters > MAX_CHARACTERS || next.size() > MAX_COUNT) {
            throw SluiceException.illegalArgument(
                    "a cluster may store " + MAX_COUNT + " templates and search pipelines with " + MAX_CHARACTERS
                            + " characters in all. Delete some, or send long lists when the index is created");
        }
        return new StoredTemplates(next);
    }

    public StoredTemplates without(TemplateName key) {
        SortedMap<TemplateName, String> next = new TreeMap<>(bodies);
        next.remove(key);
        return new StoredTemplates(next);
    }
}
