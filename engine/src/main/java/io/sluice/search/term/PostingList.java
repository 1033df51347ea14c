package io.sluice.search.term;

import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.DocLanes;
import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Some documents of a segment in two bytes each. A document's <i>place</i> is how many come before it. A directory gives the place
 * at which each <i>bucket</i> of documents begins, so finding one never waits for the last, and their cache misses overlap. Immutable.
 */
public final class PostingList {
    /** The documents of a <i>chunk</i> differ only in the bits that are kept. */
    private static final int CHUNK_SHIFT = Character.SIZE;

    /** At most, on average. One vector then nearly always holds a bucket. */
    private static final int POSTINGS_A_BUCKET = 12;

    /** Unpacking so many postings costs as much as picking one out. */
    private static final int POSTINGS_A_PICK = 48;

    /** Finding a document by the directory costs as much as listing and searching so many postings. */
    private static final int POSTINGS_A_DOC = DocLanes.COMPRESSES ? 12 : 2;

    /** The processor fetches a longer run by itself. */
    private static final int BYTES_TOUCHED = 768;

    private static final int NO_RUN = -1;

    static final int HEAP_BYTES = 40 + Block.HEAP_BYTES;

    /** The low bits of each document, and then the directories. */
    private final Block block;

    private final int size;
    private final int maxDoc;
    private final int shift;

    /** The first document, if each other follows the last. So it is for the term that a shard is ordered by, whose list is then seldom read. */
    private final int run;

    // The offsets of the directories. Each says where every part begins, and then where the last ends.
    private final int buckets;
    private final int chunks;

    /** The iterator has just so many. */
    PostingList(OffHeapMemory memory, DocIdSetIterator docs, int size, int maxDoc) throws IOException {
        this.size = size;
        this.maxDoc = maxDoc;
        this.shift = shiftFor(size, maxDoc);
        this.block = memory.allocate(bytesFor(size, maxDoc));
        char[] lows = new char[size];
        int[] starts = new int[entriesFor(maxDoc, shift)];
        for (int place = 0; place < size; place++) {
            int doc = docs.nextDoc();
            lows[place] = (char) doc;
            starts[(doc >>> shift) + 1] = place + 1;
        }
        for (int i = 1; i < starts.length; i++) starts[i] = Math.max(starts[i], starts[i - 1]);
        this.buckets = Math.toIntExact(bytesOfLows(size));
        block.write(0, lows, size);
        block.write(buckets, starts, starts.length);
        this.chunks = shift == CHUNK_SHIFT ? buckets : Math.addExact(buckets, Integer.BYTES * starts.length);
        int[] startsOfChunks = new int[entriesFor(maxDoc, CHUNK_SHIFT)];
        for (int i = 0; i < startsOfChunks.length; i++)
            startsOfChunks[i] = starts[Math.min(starts.length - 1, i << (CHUNK_SHIFT - shift))];
        block.write(chunks, startsOfChunks, startsOfChunks.length);
        this.run = docs.docID() - storedAt(0) == size - 1 ? storedAt(0) : NO_RUN;
    }

    private static int entriesFor(int maxDoc, int shift) {
        return (maxDoc >>> shift) + 2;
    }

    private static long bytesOfLows(int size) {
        return Math.ceilDiv(size + PostingLanes.PADDING, 2) * (long) Integer.BYTES;
    }

    private static int shiftFor(int size, int maxDoc) {
        long docs = (long) POSTINGS_A_BUCKET * maxDoc / size;
        return Math.min(CHUNK_SHIFT, Long.numberOfTrailingZeros(Long.highestOneBit(docs)));
    }

    static long bytesFor(int size, int maxDoc) {
        int shift = shiftFor(size, maxDoc);
        long entries = (long) entriesFor(maxDoc, shift) + (shift == CHUNK_SHIFT ? 0 : entriesFor(maxDoc, CHUNK_SHIFT));
        return bytesOfLows(size) + Integer.BYTES * entries;
    }

    long offHeapBytes() {
        return block.bytes();
    }

    /** For a {@link TermFetch}: its first postings, and the directory of chunks, whose search would wait for one line after another. */
    long touchBeginning() {
        return run != NO_RUN
                ? 0
                : block.touch(0, Math.min(buckets, BYTES_TOUCHED)) + block.touch(chunks, BYTES_TOUCHED);
    }

    private char low(int place) {
        return PostingLanes.low(block, place);
    }

    private int startOfChunk(int chunk) {
        return PostingLanes.entry(block, chunks, chunk);
    }

    public int size() {
        return size;
    }

    /** That of this document, or of the first after it. */
    public int placeOf(int doc) {
        if (run != NO_RUN) return Math.clamp(doc - run, 0, size);
        if (doc == 0 || doc >= maxDoc) return doc == 0 ? 0 : size;
        int place = search(doc);
        return place < 0 ? ~place : place;
    }

    boolean has(int doc) {
        return search(doc) >= 0;
    }

    private int search(int doc) {
        int place = PostingLanes.entry(block, buckets, doc >>> shift);
        for (int end = PostingLanes.entry(block, buckets, (doc >>> shift) + 1); place < end; ) {
            int middle = (place + end) >>> 1;
            char low = low(middle);
            if (low == (char) doc) return middle;
            if (low < (char) doc) place = middle + 1;
            else end = middle;
        }
        return ~place;
    }

