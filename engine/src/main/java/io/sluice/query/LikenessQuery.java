package io.sluice.query;

import io.sluice.query.clause.Queries;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.pattern.Expansions;
import io.sluice.query.text.MinimumShouldMatch;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.similarities.ClassicSimilarity;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.PriorityQueue;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * Stands for those terms of a text that tell it best from a shard's other documents, by frequency times rarity. Lucene's
 * {@code MoreLikeThis} cannot leave out the terms of another text, or take a different analyzer for each field.
 */
final class LikenessQuery extends Query implements Accountable {
    private static final ClassicSimilarity RARITY = new ClassicSimilarity();

    /** Words with their counts. Each is looked for in that one of the fields where most documents have it. */
    record Bag(List<String> fields, Map<String, Integer> counts) {}

    /** @param boost that of the weakest term, or 0 if all count alike */
    record Rules(int maxTerms, int minDocFreq, int maxDocFreq, float boost) {}

    private record Weighed(Term term, float weight) {}

    private final List<Bag> bags;
    private final Rules rules;
    private final String requirement;

    /** @param requirement a {@code minimum_should_match} for the chosen terms */
    LikenessQuery(List<Bag> bags, Rules rules, String requirement) {
        this.bags = bags;
        this.rules = rules;
        this.requirement = requirement;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Map<Query, Query> known = searcher instanceof Expansions shard ? shard.expansions() : new HashMap<>();
        Query chosen = known.get(this);
        if (chosen != null) return chosen;
        var any = new BooleanQuery.Builder();
        for (Bag bag : bags) {
            PriorityQueue<Weighed> best = best(bag, searcher.getIndexReader());
            float weakest = best.size() == 0 ? 1 : best.top().weight();
            while (best.size() > 0) {
                Weighed next = best.pop();
                float boost = rules.boost() == 0 ? 1 : rules.boost() * next.weight() / weakest;
                any.add(Queries.boost(new TermQuery(next.term()), boost), Occur.SHOULD);
            }
        }
        chosen = MinimumShouldMatch.apply(any.build(), requirement);
        known.put(this, chosen);
        return chosen;
    }

    private PriorityQueue<Weighed> best(Bag bag, IndexReader shard) throws IOException {
        PriorityQueue<Weighed> best = new PriorityQueue<>(rules.maxTerms()) {
            @Override
            protected boolean lessThan(Weighed one, Weighed other) {
                return one.weight() < other.weight();
            }
        };
        for (Map.Entry<String, Integer> word : bag.counts().entrySet()) {
            RequestWork.checkIn();
            Term commonest = null;
            int docFreq = 0;
            for (String field : bag.fields()) {
                Term term = new Term(field, word.getKey());
                int docs = shard.docFreq(term);
                if (docs <= docFreq) continue;
                commonest = term;
                docFreq = docs;
            }
            if (commonest == null || docFreq < rules.minDocFreq() || docFreq > rules.maxDocFreq()) continue;
            var weighed = new Weighed(commonest, word.getValue() * RARITY.idf(docFreq, shard.maxDoc()));
            if (best.size() < rules.maxTerms()) best.add(weighed);
            else if (best.top().weight() < weighed.weight()) best.updateTop(weighed);
        }
        return best;
    }

    @Override
    public void visit(QueryVisitor visitor) {
        for (Bag bag : bags) {
            if (!bag.counts().isEmpty()) bag.fields().forEach(visitor::acceptField);
        }
        visitor.visitLeaf(this);
    }

    @Override
    public long ramBytesUsed() {
        return bags.stream()
                .mapToLong(bag -> RamUsageEstimator.sizeOfMap(bag.counts()))
                .sum();
    }

    @Override
    public String toString(String field) {
        return "like" + bags;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LikenessQuery that
                && bags.equals(that.bags)
                && rules.equals(that.rules)
                && requirement.equals(that.requirement);
    }

    @Override
    public int hashCode() {
        return Objects.hash(bags, rules, requirement);
    }
}
