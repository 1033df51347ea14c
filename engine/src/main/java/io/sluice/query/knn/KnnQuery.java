package io.sluice.query.knn;

import io.sluice.mapping.field.MappedVector;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.pattern.Expansions;
import io.sluice.vector.Space;
import io.sluice.vector.nearest.Eligible;
import io.sluice.vector.nearest.NearDoc;
import io.sluice.vector.nearest.NearestSearch;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** Stands for the documents of a shard whose vectors are nearest to one, among those that pass a filter. */
public final class KnnQuery extends Query implements Accountable {
    private static final int BYTES_FOR_A_SCORE = 80;

    /**
     * Which of the nearest match.
     *
     * @param effort as in {@link NearestSearch}
     * @param wholeFamilies whether the other nested objects of a match's document do too
     */
    record Reach(int k, float maxDistance, float minScore, float effort, boolean wholeFamilies) {}

    private final String field;
    private final Space space;
    private final float[] vector;
    private final Reach reach;

    /** The level whose documents count once each, with the nearest of their nested vectors. */
    private final String counted;

    private final KnnFilter filter;
    private final int hash;

    KnnQuery(MappedVector field, float[] vector, Reach reach, String counted, KnnFilter filter) {
        this.field = field.name();
        this.space = field.space();
        this.vector = vector;
        this.reach = reach;
        this.counted = counted;
        this.filter = filter;
        this.hash = Objects.hash(this.field, Arrays.hashCode(vector), reach, counted, filter);
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Map<Query, Query> known = searcher instanceof Expansions shard ? shard.expansions() : new HashMap<>();
        Query found = known.get(this);
        if (found != null) return found;
        found = find(searcher);
        return Objects.requireNonNullElse(known.putIfAbsent(this, found), found);
    }

    private Query find(IndexSearcher shard) throws IOException {
        List<Eligible> segments = filter.eligible(shard, field, counted);
        float farthest = Math.min(reach.maxDistance(), space.farthestWith(reach.minScore()));
        SortedMap<Integer, Float> scores = new TreeMap<>();
        for (NearDoc near : new NearestSearch(space, vector, reach.k(), farthest, reach.effort())
                .among(segments, RequestWork.listener())) {
            float score = space.score(near.distance());
            if (score < reach.minScore()) break;
            scores.put(near.doc(), score);
            if (reach.wholeFamilies()) addFamily(near.family(), segments, scores);
        }
        return new FoundDocsQuery(field, scores);
    }

    private void addFamily(int root, List<Eligible> segments, Map<Integer, Float> scores) throws IOException {
        for (Eligible segment : segments) {
            FixedBitSet roots = segment.roots();
            if (roots == null || root >= segment.docBase() + roots.length()) continue;
            for (int doc = root - segment.docBase() - 1; doc >= 0 && !roots.get(doc); doc--) {
                float[] own = segment.has(doc) ? segment.vectors().vectorOf(doc) : null;
                if (own == null) continue;
                RequestWork.claim(BYTES_FOR_A_SCORE);
                scores.put(segment.docBase() + doc, space.score(space.distance(vector, own)));
            }
        }
    }

    /** Its filter is left out, so that it highlights nothing and shows no inner hits. */
    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) visitor.visitLeaf(this);
    }

    @Override
    public long ramBytesUsed() {
        return RamUsageEstimator.sizeOf(vector)
                + RamUsageEstimator.sizeOfObject(filter.ofRoots())
                + RamUsageEstimator.sizeOfObject(filter.ofObjects());
    }

    @Override
    public String toString(String defaultField) {
        return "knn(" + field + ", k=" + reach.k() + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KnnQuery that
                && field.equals(that.field)
                && space == that.space
                && Arrays.equals(vector, that.vector)
                && reach.equals(that.reach)
                && counted.equals(that.counted)
                && filter.equals(that.filter);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
