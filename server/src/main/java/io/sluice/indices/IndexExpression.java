package io.sluice.indices;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.schema.Tag;
import io.sluice.source.Wildcards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names, aliases, wildcards and {@code -exclusions}, with the options that say what may be missing.
 *
 * @param parts none for every index
 * @param expandOpen whether wildcards match open indices
 * @param expandClosed whether they match closed ones
 * @param scope what its sender may reach, or null for everything. A name beyond it is refused, and a wildcard passes over it
 */
public record IndexExpression(
        List<String> parts,
        boolean ignoreUnavailable,
        boolean allowNoIndices,
        boolean expandOpen,
        boolean expandClosed,
        @Tag(value = 1, critical = true) @Nullable Scope scope) {
    public static final IndexExpression EVERYTHING = lenient(List.of(), Scope.ALL);

    /** Each is compared with every index and alias. */
    private static final int MAX_PATTERNS = 1_000;

    public IndexExpression {
        if (parts.size() > MAX_PATTERNS
                && parts.stream()
                                .filter(part -> Wildcards.isPattern(part) || part.startsWith("-"))
                                .count()
                        > MAX_PATTERNS)
            throw SluiceException.illegalArgument(
                    "a request may name its indices with at most " + MAX_PATTERNS + " wildcards and exclusions");
        boolean all = parts.isEmpty() || (parts.size() == 1 && parts.getFirst().equals("_all"));
        parts = all ? List.of("*") : List.copyOf(parts);
    }

    public static IndexExpression of(List<String> parts, Scope scope) {
        return new IndexExpression(parts, false, true, true, false, scope.unlessAll());
    }

    /** One in which each part must match something. */
    public static IndexExpression strict(List<String> parts, Scope scope) {
        return new IndexExpression(parts, false, false, true, false, scope.unlessAll());
    }

    /** One that takes whatever exists, open or closed. */
    public static IndexExpression lenient(List<String> parts, Scope scope) {
        return new IndexExpression(parts, true, true, true, true, scope.unlessAll());
    }

    public IndexExpression andClosed() {
        return new IndexExpression(parts, ignoreUnavailable, allowNoIndices, expandOpen, true, scope);
    }

    public IndexExpression within(Scope names) {
        return names.isAll()
                ? this
                : new IndexExpression(parts, ignoreUnavailable, allowNoIndices, expandOpen, expandClosed, names);
    }

    /** As {@link #targets}, to read or write documents, which a closed index refuses. */
    List<IndexTarget> openTargets(Catalog catalog) {
        IndexMetadata named = parts.size() == 1 ? catalog.indices().get(parts.getFirst()) : null;
        if (named != null && !named.closed() && (scope == null || scope.covers(named.name())))
            return List.of(new IndexTarget(named, List.of()));
        List<IndexTarget> targets = withoutScratch(targets(catalog));
        if (ignoreUnavailable)
            return targets.stream().filter(target -> !target.index().closed()).toList();
        targets.forEach(IndexTarget::requireOpen);
        return targets;
    }

    /** As {@link #openTargets}, to find each document once. So a wildcard passes over a rebuild's target if it matches the source too, even a closed one. */
    public List<IndexTarget> searchedTargets(Catalog catalog) {
        List<IndexTarget> targets = openTargets(catalog);
        boolean beingFilled = false;
        for (IndexTarget target : targets) beingFilled |= Rebuild.sourceFilling(target.index(), catalog) != null;
        if (!beingFilled) return targets;
        Set<String> uuids = andClosed().targets(catalog).stream()
                .map(target -> target.index().uuid())
                .collect(Collectors.toSet());
        return targets.stream()
                .filter(target -> {
                    String source = Rebuild.sourceFilling(target.index(), catalog);
                    return source == null || !uuids.contains(source) || names(target.index());
                })
                .toList();
    }

    private List<IndexTarget> withoutScratch(List<IndexTarget> targets) {
        boolean hasScratch = false;
        for (IndexTarget target : targets) hasScratch |= target.index().isScratch();
        if (!hasScratch) return targets;
        return targets.stream()
                .filter(target -> !target.index().isScratch() || names(target.index()))
                .toList();
    }

    private boolean names(IndexMetadata index) {
        return parts.stream()
                .anyMatch(part -> part.equals(index.name()) || index.aliases().has(part));
    }

    /** The indices, in name order. Throws {@code index_not_found} for what is missing and may not be. */
    public List<IndexTarget> targets(Catalog catalog) {
        return targets(catalog, true);
    }

    private List<IndexTarget> targets(Catalog catalog, boolean throughAliases) {
        // Parts may overlap, and each way is kept once.
        Map<List<String>, Way> taken = new LinkedHashMap<>();
        boolean wildcardSeen = false;
        for (String part : parts) {
            if (part.startsWith("_")) {
                throw new SluiceException(
                        400,
                        "invalid_index_name_exception",
                        "Invalid index name [" + part + "], must not start with '_'.");
            }
            boolean excludes = wildcardSeen && part.startsWith("-");
            String name = excludes ? part.substring(1) : part;
            // No index has such a name, so a lenient request would quietly find nothing.
            if (name.startsWith("<") && name.endsWith(">"))
                throw SluiceException.illegalArgument("date math in index names is not supported: [" + name + "]");
            boolean wildcard = Wildcards.isPattern(name);
            wildcardSeen |= wildcard;
            List<Way> matches = ways(catalog, name);
            if (scope != null) matches = permitted(scope, name, matches, wildcard || excludes);
            if (wildcard) {
                matches = matches.stream()
                        .filter(match -> match.index().closed() ? expandClosed : expandOpen)
                        .toList();
            }
            if (!throughAliases && matches.stream().anyMatch(Way::isAlias)) {
                if (!wildcard && !ignoreUnavailable) {
                    throw SluiceException.illegalArgument("The provided expression [" + name
                            + "] matches an alias, specify the corresponding concrete indices instead.");
                }
                matches = matches.stream().filter(match -> !match.isAlias()).toList();
            }
            if (matches.isEmpty() && !excludes && !(wildcard ? allowNoIndices : ignoreUnavailable)) {
                throw SluiceException.indexNotFound(name);
            }
            if (excludes) exclude(matches, wildcard, taken.values());
            else
                matches.forEach(
                        way -> taken.putIfAbsent(List.of(way.name(), way.index().name()), way));
        }
        SortedMap<String, List<IndexTarget>> found = new TreeMap<>();
        for (Way way : taken.values())
            found.computeIfAbsent(way.index().name(), _ -> new ArrayList<>()).add(way.target());
        if (found.isEmpty() && !allowNoIndices) throw SluiceException.indexNotFound(String.join(",", parts));
        return found.values().stream().map(IndexTarget::union).toList();
    }

    /** Both the name that is used and the index's own must be the sender's, so that no alias can widen what a sender reaches. */
    static List<Way> permitted(Scope scope, String name, List<Way> ways, boolean passesOver) {
        if (passesOver)
            return ways.stream()
                    .filter(way ->
                            scope.covers(way.name()) && scope.covers(way.index().name()))
                    .toList();
        scope.require(name);
        for (Way way : ways) scope.requireBehind(name, way.index().name());
        return ways;
    }

    /** As in OpenSearch, an alias's own name takes away only that alias, and its indices may still be reached in other ways. */
    private static void exclude(List<Way> matches, boolean wildcard, Collection<Way> taken) {
        Set<String> names = matches.stream()
                .map(match -> wildcard ? match.index().name() : match.name())
                .collect(Collectors.toSet());
        taken.removeIf(
                way -> names.contains(way.name()) || names.contains(way.index().name()));
    }

    /** An index that gains an alias which matches one of these is taken away. */
    public Stream<String> excludingPatterns() {
        return parts.stream()
                .filter(part -> part.startsWith("-") && Wildcards.isPattern(part))
                .map(part -> part.substring(1));
    }

    public List<IndexMetadata> indices(Catalog catalog) {
        return targets(catalog).stream().map(IndexTarget::index).toList();
    }

    /** One that names just the open indices among these. A closed one is refused, unless what is unavailable is ignored. */
    public IndexExpression narrowedToOpen(Catalog catalog) {
        List<String> names = openTargets(catalog).stream()
                .map(target -> target.index().name())
                .toList();
        // An empty list stands for a wildcard, which must then match nothing.
        return new IndexExpression(names, true, true, false, false, scope);
    }

    /** As {@link #indices}, for changes that an alias must not be able to pass on to its indices, such as deletion. */
    public List<IndexMetadata> concreteIndices(Catalog catalog) {
        return targets(catalog, false).stream().map(IndexTarget::index).toList();
    }

    /** An index as its own name, or one alias, reaches it. */
    record Way(String name, IndexMetadata index) {
        boolean isAlias() {
            return !name.equals(index.name());
        }

        IndexTarget target() {
            return new IndexTarget(index, isAlias() ? List.of(name) : List.of());
        }
    }

    /** Each way in which the name or pattern reaches an index. */
    static List<Way> ways(Catalog catalog, String pattern) {
        IndexMetadata named = catalog.indices().get(pattern);
        if (named != null) return List.of(new Way(pattern, named));
        if (!Wildcards.isPattern(pattern))
            return catalog.byAlias(pattern).stream()
                    .map(index -> new Way(pattern, index))
                    .toList();
        List<Way> matches = new ArrayList<>();
        for (IndexMetadata index : catalog.indices().values()) {
            if (Wildcards.matches(pattern, index.name())) {
                // That shows all that its aliases do, and an exclusion that takes it away takes them too.
                matches.add(new Way(index.name(), index));
                continue;
            }
            for (Map.Entry<String, JsonNode> alias : index.aliases().properties()) {
                if (Wildcards.matches(pattern, alias.getKey())) matches.add(new Way(alias.getKey(), index));
            }
        }
        return matches;
    }
}
