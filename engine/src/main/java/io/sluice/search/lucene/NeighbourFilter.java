package io.sluice.search.lucene;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchList;
import io.sluice.search.match.OpeningCost;
import io.sluice.search.match.Scan;
import io.sluice.vector.nearest.SegmentFilter;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.FixedBitSet;

/** The filter of a {@code knn} query in one segment, answered from the terms and columns that other searches keep in memory. */
record NeighbourFilter(Condition condition, LeafReaderContext segment, CancellationCheck cancellation)
        implements SegmentFilter {
    /** Fewer matches are listed in the time that asking about documents would take. */
    private static final int LEAST_BROAD = 8_192;

    private static final int SAMPLES = 256;

    /** Fewer among the samples say too little of the share. */
    private static final int LEAST_PASSING = 8;

    @Override
    public FixedBitSet list() throws IOException {
        int maxDoc = segment.reader().maxDoc();
        cancellation.hold(maxDoc / Byte.SIZE);
        FixedBitSet matches = new FixedBitSet(maxDoc);
        Scan scan = new Scan(condition, segment, 0, maxDoc);
        for (MatchBatch batch = new MatchBatch(); scan.next(batch); ) batch.markIn(matches);
        return matches;
    }

    @Override
    public int keep(int[] docs, int size) throws IOException {
        Position position = LiveSegment.of(segment.reader()).position();
        int matching = condition.open(segment, size).keep(docs, size);
        int kept = 0;
        for (int i = 0; i < matching; i++) {
            if (position.isLive(docs[i])) docs[kept++] = docs[i];
        }
        return kept;
    }

    @Override
    public float shareIfBroad() throws IOException {
        int maxDoc = segment.reader().maxDoc();
        if (maxDoc < LEAST_BROAD || !OpeningCost.isLow(condition) || MatchList.bound(condition, segment) < LEAST_BROAD)
            return 0;
        // At random, since even steps could fall in with a pattern of the documents.
        SplittableRandom random = new SplittableRandom(maxDoc);
        int stretch = maxDoc / SAMPLES;
        int[] docs = new int[SAMPLES];
        Arrays.setAll(docs, i -> i * stretch + random.nextInt(stretch));
        int passing = keep(docs, SAMPLES);
        return passing < LEAST_PASSING || passing * stretch < LEAST_BROAD ? 0 : (float) passing / SAMPLES;
    }
}