    /** Adds them to a window that begins at {@code from}, and is no longer than a chunk. Returns the next document. */
    int addTo(FixedBitSet window, int from, int to) {
        int end = placeOf(to);
        for (int place = placeOf(from); place < end; place++) window.set((char) (low(place) - from));
        return docAt(end);
    }

    /** Past the last, the end of the segment. */
    public int docAt(long place) {
        if (place >= size) return maxDoc;
        return run != NO_RUN ? run + (int) place : storedAt((int) place);
    }

    private int storedAt(int place) {
        return (chunkOf(place) << CHUNK_SHIFT) | low(place);
    }

    private int chunkOf(int place) {
        int chunk = 0;
        for (int left = entriesFor(maxDoc, CHUNK_SHIFT) - 1; left > 1; left -= left >>> 1)
            chunk += startOfChunk(chunk + (left >>> 1)) <= place ? left >>> 1 : 0;
        return chunk;
    }

    /** Gives the place of each of so many documents, which may be in any order, or -1 if it is not here. */
    void find(int[] docs, int from, int count, int[] places) {
        if (run != NO_RUN) {
            for (int i = 0; i < count; i++) {
                int place = docs[from + i] - run;
                places[i] = place | ((place | (size - 1 - place)) >> 31);
            }
            return;
        }
        long[] bounds = PostingsBuffer.ofThisThread().buckets;
        for (int done = 0; done < count; done += bounds.length) {
            int some = Math.min(bounds.length, count - done);
            PostingLanes.readBuckets(block, buckets, shift, docs, from + done, some, bounds);
            PostingLanes.guess(block, shift, docs, from + done, some, bounds, places, done);
            if (PostingLanes.confirm(block, docs, from + done, some, bounds, places, done)) continue;
            for (int i = done; i < done + some; i++) {
                if (places[i] == PostingLanes.ELSEWHERE) places[i] = Math.max(-1, search(docs[from + i]));
            }
        }
    }

    /**
     * Lists which of some ascending documents are here: where each is in its array, and its place. Returns how many they are. It goes
     * through them or through its own among them, whichever are fewer, so a rare spelling of a word costs next to nothing.
     */
    int intersect(int[] docs, int from, int to, PostingsBuffer found) {
        if (to - from >= 2 * DocLanes.LANES && run == NO_RUN) {
            int first = placeOf(docs[from]);
            int own = placeOf(docs[to - 1] + 1) - first;
            if (own <= POSTINGS_A_DOC * (to - from)) return merge(first, own, docs, from, to, found);
        }
        find(docs, from, to - from, found.places);
        return DocLanes.keepFound(found.places, to - from, from, found.owners);
    }

    private int merge(int first, int count, int[] docs, int from, int to, PostingsBuffer found) {
        if (count == 0) return 0;
        found.listed.clear();
        list(first, first + count, found.listed);
        int kept = found.intersect(found.listed.ints(), 0, count, docs, from, to);
        for (int i = 0; i < kept; i++) found.places[i] += first;
        return kept;
    }

    /** Appends the documents from one place up to another. */
    public void list(int first, int end, IntsRefBuilder out) {
        if (first == end) return;
        int offset = out.length() - first;
        out.grow(offset + end + 2 * Long.SIZE);
        out.setLength(offset + end);
        if (run != NO_RUN) {
            PostingLanes.countUp(run + first, out.ints(), offset + first, offset + end);
            return;
        }

        for (int chunk = chunkOf(first), place = first; place < end; chunk++) {
            int next = Math.min(end, startOfChunk(chunk + 1));
            if (next > place) PostingLanes.widen(block, place, next, chunk << CHUNK_SHIFT, out.ints(), offset);
            place = next;
        }
    }

    /** Appends the documents whose places are set in so many words of a mask, which begins at a whole word of places. */
    public void list(int firstWord, int words, long[] mask, IntsRefBuilder out) {
        int count = 0;
        for (int i = 0; i < words; i++) count += Long.bitCount(mask[i]);
        if (count == 0) return;
        int at = out.length();
        int first = firstWord * Long.SIZE;
        if (DocLanes.COMPRESSES && count * POSTINGS_A_PICK > words * Long.SIZE) {
            list(first, Math.min(size, first + words * Long.SIZE), out);
            DocLanes.keep(out.ints(), at, out.length(), mask, true);
        } else {
            out.grow(at + count);
            pick(first, words, mask, out.ints(), at);
        }
        out.setLength(at + count);
    }

    private void pick(int first, int words, long[] mask, int[] docs, int at) {
        int chunk = chunkOf(first);
        for (int i = 0; i < words; i++) {
            for (long rest = mask[i]; rest != 0; rest &= rest - 1) {
                int place = first + i * Long.SIZE + Long.numberOfTrailingZeros(rest);
                while (startOfChunk(chunk + 1) <= place) chunk++;
                docs[at++] = run != NO_RUN ? run + place : (chunk << CHUNK_SHIFT) | low(place);
            }
        }
    }
}
