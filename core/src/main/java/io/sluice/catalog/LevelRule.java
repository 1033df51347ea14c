package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule that every node of the cluster's feature level can read what is stored. It looks at what is compiled only when it is used:
 * the filters of aliases, and dynamic templates. A field or analyzer is refused where its index or template is compiled.
 */
final class LevelRule {
    private static final Set<String> TYPES_OF_LEVEL_3 = Set.of(
            "match_only_text",
            "search_as_you_type",
            "token_count",
            "geo_shape",
            "integer_range",
            "long_range",
            "float_range",
            "double_range",
            "date_range",
            "ip_range");

    private static final String ANALYZER_OF_LEVEL_3 = "smartcn";

    private LevelRule() {}

    static void check(CatalogChange change) {
        if (Formats.atLevel(Formats.TAGGED_LEVEL)) return;
        Catalog before = change.before();
        for (IndexMetadata index : change.indices()) {
            if (index.definition().damage() != null) continue;
            // A switch moves an alias as it is.
            var aliases = change.newAliasesOf(index)
                    .filter(alias -> alias.getValue().has("filter")
                            && before.byAlias(alias.getKey()).stream()
                                    .noneMatch(old -> alias.getValue()
                                            .equals(old.aliases().get(alias.getKey()))))
                    .toList();
            if (!aliases.isEmpty()) {
                NewerQueries queries = NewerQueries.on(Stream.of(index.mappings()));
                for (var alias : aliases) queries.requireLevel(alias.getValue().path("filter"));
            }
            requireNoMore(neededByDynamicTemplates(before.byUuid(index.uuid())), neededByDynamicTemplates(index));
        }
        for (TemplateName name : change.templates()) {
            if (name.kind() != TemplateKind.SEARCH_PIPELINE)
                requireNoMore(
                        neededBy(name, before.templates()),
                        neededBy(name, change.after().templates()));
        }
    }

    private static void requireNoMore(Set<String> before, Set<String> after) {
        for (String feature : after) {
            if (!before.contains(feature)) throw Formats.needsLevel(Formats.TAGGED_LEVEL, feature);
        }
    }

    private static Set<String> neededBy(TemplateName name, StoredTemplates templates) {
        JsonNode body = templates.parsed(name);
        Stream<JsonNode> components = body.path("composed_of")
                .valueStream()
                .map(part -> new TemplateName(TemplateKind.COMPONENT, part.asText()))
                .map(part -> part.blueprintIn(templates.parsed(part)));
        var parts = Stream.concat(components, Stream.of(name.blueprintIn(body))).toList();
        NewerQueries queries = NewerQueries.on(parts.stream().map(part -> part.path("mappings")));
        Set<String> needed = new TreeSet<>();
        for (JsonNode part : parts) {
            for (JsonNode alias : part.path("aliases"))
                queries.in(alias.path("filter")).forEach(needed::add);
            needed.addAll(neededByDynamicTemplates(part.path("mappings"), part.at("/settings/index")));
            if (!SynonymSets.namedIn(part.at("/settings/index/analysis")).isEmpty())
                needed.add("[" + SynonymSets.OPTION + "]");
        }
        return needed;
    }

    private static Set<String> neededByDynamicTemplates(@Nullable IndexMetadata index) {
        return index == null
                        || index.definition().damage() != null
                        || !index.definition().mappingsText().contains("dynamic_templates")
                ? Set.of()
                : neededByDynamicTemplates(index.mappings(), index.settings());
    }

    private static Set<String> neededByDynamicTemplates(JsonNode mappings, JsonNode settings) {
        Set<String> needed = new TreeSet<>();
        JsonNode templates = mappings.path("dynamic_templates");
        for (JsonNode type : templates.findValues("type")) {
            if (TYPES_OF_LEVEL_3.contains(type.asText())) needed.add("the type [" + type.asText() + "]");
        }
        boolean namesAnalyzer = Stream.of("analyzer", "search_analyzer", "search_quote_analyzer")
                .anyMatch(option -> templates.findValuesAsText(option).contains(ANALYZER_OF_LEVEL_3));
        if (namesAnalyzer && !settings.at("/analysis/analyzer").has(ANALYZER_OF_LEVEL_3))
            needed.add("the analyzer [" + ANALYZER_OF_LEVEL_3 + "]");
        return needed;
    }
}
