package io.sluice.vector.code;

import java.io.IOException;
import org.apache.lucene.store.DataInput;

/**
 * Up to 256 members of a list. A member is the signs of its point less the list's centroid, its own part of a gap, the length that a
 * sign stands for, and its id. The block has a column for each word of those, so that each lane of the processor takes one member.
 */
public final class SignBlock {
    public static final int MOST_MEMBERS = 256;

    /** The last lanes read past the last member. */
    static final int PADDING = 64;

    final int signWords;
    final int[] words;
    int size;

    public SignBlock(int width) {
        this.signWords = width / Integer.SIZE;
        this.words = new int[wordsFor(width) * MOST_MEMBERS + PADDING];
    }

    /** Of one member. */
    public static int wordsFor(int width) {
        return width / Integer.SIZE + 3;
    }

    /** The length is that of RaBitQ (Gao and Long, 2024), which leaves an estimate without bias. */
    public static void encode(Geometry geometry, float[] point, float[] centroid, int id, int[] member) {
        int signWords = point.length / Integer.SIZE;
        float squares = 0;
        float sizes = 0;
        float along = 0;
        for (int word = 0; word < signWords; word++) {
            int negative = 0;
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                int i = word * Integer.SIZE + bit;
                float rest = point[i] - centroid[i];
                negative |= (Float.floatToRawIntBits(rest) >>> 31) << bit;
                squares += rest * rest;
                sizes += Math.abs(rest);
                along += rest * centroid[i];
            }
            member[word] = negative;
        }
        member[signWords] = Float.floatToRawIntBits(geometry.isInnerProduct() ? -2 * along : squares);
        member[signWords + 1] = Float.floatToRawIntBits(sizes == 0 ? 0 : squares / sizes);
        member[signWords + 2] = id;
    }

    public int size() {
        return size;
    }

    public int id(int member) {
        return words[(signWords + 2) * size + member];
    }

    /** Makes room for so many members, each of which must then be {@link #set}. */
    public void resize(int members) {
        size = members;
    }

    public void set(int place, int[] member) {
        for (int word = 0; word < member.length; word++) words[word * size + place] = member[word];
    }

    public void writeTo(WordOutput out) throws IOException {
        out.write(words, (signWords + 3) * size);
    }

    public void readFrom(DataInput in, int members) throws IOException {
        size = members;
        in.readInts(words, 0, (signWords + 3) * members);
    }
}
