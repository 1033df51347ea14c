package io.sluice.search.lucene;

import io.sluice.query.clause.FurtherReading;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.search.best.BestKeywords;
import io.sluice.search.best.ListScorer;
import io.sluice.search.best.RandomAccessFilter;
import io.sluice.search.best.ValueOrder;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchList;
import io.sluice.search.match.OpeningCost;
import io.sluice.search.match.Scan;
import io.sluice.search.plan.Technique.Facets;
import io.sluice.search.plan.Technique.Hits;
import io.sluice.search.plan.Technique.Total;
import io.sluice.search.plan.Techniques;
import io.sluice.search.request.SearchRequest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SortField;

/**
 * Chooses the strategy for a search's hits, total and facets, among those that are not turned off. Every threshold for that choice
 * is here. A poor choice costs time and never changes an answer.
 *
 * <p>Most searches match a tiny share of a shard, and the surest way to tell is to begin listing the matches. So planning does that,
 * and the shard keeps a list that turns out short for the hits, the total and the facets alike. journal/search-planner.md has the
 * reasons.
 */
final class Planner {
    /** A longer page has little to skip. */
    static final int MAX_TOP_MATCHES = 2_000;

    /** Preparing to skip costs as much as ranking so many matches. */
    private static final int LISTED_A_SHARD = 4_096;
    /** And skipping through so many documents as much as ranking one. */
    private static final int DOCS_A_LISTED_MATCH = 256;
    /** A total usually counts so many anyway. More are listed only if they are a small part of the postings that lead. */
    private static final int ALWAYS_LISTED_TO_RANK = 12_288;
    /** Facets must visit every match anyway, so their lists may be this many times longer. */
    private static final int MORE_FOR_FACETS = 2;
    /** With a clause that is costly to open, a list is begun only if a term leaves so few that it will be finished. */
    private static final int SURELY_FEW = 16_384;

    private static final int DOCS_A_MATCH_OF_SURELY_FEW = 4;

    // Lucene's ways of skipping cost more than they save, unless over this share of a shard matches.
    private static final double MAX_SHARE_TO_SCAN = 0.25;
    private static final double MAX_SHARE_TO_SCAN_AND_SCORE = 0.125;

    /** From this limit on, counting a phrase's matches checks most of them, which gives their scores too. */
    private static final int LEAST_LIMIT_TO_SCAN_PHRASES = 100;
    /** With a higher limit the matches are counted apart, so that the search for the hits may skip. */
    private static final int MAX_COUNTED_WITH_HITS = 100_000;
    /** So few matches are aggregated as quickly as a cached count is corrected. */
    private static final int MAX_AGGREGATED_FROM_A_LIST = 16_384;

    /** What a list of matches is wanted for. */
    private enum Use {
        /** The first in the documents' own order are enough, which Lucene finds without visiting the rest. */
        FIRST_FEW,
        RANKING,
        FACETS
    }

    private Planner() {}

    /**
     * For a group of shards that feed one collector. If it is {@link Hits#LUCENE}, each shard then asks {@link #toCollect}.
     *
     * @param abandoned those that have given up on this search
     */
    static Hits forHits(HitSearch search, int countLimit, Set<Hits> abandoned) throws IOException {
        if (search.pageEnd() != null
                && (search.isCollapsed() || !search.pageEnd().isExact())) return Hits.LUCENE;
        Conjunction query = search.query();
        Use use = search.isInDocOrder() ? Use.FIRST_FEW : Use.RANKING;
        if (search.group().all(shard -> listsHits(shard, query, use)))
            return abandoned.contains(Hits.MATCH_LIST) ? Hits.LUCENE : Hits.MATCH_LIST;
        if (abandoned.contains(Hits.PRUNED_SCAN)) return Hits.LUCENE;
        boolean mayScan = use == Use.RANKING && search.allows(Hits.PRUNED_SCAN);
        if (mayScan && scanIsBest(search)) return Hits.PRUNED_SCAN;
        Hits skipping = skipping(search, search.isCollapsed() ? 0 : countLimit);
        if (skipping != Hits.LUCENE && search.allows(skipping) && !abandoned.contains(skipping)) return skipping;
        return mayScan && (scansQuickly(search) || prunesByScore(search)) ? Hits.PRUNED_SCAN : Hits.LUCENE;
    }

