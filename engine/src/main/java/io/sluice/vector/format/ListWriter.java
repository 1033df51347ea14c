package io.sluice.vector.format;

import io.sluice.vector.cluster.CentroidTree;
import io.sluice.vector.code.Geometry;
import io.sluice.vector.code.SignBlock;
import io.sluice.vector.code.WordOutput;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.VectorUtil;

/** Writes the lists of one field. Members come in the order of their documents, and wait in a temporary file to be put in that of lists. */
final class ListWriter implements Closeable {
    /** Points wait until they have so many numbers, and are then given their lists together. */
    private static final int BATCH_NUMBERS = 1 << 20;

    record Starts(long homes, long index, long table) {}

    private interface Members {
        /** Puts the one at that place of a list in {@link #member}. */
        void load(int place) throws IOException;
    }

    private final SegmentWriteState segment;
    private final Geometry geometry;
    private final CentroidTree tree;
    private final IndexOutput unsorted;
    private final List<float[]> points = new ArrayList<>();
    private final IntArrayList docs = new IntArrayList();
    private final SignBlock block;
    private final int[] member;

    /** The list of each vector, by rank. */
    private final char[] homes;

    private int count;

    ListWriter(SegmentWriteState segment, Geometry geometry, CentroidTree tree, int vectors) throws IOException {
        this.segment = segment;
        this.geometry = geometry;
        this.tree = tree;
        this.homes = new char[vectors];
        this.block = new SignBlock(geometry.width());
        this.member = new int[SignBlock.wordsFor(geometry.width())];
        this.unsorted = segment.directory.createTempOutput(segment.segmentInfo.name, "signs", segment.context);
    }

    static long heapBytes(int vectors, int width) {
        return (long) vectors * (Character.BYTES + Integer.BYTES)
                + Float.BYTES * Math.min(BATCH_NUMBERS, (long) vectors * width);
    }

    void add(int doc, float[] point) throws IOException {
        docs.add(doc);
        points.add(point);
        if (points.size() * point.length >= BATCH_NUMBERS) placeWaiting();
    }

    private void placeWaiting() throws IOException {
        WordOutput out = new WordOutput(unsorted);
        int[] lists = tree.listsOf(points);
        for (int i = 0; i < lists.length; i++) {
            homes[count++] = (char) lists[i];
            SignBlock.encode(geometry, points.get(i), tree.centroids().get(lists[i]), docs.get(i), member);
            out.write(member, member.length);
        }
        points.clear();
        docs.clear();
    }

    Starts writeTo(IndexOutput out) throws IOException {
        placeWaiting();
        CodecUtil.writeFooter(unsorted);
        unsorted.close();
        long[] starts = writeLists(out);
        long table = out.getFilePointer();
        for (long start : starts) out.writeLong(start);
        if (starts.length == 1) return new Starts(0, 0, table);
        long homesStart = out.getFilePointer();
        for (char home : homes) out.writeShort((short) home);
        long index = out.getFilePointer();
        List<float[]> centroids = tree.centroids();
        float[] middle = new float[geometry.width()];
        for (float[] centroid : centroids) VectorUtil.add(middle, centroid);
        for (int i = 0; i < middle.length; i++) middle[i] /= centroids.size();
        writeList(
                middle,
                centroids.size(),
                list -> SignBlock.encode(geometry, centroids.get(list), middle, list, member),
                out);
        return new Starts(homesStart, index, table);
    }

    private long[] writeLists(IndexOutput out) throws IOException {
        long[] starts = new long[tree.centroids().size()];
        int[] firsts = new int[starts.length + 1];
        for (char home : homes) firsts[home]++;
        for (int list = 1; list < firsts.length; list++) firsts[list] += firsts[list - 1];
        int[] ranks = new int[count];
        for (int rank = count - 1; rank >= 0; rank--) ranks[--firsts[homes[rank]]] = rank;
        try (IndexInput in = segment.directory.openInput(unsorted.getName(), IOContext.DEFAULT)) {
            for (int list = 0; list < starts.length; list++) {
                int first = firsts[list];
                Members members = place -> {
                    in.seek((long) ranks[first + place] * member.length * Integer.BYTES);
                    in.readInts(member, 0, member.length);
                };
                starts[list] = out.getFilePointer();
                writeList(tree.centroids().get(list), firsts[list + 1] - first, members, out);
            }
            // What has gone bad on the disk must not get a checksum that vouches for it.
            CodecUtil.checksumEntireFile(in);
        }
        return starts;
    }

    private void writeList(float[] centroid, int size, Members members, IndexOutput out) throws IOException {
        WordOutput words = new WordOutput(out);
        words.write(centroid);
        out.writeInt(size);
        for (int first = 0; first < size; first += SignBlock.MOST_MEMBERS) {
            block.resize(Math.min(SignBlock.MOST_MEMBERS, size - first));
            for (int i = 0; i < block.size(); i++) {
                members.load(first + i);
                block.set(i, member);
            }
            block.writeTo(words);
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.closeWhileHandlingException(unsorted);
        segment.directory.deleteFile(unsorted.getName());
    }
}
