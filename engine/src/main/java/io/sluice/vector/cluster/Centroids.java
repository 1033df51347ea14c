package io.sluice.vector.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.VectorUtil;

/** A few hundred centroids at most, laid out so that four points are compared with many at a time. One thread uses it. */
final class Centroids {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final int LANES = FLOATS.length();
    private static final int AT_ONCE = 4;
    private static final int ROUNDS = 6;

    /** Is told a point's squared distance from each centroid, less its own squared length. It may change them. */
    interface Listener {
        void onDistances(int point, float[] distances);
    }

    final float[][] rows;

    /** For as many centroids as there are lanes: minus twice their first dimension, and so on, and last their squared lengths. */
    private final float[][] tiles;

    private Centroids(float[][] rows) {
        int width = rows[0].length;
        this.rows = rows;
        this.tiles = new float[Math.ceilDiv(rows.length, LANES)][(width + 1) * LANES];
        for (int row = 0; row < rows.length; row++) {
            float[] tile = tiles[row / LANES];
            for (int i = 0; i < width; i++) tile[i * LANES + row % LANES] = -2 * rows[row][i];
            tile[width * LANES + row % LANES] = VectorUtil.dotProduct(rows[row], rows[row]);
        }
    }

    /** Lloyd's k-means. There must be no fewer points than centroids. */
    static Centroids of(List<float[]> points, int count, Random random) {
        List<float[]> drawn = new ArrayList<>(points);
        Collections.shuffle(drawn, random);
        Centroids centroids = new Centroids(drawn.subList(0, count).toArray(float[][]::new));
        for (int round = 0; round < (count == 1 ? 1 : ROUNDS); round++)
            centroids = centroids.movedAmong(points, random);
        return centroids;
    }

    private Centroids movedAmong(List<float[]> points, Random random) {
        float[][] sums = new float[rows.length][rows[0].length];
        int[] members = new int[rows.length];
        measure(points, (point, distances) -> {
            int nearest = nearest(distances);
            VectorUtil.add(sums[nearest], points.get(point));
            members[nearest]++;
        });
        for (int row = 0; row < rows.length; row++) {
            if (members[row] == 0) sums[row] = points.get(random.nextInt(points.size()));
            else for (int i = 0; i < sums[row].length; i++) sums[row][i] /= members[row];
        }
        return new Centroids(sums);
    }

    int nearest(float[] distances) {
        int nearest = 0;
        float least = distances[0];
        for (int row = 1; row < rows.length; row++) {
            if (distances[row] >= least) continue;
            least = distances[row];
            nearest = row;
        }
        return nearest;
    }

    void measure(List<float[]> points, Listener listener) {
        float[][] some = new float[AT_ONCE][];
        float[][] distances = new float[AT_ONCE][tiles.length * LANES];
        for (int first = 0; first < points.size(); first += AT_ONCE) {
            int count = Math.min(AT_ONCE, points.size() - first);
            for (int i = 0; i < AT_ONCE; i++) some[i] = points.get(first + Math.min(i, count - 1));
            for (int tile = 0; tile < tiles.length; tile++) measure(tiles[tile], some, distances, tile * LANES);
            for (int i = 0; i < count; i++) listener.onDistances(first + i, distances[i]);
        }
    }

    private static void measure(float[] tile, float[][] points, float[][] distances, int at) {
        float[] first = points[0];
        float[] second = points[1];
        float[] third = points[2];
        float[] fourth = points[3];
        FloatVector toFirst = FloatVector.fromArray(FLOATS, tile, first.length * LANES);
        FloatVector toSecond = toFirst;
        FloatVector toThird = toFirst;
        FloatVector toFourth = toFirst;
        for (int i = 0; i < first.length; i++) {
            FloatVector column = FloatVector.fromArray(FLOATS, tile, i * LANES);
            toFirst = column.fma(FloatVector.broadcast(FLOATS, first[i]), toFirst);
            toSecond = column.fma(FloatVector.broadcast(FLOATS, second[i]), toSecond);
            toThird = column.fma(FloatVector.broadcast(FLOATS, third[i]), toThird);
            toFourth = column.fma(FloatVector.broadcast(FLOATS, fourth[i]), toFourth);
        }
        toFirst.intoArray(distances[0], at);
        toSecond.intoArray(distances[1], at);
        toThird.intoArray(distances[2], at);
        toFourth.intoArray(distances[3], at);
    }
}
