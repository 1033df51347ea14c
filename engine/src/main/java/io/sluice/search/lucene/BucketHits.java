package io.sluice.search.lucene;

import io.sluice.index.document.Families;
import io.sluice.index.document.StoredDocuments;
import io.sluice.mapping.Descent;
import io.sluice.search.aggregation.HitPicker;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TopDocsCollector;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** One shard's hits for a {@code top_hits}. The search's query scores them, and is prepared once for all buckets. */
final class BucketHits implements HitPicker {
    private final CompiledRequest plan;
    private final Query query;
    private final ShardScanner shard;
    private final CancellationCheck cancellation;
    private final MatchedNames names;
    private @Nullable Weight weight;
    private @Nullable StoredDocuments documents;
    private InnerHits.@Nullable Finder innerHits;

    BucketHits(CompiledRequest plan, Query query, ShardScanner shard, CancellationCheck cancellation) {
        this.plan = plan;
        this.query = query;
        this.shard = shard;
        this.cancellation = cancellation;
        this.names = new MatchedNames(shard);
    }

    @Override
    public Matches best(Matches earlier, int[] docs) throws IOException {
        cancellation.check();
        float[] scores = new float[docs.length];
        Arrays.fill(scores, Float.NaN);
        if (plan.needsScores()) bySegment(shard, docs, (segment, from, to) -> score(segment, docs, scores, from, to));
        return Matches.merge(List.of(earlier, rank(plan, shard, docs, scores)), plan.request);
    }

    @Override
    public Matches rescored(Matches best, int wanted) throws IOException {
        return RescorePhase.of(best, plan, shard, wanted);
    }

    @FunctionalInterface
    private interface Run {
        void accept(LeafReaderContext segment, int from, int to) throws IOException;
    }

    private static void bySegment(ShardScanner shard, int[] docs, Run action) throws IOException {
        int from = 0;
        for (LeafReaderContext segment : shard.getLeafContexts()) {
            int to = from;
            while (to < docs.length
                    && docs[to] < segment.docBase + segment.reader().maxDoc()) to++;
            if (to > from) action.accept(segment, from, to);
            from = to;
        }
    }

    /** The best of some ascending documents, of which there is at least one. */
    static Matches rank(CompiledRequest plan, ShardScanner shard, int[] docs, float[] scores) throws IOException {
        try (ShardGroup group = new ShardGroup(List.of(shard))) {
            HitFinder finder = new HitFinder(plan, group, null, false);
            TopDocsCollector<?> collector = finder.collector(Integer.MAX_VALUE);
            bySegment(
                    shard,
                    docs,
                    (segment, from, to) ->
                            new MatchFeeder(collector, segment).show(docs, scores, from, to, segment.docBase));
            float maxScore = scores[0];
            for (float score : scores) maxScore = Math.max(maxScore, score);
            return new Matches(
                    docs.length,
                    maxScore,
                    Arrays.stream(collector.topDocs().scoreDocs)
                            .map(found ->
                                    finder.hit(found, null).withScore(scores[Arrays.binarySearch(docs, found.doc)]))
                            .toList());
        }
    }

    private void score(LeafReaderContext segment, int[] docs, float[] scores, int from, int to) throws IOException {
        if (weight == null) weight = shard.createWeight(shard.rewrite(query), ScoreMode.COMPLETE, 1);
        Scorer scorer = Objects.requireNonNull(weight.scorer(segment));
        var matches = scorer.iterator();
        Families families = Descent.familiesOf(segment.reader());
        for (int i = from; i < to; i++) {
            int doc = docs[i] - segment.docBase;
            // A nested object has the score of its root.
            int root = families == null ? doc : families.roots().nextSetBit(doc);
            if (matches.docID() < root) matches.advance(root);
            scores[i] = scorer.score();
        }
    }

    @Override
    public Hit fetch(Hit hit) throws IOException {
        cancellation.check();
        if (documents == null) documents = new StoredDocuments(shard.getIndexReader());
        byte[] json = names.added(plan, plan.renderer.render(hit, shard, documents, null, cancellation), hit.doc());
        if (plan.innerHits == null || isNested(hit.doc())) return hit.withJson(json);
        if (innerHits == null) innerHits = new InnerHits.Finder(shard, documents, cancellation);
        return hit.withJson(innerHits.added(plan.innerHits, json, hit.doc()));
    }

    /** The search's {@code nested} queries are about roots, so they have nothing to say of such a hit. */
    private boolean isNested(int doc) throws IOException {
        LeafReaderContext segment = shard.segmentOf(doc);
        Families families = Descent.familiesOf(segment.reader());
        return families != null && !families.roots().get(doc - segment.docBase);
    }
}
