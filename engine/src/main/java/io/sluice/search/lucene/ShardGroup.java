package io.sluice.search.lucene;

import io.sluice.search.match.MatchList;
import io.sluice.search.plan.Technique;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FilterCollector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Shards of one index that feed one collector, so that each skips what cannot beat the hits of those before it, and the count
 * limit is reached once for all. Each still scores with its own statistics. Their documents are numbered one after another.
 */
final class ShardGroup implements Closeable {
    final List<ShardScanner> shards;
    private final int[] starts;
    private final @Nullable MultiReader combined;

    ShardGroup(List<ShardScanner> shards) throws IOException {
        this.shards = shards;
        this.starts = new int[shards.size()];
        for (int i = 1; i < starts.length; i++)
            starts[i] = starts[i - 1] + shards.get(i - 1).getIndexReader().maxDoc();
        this.combined = shards.size() == 1
                ? null
                : new MultiReader(
                        shards.stream().map(ShardScanner::getIndexReader).toArray(IndexReader[]::new), false);
    }

    void collect(Conjunction query, Collector collector) throws IOException {
        forEach(collector, (shard, own) -> shard.collect(query, own));
    }

    /** Returns whether the sink was given every match. */
    boolean rank(Conjunction query, MatchSink sink) throws IOException {
        boolean all = true;
        for (int i = 0; i < starts.length; i++) all &= shards.get(i).rank(query, starts[i], sink);
        return all;
    }

    /** Gives the sink at least those of each shard's candidates that it has use for. */
    void rankAmong(List<MatchList> candidates, Conjunction query, MatchSink sink) throws IOException {
        for (int i = 0; i < starts.length; i++) {
            shards.get(i)
                    .cancellation
                    .hold((long) Integer.BYTES * candidates.get(i).size());
            if (candidates.get(i).size() > 0) new Ranking(shards.get(i), query, sink).run(candidates.get(i), starts[i]);
        }
    }

    /** Those of some ascending documents that are in a segment of the shard at that place, as the segment numbers them. */
    int[] within(int[] docs, int shard, LeafReaderContext segment) {
        int base = starts[shard] + segment.docBase;
        int from = VectorUtil.findNextGEQ(docs, base, 0, docs.length);
        int[] own = Arrays.copyOfRange(
                docs, from, VectorUtil.findNextGEQ(docs, base + segment.reader().maxDoc(), from, docs.length));
        for (int i = 0; i < own.length; i++) own[i] -= base;
        return own;
    }

    private interface Search {
        void run(ShardScanner shard, Collector collector) throws IOException;
    }

    private void forEach(Collector collector, Search search) throws IOException {
        if (combined == null) {
            search.run(shards.getFirst(), collector);
            return;
        }
        List<LeafReaderContext> remaining = combined.leaves();
        for (ShardScanner shard : shards) {
            List<LeafReaderContext> renumbered = remaining;
            search.run(shard, new FilterCollector(collector) {
                @Override
                public LeafCollector getLeafCollector(LeafReaderContext segment) throws IOException {
                    return in.getLeafCollector(renumbered.get(segment.ord));
                }
            });
            remaining = remaining.subList(shard.getLeafContexts().size(), remaining.size());
        }
    }

    void replay(TopMatches topMatches, Collector collector) throws IOException {
        int[] docs = topMatches.docs();
        for (int from = 0, to = 0; from < docs.length; from = to) {
            LeafReaderContext segment = segmentOf(docs[from]);
            while (to < docs.length
                    && docs[to] < segment.docBase + segment.reader().maxDoc()) to++;
            MatchFeeder feeder = new MatchFeeder(collector, segment);
            feeder.show(docs, topMatches.scores(), from, to, segment.docBase);
            feeder.finish();
        }
    }

    /** As the collector knows it. */
    LeafReaderContext segmentOf(int doc) {
        List<LeafReaderContext> segments = reader().leaves();
        return segments.get(ReaderUtil.subIndex(doc, segments));
    }

    private IndexReader reader() {
        return combined != null ? combined : shards.getFirst().getIndexReader();
    }

    interface Test {
        boolean holdsFor(ShardScanner shard) throws IOException;
    }

    boolean all(Test test) throws IOException {
        for (ShardScanner shard : shards) {
            if (!test.holdsFor(shard)) return false;
        }
        return true;
    }

    void onUsed(Technique technique) {
        for (ShardScanner shard : shards) shard.plan.onUsed(technique);
    }

    ShardScanner shardOf(int doc) {
        return shards.get(ReaderUtil.subIndex(doc, starts));
    }

    int docInShard(int doc) {
        return doc - starts[ReaderUtil.subIndex(doc, starts)];
    }

    @Override
    public void close() throws IOException {
        if (combined != null) combined.close();
    }
}
