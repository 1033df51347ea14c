package io.sluice.index.codec.postings;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** How far a merge has come in one field of one segment. */
final class MergeInput {
    private final TermsEnum terms;
    private final MergeState.DocMap docs;
    private BytesRef term = new BytesRef();
    /** The term's first eight bytes, which settle most comparisons. */
    private long start;

    private @Nullable PostingsEnum postings;

    MergeInput(TermsEnum terms, MergeState.DocMap docs) {
        this.terms = terms;
        this.docs = docs;
    }

    boolean nextTerm() throws IOException {
        BytesRef next = terms.next();
        if (next == null) return false;
        term = next;
        int length = Math.min(next.length, Long.BYTES);
        if (length > 0 && next.offset + Long.BYTES <= next.bytes.length) {
            long word = Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(next.bytes, next.offset));
            start = word & (-1L << (Long.SIZE - length * Byte.SIZE));
            return true;
        }
        start = 0;
        for (int i = 0; i < length; i++) start |= (next.bytes[next.offset + i] & 0xFFL) << (56 - i * Byte.SIZE);
        return true;
    }

    BytesRef term() {
        return term;
    }

    int compareTerms(MergeInput other) {
        if (start != other.start) return Long.compareUnsigned(start, other.start);
        if (term.length <= Long.BYTES && other.term.length <= Long.BYTES) return term.length - other.term.length;
        return term.compareTo(other.term);
    }

    void openPostings(int flags) throws IOException {
        postings = terms.postings(postings, flags);
    }

    PostingsEnum postings() {
        return Objects.requireNonNull(postings);
    }

    /** The next document that is not deleted, by its id in the merged segment. */
    int nextDoc() throws IOException {
        PostingsEnum open = postings();
        for (int doc = open.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = open.nextDoc()) {
            int merged = docs.get(doc);
            if (merged >= 0) return merged;
        }
        return PostingsEnum.NO_MORE_DOCS;
    }
}
