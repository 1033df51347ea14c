package io.sluice.search.match;

import io.sluice.index.reader.Position;
import io.sluice.search.column.DocLanes;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.VectorUtil;

/** Documents in the first places of an array. */
public final class DocLists {
    private DocLists() {}

    /** Leaves each once, ascending, and returns how many they are. */
    public static int sortDistinct(int[] docs, int size) {
        Arrays.sort(docs, 0, size);
        int distinct = 0;
        for (int i = 0; i < size; i++) {
            if (distinct == 0 || docs[i] != docs[distinct - 1]) docs[distinct++] = docs[i];
        }
        return distinct;
    }

    /** Closes up the live ones from one place up to another, and returns where they end. */
    static int keepLive(Position position, int[] docs, int first, int end) {
        if (position.deletedCount() == 0) return end;
        long[] deleted = new long[FixedBitSet.bits2words(end - first)];
        for (int from = first; from < end; from += Long.SIZE) {
            long word = 0;
            for (int i = Math.min(end, from + Long.SIZE) - 1; i >= from; i--)
                word = (word << 1) | (position.isLive(docs[i]) ? 0 : 1);
            deleted[(from - first) / Long.SIZE] = word;
        }
        return DocLanes.keep(docs, first, end, deleted, false);
    }

    /** Leaves those that are not in the part, and returns how many they are. Both are ascending. */
    static int without(int[] docs, int size, int[] part, int partSize) {
        if (partSize == 0 || partSize == size) return size - partSize;
        int kept = 0;
        int i = 0;
        for (int next = 0; next < partSize; i++) {
            int doc = docs[i];
            int same = doc == part[next] ? 1 : 0;
            docs[kept] = doc;
            kept += 1 - same;
            next += same;
        }
        System.arraycopy(docs, i, docs, kept, size - i);
        return kept + size - i;
    }

    /** Makes one ascending list of two that follow each other and are not empty, and returns where it ends. The spare has room for both. */
    static int unite(int[] docs, int first, int second, int end, int[] spare) {
        if (docs[second - 1] < docs[second]) return end;
        int size = second - first < end - second
                ? DocLanes.unite(docs, first, second, second, end, spare)
                : DocLanes.unite(docs, second, end, first, second, spare);
        System.arraycopy(spare, 0, docs, first, size);
        return first + size;
    }

    /** A new list with none of the changed but those that stay, which are some of them. All are ascending. */
    public static int[] replaced(int[] docs, int[] changed, int[] staying, int stayingSize) {
        int[] result = new int[docs.length + stayingSize];
        int size = 0;
        int copied = 0;
        int stayed = 0;
        for (int doc : changed) {
            int place = VectorUtil.findNextGEQ(docs, doc, copied, docs.length);
            System.arraycopy(docs, copied, result, size, place - copied);
            size += place - copied;
            copied = place < docs.length && docs[place] == doc ? place + 1 : place;
            if (stayed < stayingSize && staying[stayed] == doc) result[size++] = staying[stayed++];
        }
        System.arraycopy(docs, copied, result, size, docs.length - copied);
        return Arrays.copyOf(result, size + docs.length - copied);
    }
}
