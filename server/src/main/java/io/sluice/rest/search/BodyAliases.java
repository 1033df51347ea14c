package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.memory.MemoryClaim;
import io.sluice.query.IndexFieldTexts;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import io.sluice.search.request.Refinements;
import io.sluice.source.Wildcards;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Shards know only their index's name, so the aliases that a body names are looked up before they see it. */
final class BodyAliases {
    /** Under a second of comparing names with patterns. */
    private static final long MAX_COMPARISONS = 5_000_000;

    /** What a name takes in a tree, besides its characters. */
    private static final int NAME_BYTES = 32;

    private final Catalog catalog;
    private final Scope scope;
    private final List<IndexRef> searched;
    private final List<IndexMetadata> indices;
    private long comparisons;

    /** Only a shard parses a query string, so it may ask for any alias. */
    private boolean needsEveryAlias;

    private BodyAliases(List<ShardRef> shards, Catalog catalog, Scope scope) {
        this.scope = scope;
        this.catalog = catalog;
        searched = shards.stream().map(ShardRef::index).distinct().toList();
        indices = searched.stream()
                .map(index -> catalog.byUuid(index.uuid()))
                .filter(Objects::nonNull)
                .toList();
    }

    static boolean mayBeIn(SearchBody body) {
        return body.namesIndexField()
                || !body.request().refinements().indexBoosts().isEmpty();
    }

    static SearchBody resolved(
            SearchBody body, List<ShardRef> shards, Catalog catalog, Scope scope, MemoryClaim memory) {
        List<Refinements.IndexBoost> boosts = body.request().refinements().indexBoosts();
        boolean namesIndexField = body.namesIndexField() || filtersByIndexField(shards);
        if (!namesIndexField && boosts.isEmpty()) return body;
        BodyAliases aliases = new BodyAliases(shards, catalog, scope);
        ObjectNode json = Json.parse(body.bytes()) instanceof ObjectNode given ? given : Json.object();
        if (namesIndexField) json.set(Refinements.ALIASES, aliases.namedIn(json, memory));
        if (!boosts.isEmpty()) json.set("indices_boost", aliases.byIndex(boosts));
        byte[] text = Json.toBytes(json);
        SearchBody.requireSmall(text);
        memory.add(JsonSize.of(text).treeBytes());
        return new SearchBody(text);
    }

    private static boolean filtersByIndexField(List<ShardRef> shards) {
        String lastIndex = "";
        for (ShardRef shard : shards) {
            String filter = shard.index().filter();
            if (filter == null || shard.index().uuid().equals(lastIndex)) continue;
            if (IndexFieldTexts.mayBeIn(filter)) return true;
            lastIndex = shard.index().uuid();
        }
        return false;
    }

    /** By index. One alias is enough to show that a pattern matches it. */
    private ObjectNode namedIn(JsonNode body, MemoryClaim memory) {
        Set<String> patterns = new LinkedHashSet<>();
        collectPatterns("", body, patterns);
        for (IndexRef index : searched) {
            String filter = index.filter();
            if (filter != null && IndexFieldTexts.mayBeIn(filter))
                collectPatterns("", Json.parse(filter.getBytes(StandardCharsets.UTF_8)), patterns);
        }
        if (needsEveryAlias) return everyAlias(memory);
        Map<String, Set<String>> byIndex = new LinkedHashMap<>();
        indices.forEach(index -> byIndex.put(index.name(), new LinkedHashSet<>()));
        for (String pattern : patterns) {
            for (IndexMetadata index : Wildcards.isPattern(pattern) ? indices : catalog.byAlias(pattern)) {
                Set<String> named = byIndex.get(index.name());
                if (named != null) firstAlias(index, pattern).ifPresent(named::add);
            }
        }
        return Json.MAPPER.valueToTree(byIndex);
    }

    private ObjectNode everyAlias(MemoryClaim memory) {
        ObjectNode byIndex = Json.object();
        for (IndexMetadata index : indices) {
            memory.add(index.aliases()
                    .propertyStream()
                    .mapToLong(alias -> NAME_BYTES + 2L * alias.getKey().length())
                    .sum());
            index.aliases().fieldNames().forEachRemaining(byIndex.putArray(index.name())::add);
        }
        return byIndex;
    }

    /** Finds all that the queries on {@code _index} ask for, and perhaps more. */
    private void collectPatterns(String key, JsonNode node, Set<String> patterns) {
        if (node.isArray()) node.forEach(element -> collectPatterns("", element, patterns));
        else node.forEachEntry((name, value) -> collectPatterns(name, value, patterns));
        needsEveryAlias |= IndexFieldTexts.areIn(key, node);
        JsonNode asked = node.get("_index");
        if (asked == null) return;
        String rest = key.equals("prefix") ? "*" : "";
        if (asked.isValueNode()) patterns.add(asked.asText() + rest);
        else asked.forEach(value -> patterns.add(value.asText() + rest));
        if (asked.has("case_insensitive"))
            asked.forEach(value -> patterns.add(value.asText().toLowerCase(Locale.ROOT) + rest));
    }

    private ObjectNode byIndex(List<Refinements.IndexBoost> boosts) {
        ObjectNode byIndex = Json.object();
        Set<String> seen = new HashSet<>();
        for (Refinements.IndexBoost each : boosts) {
            if (!seen.add(each.pattern())) continue;
            for (IndexMetadata index : reachedBy(each.pattern())) {
                if (!byIndex.has(index.name())) byIndex.put(index.name(), each.boost());
            }
        }
        return byIndex;
    }

    /** A name must exist, and only {@code _all} may start as it does. A wildcard matters only for the indices that are searched. */
    private List<IndexMetadata> reachedBy(String pattern) {
        if (pattern.equals("_all")) return indices;
        if (!Wildcards.isPattern(pattern) || pattern.startsWith("_"))
            return IndexExpression.of(List.of(pattern), scope).andClosed().indices(catalog);
        return indices.stream()
                .filter(index -> matches(pattern, index.name())
                        || firstAlias(index, pattern).isPresent())
                .toList();
    }

    private Optional<String> firstAlias(IndexMetadata index, String pattern) {
        if (!Wildcards.isPattern(pattern)) return Optional.of(pattern).filter(index.aliases()::has);
        return index.aliases()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(alias -> matches(pattern, alias))
                .findFirst();
    }

    private boolean matches(String pattern, String name) {
        if (++comparisons > MAX_COMPARISONS)
            throw SluiceException.illegalArgument(
                    "the wildcards in [indices_boost] and in queries on [_index] would be compared with over "
                            + MAX_COMPARISONS + " names of indices and aliases. Use fewer, or whole names");
        return Wildcards.matches(pattern, name);
    }
}
