package io.sluice.index.writer;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A Bloom filter of some segments' ids, with all of an id's bits in one word. A load has hundreds of segments, and
 * each new id would be sought in them all.
 */
final class IdFilter {
    /** Lets every id through. */
    static final IdFilter NONE = new IdFilter(new long[] {-1});

    private static final int IDS_A_WORD = 4;

    private final long[] words;

    private IdFilter(long[] words) {
        this.words = words;
    }

    static IdFilter of(LeafReader segment) throws IOException {
        IdFilter filter = forIds(segment.maxDoc());
        filter.add(segment);
        return filter;
    }

    static IdFilter forIds(int ids) {
        return new IdFilter(new long[wordsFor(ids)]);
    }

    /** It only sets bits, so lookups of earlier ids may go on meanwhile. */
    void add(LeafReader segment) throws IOException {
        TermsEnum ids = Terms.getTerms(segment, MetadataFields.ID).iterator();
        for (BytesRef id = ids.next(); id != null; id = ids.next()) {
            long hash = hash(id);
            words[wordOf(hash)] |= bitsOf(hash);
        }
    }

    private static int wordsFor(int ids) {
        return 1 + ids / IDS_A_WORD;
    }

    static long bytesFor(int ids) {
        return (long) Long.BYTES * wordsFor(ids);
    }

    long bytes() {
        return (long) Long.BYTES * words.length;
    }

    static long hash(BytesRef id) {
        return StringHelper.murmurhash3_x64_128(id.bytes, id.offset, id.length, 0)[0];
    }

    boolean mayHave(long hash) {
        return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    private int wordOf(long hash) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    /** A shift takes six bits of its distance. */
    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }
}
