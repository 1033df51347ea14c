package io.sluice.search.match;

import io.sluice.search.term.HeldDocs;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** A term that the segment has. It reads the file until the term's postings are held in memory. */
final class TermMatcher extends Matcher {
    /** Skipping to a document in the file costs about as much as decoding this many postings. */
    private static final int POSTINGS_A_SKIP = 128;

    private final ShardTerm term;
    private final LeafReaderContext segment;
    private final int docFreq;
    private @Nullable HeldDocs held;
    private @Nullable DocIdSetIterator file;

    TermMatcher(ShardTerm term, LeafReaderContext segment) throws IOException {
        this.term = term;
        this.segment = segment;
        this.docFreq = term.docFreq(segment);
    }

    @Override
    long cost() {
        return docFreq;
    }

    @Override
    void expect(long candidates) {}

    @Override
    boolean checksOneByOne() {
        return false;
    }

    @Override
    @Nullable
    FixedBitSet bits() {
        return held == null ? null : held.bits();
    }

    @Override
    @Nullable
    FixedBitSet bitsAround() throws IOException {
        return inMemory(0) == null ? null : bits();
    }

    /** Null if the work, in postings decoded, must be done on the file. */
    private @Nullable HeldDocs inMemory(long work) throws IOException {
        if (held == null) held = term.docs(segment, work);
        return held;
    }

    private long postingsAmong(int docs) {
        return Math.ceilDiv((long) docFreq * docs, segment.reader().maxDoc());
    }

    private DocIdSetIterator fileFrom(int doc) throws IOException {
        if (file == null) file = term.postings(segment, PostingsEnum.NONE);
        if (file.docID() < doc) file.advance(doc);
        return file;
    }

    @Override
    public boolean matches(int doc) throws IOException {
        HeldDocs docs = file != null && file.docID() >= doc ? null : inMemory(0);
        return docs != null ? docs.has(doc) : fileFrom(doc).docID() == doc;
    }

    @Override
    int sift(int[] docs, int size, boolean wanted) throws IOException {
        HeldDocs own = inMemory((long) POSTINGS_A_SKIP * size);
        if (own != null) return own.sift(docs, size, wanted);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if ((fileFrom(docs[i]).docID() == docs[i]) == wanted) docs[kept++] = docs[i];
        }
        return kept;
    }

    @Override
    boolean marksQuickly() {
        return true;
    }

    @Override
    void mark(int[] docs, int size, long[] marks) throws IOException {
        HeldDocs own = inMemory((long) POSTINGS_A_SKIP * size);
        if (own != null) {
            own.mark(docs, size, marks);
            return;
        }
        for (int i = 0; i < size; i++) {
            if ((marks[i >>> 6] & 1L << i) == 0 && fileFrom(docs[i]).docID() == docs[i]) marks[i >>> 6] |= 1L << i;
        }
    }

    @Override
    int addTo(FixedBitSet window, int from, int to) throws IOException {
        HeldDocs docs = inMemory(postingsAmong(to - from));
        if (docs != null) return docs.addTo(window, from, to);
        DocIdSetIterator each = fileFrom(from);
        if (each.docID() < to) each.intoBitSet(to, window, from);
        return each.docID();
    }

    @Override
    void list(int from, int to, IntsRefBuilder out) throws IOException {
        HeldDocs docs = inMemory(postingsAmong(to - from));
        if (docs != null) {
            docs.list(from, to, out);
            return;
        }
        DocIdSetIterator each = fileFrom(from);
        for (int doc = each.docID(); doc < to; doc = each.nextDoc()) out.append(doc);
    }
}
