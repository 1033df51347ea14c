package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Matcher;
import io.sluice.search.match.OpeningCost;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.ArrayUtil;

/** A prefix, a keyword or any other part of a query that gives all of its matches one score. */
record ConstantWord(Condition condition, float most) implements ListedWord {
    /** It is asked about documents that other clauses rule out, on which a script might fail. */
    static boolean takes(Query rewritten, Conditions shard) throws IOException {
        Query matching = rewritten instanceof ConstantScoreQuery constant ? constant.getQuery() : rewritten;
        return (rewritten instanceof ConstantScoreQuery && OpeningCost.isLow(matching))
                || shard.setBehind(matching) != null;
    }

    @Override
    public boolean isIn(LeafReaderContext segment) throws IOException {
        return !condition.rulesOut(segment);
    }

    @Override
    public ShardWord.Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException {
        Matcher matcher = condition.open(segment, 1);
        return new ShardWord.Cursor() {
            private int[] matching = {};

            @Override
            public void score(int[] docs, int size, float[] scores) throws IOException {
                matching = ArrayUtil.growNoCopy(matching, size);
                System.arraycopy(docs, 0, matching, 0, size);
                int count = matcher.keep(matching, size);
                Arrays.fill(scores, 0, size, count == size ? most : Formula.ABSENT);
                for (int i = 0, next = 0; next < count && count < size; i++) {
                    if (docs[i] != matching[next]) continue;
                    scores[i] = most;
                    next++;
                }
            }
        };
    }

    @Override
    public Condition reaching(float least) {
        return condition;
    }

    @Override
    public boolean opensCheaply() {
        return OpeningCost.isLow(condition);
    }
}
