package io.sluice.search.best;

import io.sluice.query.limit.RequestWork;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.search.match.Conditions;
import io.sluice.search.plan.Technique;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.IOFunction;

/** Scores a second query for hits that the first has found, and which need not match it. */
public final class ProbeScorers {
    static final int DOCS_AT_ONCE = 512;

    @FunctionalInterface
    interface Batches {
        /** The place is that of the first among all the documents. */
        void take(int[] docs, int size, int place) throws IOException;
    }

    private ProbeScorers() {}

    /** It gives a document that does not match a score below zero. Its bar must not be raised. */
    private static ListScorer of(Query query, Conditions shard) throws IOException {
        Query rewritten = shard.searcher().rewrite(query);
        if (!shard.plan().allows(Technique.Query.SCORERS))
            return ListScorer.of(shard.searcher().createWeight(rewritten, ScoreMode.COMPLETE, 1));
        shard.plan().onUsed(Technique.Query.SCORERS);
        if (rewritten instanceof FunctionScoreQuery rescored && rescored.keepsEveryMatch())
            return ListRescorer.probing(of(rescored.query(), shard), rescored, shard);
        Formula formula = Formula.of(rewritten, 1);
        Formula.Word word =
                formula.root() instanceof Formula.One ? formula.words().getFirst() : null;
        if (word != null && (word.query() instanceof MatchAllDocsQuery || ConstantWord.takes(word.query(), shard)))
            return of(new ConstantWord(shard.of(word.query()), word.boost()));
        return ListScorer.of(rewritten, 1, shard);
    }

    /** The documents are ascending, and numbered as in their shard. One that does not match gets NaN. */
    public static float[] score(Query query, Conditions shard, int[] docs) throws IOException {
        ListScorer scorer = of(query, shard);
        float[] scores = new float[docs.length];
        inBatches(shard, docs, segment -> {
            ListScorer.Cursor cursor = scorer.open(segment);
            return (batch, size, place) -> {
                float[] found = cursor.score(batch, size);
                for (int i = 0; i < size; i++) scores[place + i] = found[i] < 0 ? Float.NaN : found[i];
            };
        });
        return scores;
    }

    /** Gives each segment its part of a shard's ascending documents, by their numbers there. */
    static void inBatches(Conditions shard, int[] docs, IOFunction<LeafReaderContext, Batches> opening)
            throws IOException {
        List<LeafReaderContext> segments = shard.searcher().getLeafContexts();
        int[] batch = new int[Math.min(docs.length, DOCS_AT_ONCE)];
        for (int next = 0; next < docs.length; ) {
            LeafReaderContext segment = segments.get(ReaderUtil.subIndex(docs[next], segments));
            int end = segment.docBase + segment.reader().maxDoc();
            Batches own = opening.apply(segment);
            while (next < docs.length && docs[next] < end) {
                RequestWork.checkIn();
                int size = 0;
                for (; size < batch.length && next + size < docs.length && docs[next + size] < end; size++)
                    batch[size] = docs[next + size] - segment.docBase;
                own.take(batch, size, next);
                next += size;
            }
        }
    }

    private static ListScorer of(ConstantWord word) {
        PostingsBatch unused = new PostingsBatch();
        return segment -> {
            ShardWord.Cursor cursor = word.open(segment, unused);
            return (docs, size) -> {
                float[] scores = new float[size];
                cursor.score(docs, size, scores);
                return scores;
            };
        };
    }
}