    /** The one strategy that could find the first matches in the search's order without visiting the rest, or else Lucene. */
    private static Hits skipping(HitSearch search, int countLimit) throws IOException {
        Conjunction query = search.query();
        if (search.window() > MAX_TOP_MATCHES) return Hits.LUCENE;
        if (search.order().getSort()[0].equals(SortField.FIELD_SCORE)) {
            if (search.pageEnd() != null) return Hits.LUCENE;
            // The count opens each clause again.
            if (query.scored == null || query.scoresAlike())
                return OpeningCost.isLow(query.whole) || search.group().all(shard -> scansASet(shard, query))
                        ? Hits.FIRST_MATCHES
                        : Hits.LUCENE;
            if (countLimit >= LEAST_LIMIT_TO_SCAN_PHRASES && isPhrases(query.scored)) return Hits.LUCENE;
            return filtersOpenCheaply(query) ? Hits.TOP_SCORES : Hits.LUCENE;
        }
        if (!filtersOpenCheaply(query) || (query.scored != null && !OpeningCost.isLow(query.scored)))
            return Hits.LUCENE;
        if (ValueOrder.takes(search.order())) return Hits.VALUE_WALK;
        return search.pageEnd() == null && BestKeywords.takes(search.order()) ? Hits.KEYWORD_WALK : Hits.LUCENE;
    }

    private static boolean filtersOpenCheaply(Conjunction query) {
        return OpeningCost.areLow(query.filters) && OpeningCost.areLow(query.exclusions);
    }

    private static boolean isPhrases(Query words) {
        return switch (words) {
            case PhraseQuery _ -> true;
            case FurtherReading further -> isPhrases(further.query());
            case BoostQuery boosted -> isPhrases(boosted.getQuery());
            case DisjunctionMaxQuery best -> best.getDisjuncts().stream().allMatch(Planner::isPhrases);
            default -> false;
        };
    }

    /** Nothing can skip by a key that is computed, and little by functions. And where notes lead a scan, it skips most matches for less than the others do. */
    private static boolean scanIsBest(HitSearch search) throws IOException {
        FirstKey key = FirstKey.of(search.order().getSort()[0], search.group());
        if (key == null) return false;
        if (key instanceof FirstKey.Score && scansFunctions(search)) return true;
        return key.isComputed()
                || search.group().all(shard -> isLedByNotes(shard, search.query()) || ranksASet(shard, search.query()));
    }

    /** {@link Hits#TOP_SCORES} reads each candidate's values from the file by itself, where a scan takes batches from columns. */
    private static boolean scansFunctions(HitSearch search) throws IOException {
        return search.query().scored instanceof FunctionScoreQuery rescored
                && rescored.keepsEveryMatch()
                && (rescored.hasLooseBound()
                        || search.group().all(shard -> goesByImpacts(shard, search.query(), rescored)));
    }

    private static boolean goesByImpacts(ShardScanner shard, Conjunction query, Query scored) throws IOException {
        return ListScorer.goesByImpacts(shard.rewrite(scored), shard.conditions())
                && OpeningCost.isLow(shard.conditionOf(query));
    }

    /** The other strategies would have Lucene unite a set's documents again, each time that they open it. */
    private static boolean scansASet(ShardScanner shard, Conjunction query) throws IOException {
        return OpeningCost.hasASet(shard.conditionOf(query)) && OpeningCost.isLow(shard.conditionOf(query));
    }

    private static boolean ranksASet(ShardScanner shard, Conjunction query) throws IOException {
        return scansASet(shard, query)
                && (!query.scoring
                        || query.scored == null
                        || ListScorer.goesByImpacts(shard.rewrite(query.scored), shard.conditions()));
    }

    private static boolean isLedByNotes(ShardScanner shard, Conjunction query) throws IOException {
        if (shard.listFor(Hits.MATCH_LIST, query) != null
                || shard.getLeafContexts().isEmpty()) return true;
        if (!scansQuickly(shard, query) || !OpeningCost.isLow(shard.conditionOf(query))) return false;
        // Totals are counted in the first segments, so those are the first to have terms in memory.
        return Scan.readsNotes(shard.conditionOf(query), shard.termStates.largest())
                || Scan.readsNotes(
                        shard.conditionOf(query), shard.getLeafContexts().getFirst());
    }

    /** Whether few enough documents match for a scan to beat Lucene. */
    static boolean scansQuickly(HitSearch search) throws IOException {
        return search.group().all(shard -> scansQuickly(shard, search.query()));
    }

    private static boolean scansQuickly(ShardScanner shard, Conjunction query) throws IOException {
        if (listsHits(shard, query, Use.RANKING) || shard.getLeafContexts().isEmpty()) return true;
        if (query.scoring) {
            if (query.scored == null) return false;
            Query scored = shard.rewrite(query.scored);
            if (!ListScorer.goesByImpacts(scored, shard.conditions())) return ListScorer.goesByFamilies(scored);
        }
        LeafReaderContext largest = shard.termStates.largest();
        Condition condition = shard.conditionOf(query);
        double share = query.scoring ? MAX_SHARE_TO_SCAN_AND_SCORE : MAX_SHARE_TO_SCAN;
        // The terms alone mostly tell, and spare estimating a range.
        return MatchList.bound(condition, largest) <= share * largest.reader().maxDoc()
                || condition.shareOf(largest) <= share;
    }

