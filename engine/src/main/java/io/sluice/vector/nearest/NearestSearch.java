package io.sluice.vector.nearest;

import io.sluice.vector.Space;
import io.sluice.vector.code.Geometry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A search for the nearest vectors in a shard. Each segment reads its lists, those with the nearest centroids first, to a common
 * <i>depth</i>. How deep the neighbours lie depends on the data, the query and the filter, so no setting can know it. The search
 * goes on until it is several times as deep as the neighbours that it has found.
 *
 * @param farthest nothing at a greater distance is found
 * @param effort 1 for the usual depth, or how many times as deep to go
 */
public record NearestSearch(Space space, float[] query, int k, float farthest, float effort) {
    private static final float LEAST_DEPTH = 0.25f;

    /** How many times as deep it goes as it had to for {@link #SHARE_MET} of its neighbours. */
    private static final float PATIENCE = 3;

    /** A long vector may be the best for a query that its centroid is far from. */
    private static final float PATIENCE_FOR_PRODUCTS = 4;

    private static final double SHARE_MET = 0.9;

    /** A sketch is read unless its signs put it so many standard deviations too far. */
    private static final float DEVIATIONS = 2;

    private static final int BYTES_FOR_A_CANDIDATE = 160;

    /**
     * The nearest first.
     *
     * @param work is told of further bytes that it takes, or of none, and throws to stop it
     */
    public List<NearDoc> among(List<Eligible> segments, LongConsumer work) throws IOException {
        Geometry geometry = new Geometry(query.length, space.similarity());
        work.accept((long) BYTES_FOR_A_CANDIDATE * k + SignFilter.heapBytes(geometry.width()));
        float[] point = geometry.pointOf(query);
        VectorRescorer rescorer = new VectorRescorer(this, geometry, point);
        SignFilter sifter =
                new SignFilter(geometry, point, rescorer, DEVIATIONS + (float) Math.log(effort), () -> work.accept(0));
        List<SegmentProbe> probes = new ArrayList<>();
        for (Eligible segment : segments) {
            if (space.survivesRotation()) probes.add(new SegmentProbe(segment, sifter));
            else sifter.takeAll(segment);
        }
        // The nearest lists of the largest segments set a bar that spares the others most of their sketches.
        probes.sort(Comparator.comparingInt(SegmentProbe::size).reversed());
        for (SegmentProbe probe : probes) probe.readFirstList();
        float patience = effort * (space == Space.INNERPRODUCT ? PATIENCE_FOR_PRODUCTS : PATIENCE);
        for (float depth = 0, wanted = effort * LEAST_DEPTH; wanted > depth && !probes.isEmpty(); ) {
            depth = Math.max(wanted, 1.25f * depth);
            float promising = 0;
            for (SegmentProbe probe : probes) promising = Math.max(promising, probe.deepenTo(depth));
            probes.removeIf(SegmentProbe::isDone);
            wanted = patience * (rescorer.hasEnough() ? rescorer.depthOf(SHARE_MET) : promising);
        }
        return rescorer.finish();
    }
}
