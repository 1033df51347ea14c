package io.sluice.query;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import org.apache.lucene.index.ExitableDirectoryReader.ExitableFilterAtomicReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.PointInSetQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** A long list of numbers or addresses, which Lucene may compare with every point of a segment in one call. */
final class StoppablePointsWeight extends FilterWeight {
    /** A shorter list reads few leaves of the points, but for those that match as a whole. */
    private static final int MOST_UNWATCHED = 64;

    private StoppablePointsWeight(Weight weight) {
        super(weight);
    }

    static Weight of(Query query, Weight weight) {
        return isLongList(query) ? new StoppablePointsWeight(weight) : weight;
    }

    /** The last two weigh their inner queries without asking the searcher. */
    private static boolean isLongList(Query query) {
        return switch (query) {
            case PointInSetQuery list -> list.getPackedPoints().size() > MOST_UNWATCHED;
            case IndexOrDocValuesQuery either -> isLongList(either.getIndexQuery());
            case BoostQuery boosted -> isLongList(boosted.getQuery());
            default -> false;
        };
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
        return in.scorerSupplier(watched(segment));
    }

    @Override
    public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
        return in.explain(watched(segment), doc);
    }

    private static LeafReaderContext watched(LeafReaderContext segment) {
        return new ExitableFilterAtomicReader(segment.reader(), () -> {
                    RequestWork.checkIn();
                    return false;
                })
                .getContext();
    }
}
