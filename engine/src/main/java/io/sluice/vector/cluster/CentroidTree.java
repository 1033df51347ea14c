package io.sluice.vector.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * The centroids of a segment's lists, in <i>groups</i> that have centroids of their own. A point is compared only with those of its
 * nearest groups, so the work for each grows with the root of the segment's size. One thread uses it.
 */
public final class CentroidTree {
    private static final int SAMPLES_FOR_A_LIST = 48;
    private static final int SAMPLES_FOR_A_GROUP = 64;
    private static final int GROUPS_TRIED = 3;
    private static final int MOST_LISTS_WITHOUT_GROUPS = 64;

    /** The most numbers that the points of one run of k-means have, unless that leaves a centroid fewer than four. */
    private static final int MOST_NUMBERS = 4 << 20;

    /** Gives the point with a number, in an array of its own. */
    public interface Points {
        float[] get(int number) throws IOException;
    }

    private final Centroids groups;
    private final List<Centroids> members = new ArrayList<>();
    private final int[] firstLists;
    private final List<float[]> centroids = new ArrayList<>();

    /** Finds about that many centroids for the points from 0 up to a count. */
    public CentroidTree(Points points, int count, int lists) throws IOException {
        Random random = new Random(count);
        int groupCount = lists <= MOST_LISTS_WITHOUT_GROUPS ? 1 : (int) Math.sqrt(lists);
        IntArrayList sample = draw(count, lists * SAMPLES_FOR_A_LIST, random);
        groups = train(points, sample, groupCount, SAMPLES_FOR_A_GROUP, random);
        firstLists = new int[groupCount];
        for (IntArrayList own : byGroup(points, sample)) {
            int share = Math.max(1, Math.round((float) lists * own.size() / sample.size()));
            firstLists[members.size()] = centroids.size();
            members.add(train(points, own.isEmpty() ? sample : own, share, SAMPLES_FOR_A_LIST, random));
            Collections.addAll(centroids, members.getLast().rows);
        }
    }

    /** About the most heap that one with so many lists takes, while it is made or used. */
    public static long heapBytes(int lists, int width) {
        return Float.BYTES * (3L * lists * width + Math.min(MOST_NUMBERS, (long) lists * SAMPLES_FOR_A_LIST * width));
    }

    /** Ascending numbers below the count, one from each of so many equal stretches. */
    private static IntArrayList draw(int count, int wanted, Random random) {
        int size = Math.min(count, wanted);
        IntArrayList drawn = new IntArrayList(size);
        for (long i = 0; i < size; i++)
            drawn.add(random.nextInt((int) (i * count / size), (int) ((i + 1) * count / size)));
        return drawn;
    }

    private static Centroids train(Points points, IntArrayList among, int count, int samplesForEach, Random random)
            throws IOException {
        int room = MOST_NUMBERS / points.get(among.get(0)).length;
        List<float[]> sample = new ArrayList<>();
        for (int place : draw(among.size(), Math.clamp(room, 4 * count, samplesForEach * count), random)
                .toArray()) sample.add(points.get(among.get(place)));
        return Centroids.of(sample, count, random);
    }

    private List<IntArrayList> byGroup(Points points, IntArrayList sample) throws IOException {
        if (firstLists.length == 1) return List.of(sample);
        List<IntArrayList> byGroup = oneForEachGroup();
        for (int from = 0; from < sample.size(); from += SAMPLES_FOR_A_GROUP) {
            int first = from;
            List<float[]> some = new ArrayList<>();
            for (int i = from; i < Math.min(sample.size(), from + SAMPLES_FOR_A_GROUP); i++)
                some.add(points.get(sample.get(i)));
            groups.measure(
                    some,
                    (i, distances) -> byGroup.get(groups.nearest(distances)).add(sample.get(first + i)));
        }
        return byGroup;
    }

    private List<IntArrayList> oneForEachGroup() {
        return Stream.generate(IntArrayList::new).limit(firstLists.length).toList();
    }

    /** By the number of their list. */
    public List<float[]> centroids() {
        return centroids;
    }

    /** The list for each point. Many are given at once, so that a group's centroids are brought into the cache once for all. */
    public int[] listsOf(List<float[]> points) {
        int[] lists = new int[points.size()];
        if (centroids.size() == 1) return lists;
        List<IntArrayList> visitors = oneForEachGroup();
        groups.measure(points, (point, distances) -> {
            for (int tried = 0; tried < Math.min(GROUPS_TRIED, firstLists.length); tried++) {
                int group = groups.nearest(distances);
                visitors.get(group).add(point);
                distances[group] = Float.POSITIVE_INFINITY;
            }
        });
        float[] least = new float[points.size()];
        Arrays.fill(least, Float.POSITIVE_INFINITY);
        for (int group = 0; group < firstLists.length; group++) {
            IntArrayList visiting = visitors.get(group);
            Centroids own = members.get(group);
            int firstList = firstLists[group];
            own.measure(visiting.stream().mapToObj(points::get).toList(), (visitor, distances) -> {
                int point = visiting.get(visitor);
                int nearest = own.nearest(distances);
                if (distances[nearest] >= least[point]) return;
                least[point] = distances[nearest];
                lists[point] = firstList + nearest;
            });
        }
        return lists;
    }
}
