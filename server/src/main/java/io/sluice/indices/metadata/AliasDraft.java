package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogRoom;
import io.sluice.catalog.CatalogRules;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import io.sluice.source.Wildcards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * A catalog's aliases while one request changes them. Every other change of the node waits meanwhile, so each index is copied
 * once however many actions name it, and the work is bounded.
 */
final class AliasDraft {
    /** A few seconds of comparing names with patterns. */
    private static final long MAX_COMPARISONS = 50_000_000;

    private final Catalog base;
    private final int baseAliases;
    private final Map<IndexExpression, List<IndexMetadata>> resolved = new HashMap<>();
    private final Map<String, ObjectNode> edited = new LinkedHashMap<>();
    private final Map<String, List<JsonNode>> filters = new HashMap<>();
    private long added;
    private long addedBytes;
    private long comparisons;

    AliasDraft(Catalog base) {
        this.base = base;
        this.baseAliases = base.aliasCount();
    }

    Catalog base() {
        return base;
    }

    /** As they are in the base. */
    List<IndexMetadata> indices(IndexExpression expression) {
        List<IndexMetadata> indices = resolved.computeIfAbsent(expression, _ -> {
            compare(expression.parts().stream().filter(Wildcards::isPattern).count()
                    * (baseAliases + base.indices().size()));
            return expression.concreteIndices(base);
        });
        compare(indices.size());
        return indices;
    }

    /** As {@link AliasChanges#matching}, among the aliases of the base. */
    List<String> matching(IndexMetadata index, List<String> patterns) {
        boolean plain = patterns.stream()
                .noneMatch(name -> Wildcards.isPattern(name) || name.startsWith("-") || name.equals("_all"));
        compare((long) patterns.size() * (plain ? 1 : index.aliases().size()));
        return plain ? patterns.stream().filter(index.aliases()::has).toList() : AliasChanges.matching(index, patterns);
    }

    void add(IndexMetadata index, List<String> aliases, ObjectNode options) {
        added += aliases.size();
        if (added > CatalogRules.MAX_ALIASES) throw CatalogRules.tooManyAliases();
        // They share their options only here. Each is compared, weighed and stored whole, and each index compiles its
        // filter.
        addedBytes += aliases.size() * CatalogRoom.bytesOfAliases(options);
        CatalogRoom.OF_THIS_PROCESS.require(addedBytes);
        if (options.has("filter"))
            filters.computeIfAbsent(index.name(), _ -> new ArrayList<>()).add(options.get("filter"));
        ObjectNode own = aliasesOf(index);
        aliases.forEach(alias -> own.set(alias, options));
    }

    void remove(IndexMetadata index, List<String> aliases) {
        if (!aliases.isEmpty()) aliases.forEach(aliasesOf(index)::remove);
    }

    /** The catalog with the changes, or a 4xx. The guard is given each index that changes, and may refuse it. */
    Catalog finish(UnaryOperator<IndexMetadata> guard) {
        List<IndexMetadata> indices = edited.keySet().stream()
                .sorted()
                .map(name -> Objects.requireNonNull(base.indices().get(name)))
                .toList();
        return CatalogEditor.changeEach(base, indices, index -> {
            checkFilters(index);
            ObjectNode aliases = aliasesOf(index);
            return aliases.equals(index.aliases()) ? index : guard.apply(index).withAliases(aliases);
        });
    }

    private void checkFilters(IndexMetadata index) {
        List<JsonNode> own = filters.get(index.name());
        if (own == null) return;
        Schema schema = Schema.of(index.settings(), index.mappings());
        own.forEach(filter -> QueryCompiler.compile(schema, List.of(index.name()), filter, index.createdMillis()));
    }

    /** The options are never changed, so the copy can share them. */
    private ObjectNode aliasesOf(IndexMetadata index) {
        return edited.computeIfAbsent(index.name(), _ -> Json.object().setAll(index.aliases()));
    }

    private void compare(long names) {
        comparisons += names;
        if (comparisons > MAX_COMPARISONS) {
            throw SluiceException.illegalArgument("the actions would compare over " + MAX_COMPARISONS
                    + " names. Use fewer patterns, or send the actions in several requests");
        }
    }
}
