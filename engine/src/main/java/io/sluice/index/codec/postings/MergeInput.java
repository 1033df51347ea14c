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

    /** The term's first sixteen bytes, which settle most comparisons. Their signs are turned, so that they compare as numbers. */
    private long start;

    private long more;
    private boolean ended;
    private @Nullable PostingsEnum postings;

    MergeInput(TermsEnum terms, MergeState.DocMap docs) {
        this.terms = terms;
        this.docs = docs;
    }

    /** After its last term it comes after every other. */
    void nextTerm() throws IOException {
        BytesRef next = terms.next();
        ended = next == null;
        if (next != null) term = next;
        start = ended ? Long.MAX_VALUE : wordAt(0);
        more = ended ? Long.MAX_VALUE : wordAt(Long.BYTES);
    }

    private long wordAt(int from) {
        int length = Math.clamp(term.length - from, 0, Long.BYTES);
        int at = term.offset + from;
        long word = 0;
        if (at + Long.BYTES <= term.bytes.length) {
            // In two shifts, since one of 64 would do nothing.
            word = Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(term.bytes, at))
                    & ~(-1L >>> (4 * length) >>> (4 * length));
        } else {
            for (int i = 0; i < length; i++) word |= (term.bytes[at + i] & 0xFFL) << (56 - i * Byte.SIZE);
        }
        return word ^ Long.MIN_VALUE;
    }

    boolean hasEnded() {
        return ended;
    }

    BytesRef term() {
        return term;
    }

    int compareTerms(MergeInput other) {
        if (start != other.start) return start < other.start ? -1 : 1;
        if (more != other.more) return more < other.more ? -1 : 1;
        if (ended || other.ended) return Boolean.compare(ended, other.ended);
        if (Math.min(term.length, other.term.length) <= 2 * Long.BYTES) return term.length - other.term.length;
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