    /** Lucene skips by scores only if there is no sort, and well only in a plain sum of words. A scan can also skip under a sort that begins with the score. */
    private static boolean prunesByScore(HitSearch search) throws IOException {
        Conjunction query = search.query();
        Query scored = query.scored;
        boolean sorted = search.isSortedByScoreFirst();
        return (sorted || search.compiled().sort.isEmpty())
                && scored != null
                && search.group()
                        .all(shard -> (sorted || ListScorer.isLayered(shard.rewrite(scored)))
                                && goesByImpacts(shard, query, scored));
    }

    /** How one shard feeds a collector that must be offered every match which it does not rule out itself. */
    static Hits toCollect(ShardScanner shard, Conjunction query) throws IOException {
        if (listsHits(shard, query, Use.FIRST_FEW)) return Hits.MATCH_LIST;
        boolean masks = shard.plan.allows(Hits.RANGE_MASK)
                && query.scored != null
                && !(query.scored instanceof MatchAllDocsQuery)
                && query.exclusions.isEmpty()
                && InRanges.takes(query.filters)
                && !new RandomAccessFilter(shard.conditions(), query.filters, List.of()).hasANarrowRange();
        return masks ? Hits.RANGE_MASK : Hits.LUCENE;
    }

    /**
     * For a whole call, before its hits are found. {@link Total#FROM_HITS} leaves the total to the search for the hits, and a shard
     * that this does not count asks {@link #toCount}.
     */
    static Total forTotal(SearchRequest request, boolean aggregates, int countLimit, Techniques disabled) {
        if (aggregates && request.postFilter() == null && !disabled.contains(Total.FROM_FACETS))
            return Total.FROM_FACETS;
        boolean apart = countLimit > MAX_COUNTED_WITH_HITS && !disabled.contains(Total.AS_FACETS);
        return apart ? Total.AS_FACETS : Total.FROM_HITS;
    }

    /** How one shard counts its matches up to a limit. It begins no list, since a scan stops at the limit. */
    static Total toCount(ShardScanner shard, Conjunction query) {
        if (shard.listFor(Total.MATCH_LIST, query) != null) return Total.MATCH_LIST;
        return shard.plan.allows(Total.SCAN) ? Total.SCAN : Total.LUCENE;
    }

    /** @param forHitsToo whether hits will be ranked, which can share a longer list */
    static Facets forFacets(ShardScanner shard, Conjunction query, boolean forHitsToo) throws IOException {
        MatchList few = shard.plan.allows(Facets.MATCH_LIST)
                ? shard.list(query, () -> longestList(shard, query, forHitsToo ? Use.FACETS : Use.FIRST_FEW))
                : null;
        boolean mayScan = shard.plan.allows(Facets.SCAN);
        if (few != null && (!mayScan || few.size() <= Thresholds.size(MAX_AGGREGATED_FROM_A_LIST, 64)))
            return Facets.MATCH_LIST;
        return mayScan ? Facets.SCAN : Facets.LUCENE;
    }

    private static boolean listsHits(ShardScanner shard, Conjunction query, Use use) throws IOException {
        return shard.plan.allows(Hits.MATCH_LIST) && shard.list(query, () -> longestList(shard, query, use)) != null;
    }

    /** The most matches that are worth listing, or -1 if no list is worth beginning. */
    private static long longestList(ShardScanner shard, Conjunction query, Use use) throws IOException {
        Condition condition = shard.conditionOf(query);
        List<LeafReaderContext> segments = shard.getLeafContexts();
        int docs = shard.getIndexReader().maxDoc();
        if (use == Use.FIRST_FEW || !OpeningCost.isLow(condition)) {
            int few = Math.min(SURELY_FEW, docs / DOCS_A_MATCH_OF_SURELY_FEW);
            return MatchList.bound(condition, segments) <= few ? Long.MAX_VALUE : -1;
        }
        long most = (long) Thresholds.size(LISTED_A_SHARD, 0) + docs / Thresholds.size(DOCS_A_LISTED_MATCH, 16);
        if (use == Use.FACETS) return MORE_FOR_FACETS * most;
        return most <= ALWAYS_LISTED_TO_RANK
                ? most
                : Math.clamp(
                        MatchList.bound(condition, segments) / Ranking.POSTINGS_A_MATCH, ALWAYS_LISTED_TO_RANK, most);
    }
}
