package io.sluice.vector.nearest;

import io.sluice.vector.Space;
import io.sluice.vector.code.Geometry;
import io.sluice.vector.code.Sketches;
import io.sluice.vector.format.SegmentVectors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/** Takes the documents that their signs do not rule out, narrows them down by their sketches, and measures the rest by their floats. */
final class VectorRescorer {
    /** More wait only if very many are equally near. */
    private static final int MOST_WAITING = 4_096;

    /** Fewer neighbours tell too little of how deep the others lie. */
    private static final int LEAST_TRACKED = 10;

    /** A longer page must not fill the disk's queue. */
    private static final int MOST_PREFETCHED = 100;

    private record Waiting(Eligible segment, int doc, int rank, float leastGap) {}

    private final Space space;
    private final float[] query;
    private final Sketches sketches;
    private final int sketchWords;
    private final List<Waiting> waiting = new ArrayList<>();
    private final NearestSoFar exact;

    /** Their distances are the largest gaps that their sketches allow. */
    private final NearestSoFar sketched;

    private int[] read = {};

    VectorRescorer(NearestSearch search, Geometry geometry, float[] point) {
        this.space = search.space();
        this.query = search.query();
        this.sketches = new Sketches(geometry, point);
        this.sketchWords = Sketches.wordsFor(point.length);
        this.exact = new NearestSoFar(search.k(), search.farthest());
        this.sketched = new NearestSoFar(Math.max(LEAST_TRACKED, search.k()), geometry.gapAt(search.farthest()));
    }

    /** No document with a larger gap can be among the nearest. */
    float bar() {
        return sketched.bar();
    }

    boolean hasEnough() {
        return sketched.isFull();
    }

    /** The depth by which that share of the nearest so far had been met. There must be some. */
    float depthOf(double share) {
        List<NearDoc> nearest = sketched.toList();
        nearest.sort(Comparator.comparingDouble(NearDoc::depth));
        return nearest.get((int) (share * nearest.size())).depth();
    }

    /** They all have a vector. Their sketches are read before any is used, so that the waits for memory overlap. */
    void add(Eligible segment, int[] docs, int count, float depth) throws IOException {
        SegmentVectors vectors = segment.vectors();
        if (!space.survivesRotation()) {
            for (int i = 0; i < count; i++) measure(segment, docs[i], vectors.rankOf(docs[i]));
            return;
        }
        read = ArrayUtil.growNoCopy(read, count * sketchWords);
        for (int i = 0; i < count; i++) vectors.readSketch(vectors.rankOf(docs[i]), read, i * sketchWords);
        for (int i = 0; i < count; i++) {
            float gap = sketches.gap(read, i * sketchWords);
            float error = sketches.error(read, i * sketchWords);
            if (gap - error > bar()) continue;
            waiting.add(new Waiting(segment, docs[i], vectors.rankOf(docs[i]), gap - error));
            sketched.offer(new NearDoc(segment.docBase() + docs[i], segment.familyOf(docs[i]), gap + error, depth));
        }
        if (waiting.size() >= MOST_WAITING) measureWaiting();
    }

    private void measureWaiting() throws IOException {
        waiting.removeIf(one -> one.leastGap() > bar());
        for (Waiting one : waiting.subList(0, Math.min(MOST_PREFETCHED, waiting.size())))
            one.segment().vectors().prefetch(one.rank());
        for (Waiting one : waiting) measure(one.segment(), one.doc(), one.rank());
        waiting.clear();
    }

    private void measure(Eligible segment, int doc, int rank) throws IOException {
        float distance = space.distance(query, segment.vectors().vectorValue(rank));
        exact.offer(new NearDoc(segment.docBase() + doc, segment.familyOf(doc), distance, 0));
    }

    /** The nearest first. */
    List<NearDoc> finish() throws IOException {
        measureWaiting();
        return exact.toList();
    }
}
