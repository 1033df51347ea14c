package io.sluice.rest.search;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.shard.Freshness;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.Lineage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A token of a rebuild's source says nothing of the target's sequence numbers. The switch's refresh stands in for it, and that binds
 * only copies that are fresh.
 */
final class SwitchedTokens {
    private SwitchedTokens() {}

    /** How old a copy may be, for a search that would accept that much. */
    static long maxAgeMillis(long acceptedMillis, Token token, Stream<IndexMetadata> targets, Catalog catalog) {
        if (acceptedMillis <= Freshness.LIMIT_MILLIS || token.seqNos().isEmpty()) return acceptedMillis;
        Set<String> written =
                token.seqNos().keySet().stream().map(ShardId::indexUuid).collect(Collectors.toSet());
        return targets.anyMatch(target -> mayReplace(target, written, catalog))
                ? Freshness.LIMIT_MILLIS
                : acceptedMillis;
    }

    private static boolean mayReplace(IndexMetadata index, Set<String> written, Catalog catalog) {
        List<String> forebears = Lineage.forebears(index, catalog);
        IndexMetadata earliest = forebears.isEmpty() ? index : catalog.byUuid(forebears.getLast());
        // A deleted index no longer says which one it replaced.
        if (earliest == null) return !written.equals(Set.of(index.uuid()));
        return forebears.stream().anyMatch(written::contains) || mayReplaceWithoutLineage(earliest, written, catalog);
    }

    /** A switch at feature level 1 leaves only the target's sequence numbers, which start beyond those of all that it replaced. */
    private static boolean mayReplaceWithoutLineage(IndexMetadata index, Set<String> written, Catalog catalog) {
        if (index.definition().damage() != null || index.origin().hasSource()) return false;
        long first = FirstSeqNo.of(index);
        return first > 0
                && written.stream()
                        .map(uuid -> Optional.ofNullable(catalog.byUuid(uuid)))
                        .anyMatch(other ->
                                other.filter(known -> known.definition().damage() == null)
                                                .map(FirstSeqNo::of)
                                                .orElse(0L)
                                        < first);
    }
}
