package io.sluice.search.lucene;

import io.sluice.query.clause.FurtherReading;
import io.sluice.search.best.BestKeywords;
import io.sluice.search.best.BestScores;
import io.sluice.search.best.BestValues;
import io.sluice.search.best.CompetingShard;
import io.sluice.search.best.RandomAccessFilter;
import io.sluice.search.best.ValueOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.jspecify.annotations.Nullable;

/** Puts a search with many matches to {@link BestScores} or {@link BestValues}. Null from any method means: scan. */
final class BestHits {
    /** A longer page has little to skip. */
    static final int MAX_WANTED = 2_000;

    private static final int FAR_COUNT = 100;

    private final ShardGroup group;
    private final Conjunction query;
    private final HitCaches caches;
    private final boolean countsFar;

    private BestHits(ShardGroup group, Conjunction query, int countLimit) {
        this.countsFar = countLimit >= FAR_COUNT;
        this.group = group;
        this.query = query;
        this.caches = group.shards.getFirst().caches;
    }

    static @Nullable BestHits of(
            ShardGroup group, Conjunction query, MatchListPolicy.Use use, int window, int countLimit)
            throws IOException {
        return window <= MAX_WANTED && !group.isShortlisted(query, use) ? new BestHits(group, query, countLimit) : null;
    }

    /** Best first. */
    ScoreDoc @Nullable [] byScore(int wanted) throws IOException {
        Query words = query.scored;
        if (words == null) return first(wanted, 0);
        if (words instanceof MatchAllDocsQuery || words instanceof ConstantScoreQuery) return first(wanted, 1);
        if (countsFar && isPhrases(words)) return null;
        List<CompetingShard> shards = shards(query.filters);
        return shards == null ? null : BestScores.find(words, shards, wanted, caches.finalists(), group::beat);
    }

    /** Phrases seldom pass the count's limit, and checking them once for the count gives their scores too. */
    private static boolean isPhrases(Query words) {
        return switch (words) {
            case PhraseQuery _ -> true;
            case FurtherReading further -> isPhrases(further.query());
            case BoostQuery boosted -> isPhrases(boosted.getQuery());
            case DisjunctionMaxQuery best -> best.getDisjuncts().stream().allMatch(BestHits::isPhrases);
            default -> false;
        };
    }

    /** When every match has the same score. The count opens each clause again, so none may be costly to open. */
    private ScoreDoc @Nullable [] first(int wanted, float score) throws IOException {
        if (!RandomAccessFilter.openCheaply(List.of(query.whole))) return null;
        List<ScoreDoc> hits = new ArrayList<>();
        int firstDoc = 0;
        for (ShardScanner shard : group.shards) {
            if (hits.size() == wanted) break;
            for (int doc : shard.first(query, wanted - hits.size())) hits.add(new ScoreDoc(firstDoc + doc, score));
            firstDoc += shard.getIndexReader().maxDoc();
        }
        return hits.toArray(ScoreDoc[]::new);
    }

    /**
     * About so many, to offer to a collector that orders them in full. By scores they may be fewer.
     *
     * @param after the sort values of the previous page's last hit, if any
     */
    @Nullable
    TopMatches topMatches(Sort sort, List<@Nullable Object> after, int wanted) throws IOException {
        if (sort.getSort()[0].equals(SortField.FIELD_SCORE)) {
            ScoreDoc[] best = after.isEmpty() ? byScore(wanted) : null;
            return best == null ? null : TopMatches.of(best, wanted, sort.getSort().length == 1);
        }
        ValueOrder order = ValueOrder.of(sort, after.isEmpty() ? null : after.getFirst(), query.filters);
        if (order == null && !(after.isEmpty() && BestKeywords.takes(sort))) return null;
        List<Query> required = new ArrayList<>(query.filters);
        if (order != null) required.removeIf(order::implies);
        if (query.scored != null) required.add(query.scored);
        List<CompetingShard> shards = shards(required);
        if (shards == null) return null;
        int[] docs = order != null
                ? BestValues.find(order, shards, wanted, caches.walks(), group::beat)
                : BestKeywords.find(sort, shards, wanted, group::beat);
        return docs == null ? null : new TopMatches(docs, null, docs.length < wanted);
    }

    private @Nullable List<CompetingShard> shards(List<Query> required) throws IOException {
        List<CompetingShard> shards = new ArrayList<>();
        int firstDoc = 0;
        for (ShardScanner scanner : group.shards) {
            RandomAccessFilter accessFilter = RandomAccessFilter.of(scanner.conditions(), required, query.exclusions);
            if (accessFilter == null) return null;
            shards.add(new CompetingShard(scanner, scanner.termStates, firstDoc, accessFilter));
            firstDoc += scanner.getIndexReader().maxDoc();
        }
        return shards;
    }
}
