package io.sluice.search.lucene;

import io.sluice.search.best.RandomAccessFilter;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchList;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether to list every match of a search in one shard. Most searches match a tiny share of a catalog. They are then found
 * once, and their hits, total and facets all read that list. Only the others repay skipping, and counts that are kept.
 */
final class MatchListPolicy {
    /** Preparing to skip costs as much as ranking so many matches. */
    private static final int MATCHES_A_SHARD = 4_096;
    /** And skipping through so many documents as much as ranking one. */
    private static final int DOCS_A_MATCH = 256;
    /** A total usually counts so many anyway. More are listed only if they are a small part of the postings that lead. */
    private static final int FEW_TO_RANK = 12_288;

    /** Facets must visit every match anyway, unless their counts are kept. */
    private static final int MORE_FOR_FACETS = 2;
    /** With a clause that is costly to open, a list is begun only if a term leaves so few that it will be finished. */
    private static final int SURELY_FEW = 16_384;

    private static final int DOCS_A_MATCH_OF_SURELY_FEW = 4;

    /** What the matches are wanted for. */
    enum Use {
        /** The first in the documents' own order are enough. */
        FIRST_FEW,
        RANKING,
        FACETS
    }

    private MatchListPolicy() {}

    /** Null if the matches are too many. */
    static @Nullable MatchList of(Condition condition, Use use, ShardScanner shard, CancellationCheck cancellation)
            throws IOException {
        List<LeafReaderContext> segments = shard.getLeafContexts();
        int docs = shard.getIndexReader().maxDoc();
        long most = (long) Thresholds.size(MATCHES_A_SHARD, 0) + docs / Thresholds.size(DOCS_A_MATCH, 16);
        if (use == Use.FACETS) most *= MORE_FOR_FACETS;
        else if (most > FEW_TO_RANK)
            most = Math.clamp(MatchList.bound(condition, segments) / Ranking.POSTINGS_A_MATCH, FEW_TO_RANK, most);
        if (use == Use.FIRST_FEW || !opensCheaply(condition)) {
            if (MatchList.bound(condition, segments) > Math.min(SURELY_FEW, docs / DOCS_A_MATCH_OF_SURELY_FEW))
                return null;
            most = Long.MAX_VALUE;
        }
        MatchList listing =
                shard.caches.listings().list(condition, segments, shard.termStates, most, cancellation::check);
        if (listing != null) cancellation.hold((long) Integer.BYTES * listing.size());
        return listing;
    }

    static boolean opensCheaply(Condition condition) {
        return switch (condition) {
            case Condition.All all -> openCheaply(all.required()) && openCheaply(all.excluded());
            case Condition.HasChild nested -> opensCheaply(nested.child());
            case Condition.Any any -> openCheaply(any.members());
            case Condition.Other other ->
                RandomAccessFilter.openCheaply(List.of(other.weight().getQuery()));
            default -> true;
        };
    }

    private static boolean openCheaply(List<Condition> members) {
        for (Condition member : members) {
            if (!opensCheaply(member)) return false;
        }
        return true;
    }
}
