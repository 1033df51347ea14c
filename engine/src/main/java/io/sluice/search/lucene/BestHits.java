package io.sluice.search.lucene;

import io.sluice.search.best.BestKeywords;
import io.sluice.search.best.BestScores;
import io.sluice.search.best.BestValues;
import io.sluice.search.best.CompetingShard;
import io.sluice.search.best.RandomAccessFilter;
import io.sluice.search.best.ValueOrder;
import io.sluice.search.plan.StrategyAbandoned;
import io.sluice.search.plan.Technique.Hits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;

/** Runs one of the strategies that find a search's first matches without visiting the rest. Each may throw {@link StrategyAbandoned}. */
record BestHits(HitSearch search, Hits strategy) {
    /** Best first. The strategy is one that goes by scores. */
    ScoreDoc[] byScore(int wanted) throws IOException {
        Query words = search.query().scored;
        if (words == null || strategy == Hits.FIRST_MATCHES) return first(wanted, words == null ? 0 : 1);
        return BestScores.find(
                words,
                shards(search.query().filters),
                wanted,
                search.group().shards.getFirst().caches.finalists());
    }

    private ScoreDoc[] first(int wanted, float score) throws IOException {
        List<ScoreDoc> hits = new ArrayList<>();
        int firstDoc = 0;
        for (ShardScanner shard : search.group().shards) {
            if (hits.size() == wanted) break;
            for (int doc : shard.first(search.query(), wanted - hits.size()))
                hits.add(new ScoreDoc(firstDoc + doc, score));
            firstDoc += shard.getIndexReader().maxDoc();
        }
        return hits.toArray(ScoreDoc[]::new);
    }

    /** About so many, to offer to a collector that orders them in full. By scores they may be fewer. */
    TopMatches topMatches(int wanted) throws IOException {
        Sort sort = search.order();
        if (strategy == Hits.TOP_SCORES || strategy == Hits.FIRST_MATCHES)
            return TopMatches.of(byScore(wanted), wanted, sort.getSort().length == 1);
        Conjunction query = search.query();
        List<Query> required = new ArrayList<>(query.filters);
        int[] docs;
        if (strategy == Hits.VALUE_WALK) {
            PageEnd pageEnd = search.pageEnd();
            ValueOrder order = ValueOrder.of(sort, pageEnd == null ? null : pageEnd.values()[0], query.filters);
            required.removeIf(order::implies);
            docs = BestValues.find(order, shardsMatching(required), wanted);

        } else {
            docs = BestKeywords.find(sort, shardsMatching(required), wanted);
        }
        return new TopMatches(docs, null, docs.length < wanted);
    }

    /** A sort needs no scores, so the scoring clause is one more filter. */
    private List<CompetingShard> shardsMatching(List<Query> filters) throws IOException {
        return shards(Stream.concat(filters.stream(), Stream.ofNullable(search.query().scored))
                .toList());
    }

    private List<CompetingShard> shards(List<Query> required) throws IOException {
        List<CompetingShard> shards = new ArrayList<>();
        int firstDoc = 0;
        for (ShardScanner scanner : search.group().shards) {
            var filter = new RandomAccessFilter(scanner.conditions(), required, search.query().exclusions);
            shards.add(new CompetingShard(scanner, scanner.termStates, firstDoc, filter));
            firstDoc += scanner.getIndexReader().maxDoc();
        }
        return shards;
    }
}
