package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of one field of a small segment. A seek is a binary search of the blocks, and a scan of one. */
final class LeanTermsEnum extends BaseTermsEnum {
    private final IndexInput in;
    private final RandomAccessInput table;
    private final BitReader entries;
    private final LeanField field;
    private final LeanField.Summary summary;
    private final BytesRef term = new BytesRef(32);
    private final LeanEntry entry = new LeanEntry();
    private long nextPostings;
    /** The entry was handed in, so {@link #entries} is elsewhere. */
    private boolean jumped;

    LeanTermsEnum(IndexInput in, LeanField field, LeanField.Summary summary) throws IOException {
        this.in = in;
        this.table = in.randomAccessSlice(0, in.length());
        this.entries = BitReader.over(in);
        this.field = field;
        this.summary = summary;
        entry.ordinal = -1;
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        if (jumped) seekExact(entry.ordinal);
        if (entry.ordinal + 1 >= summary.terms()) return null;
        if (++entry.ordinal % LeanField.TERMS_A_BLOCK == 0) {
            readFirstTermOf(entry.ordinal / LeanField.TERMS_A_BLOCK);
            nextPostings = summary.postingsStart() * Byte.SIZE + entries.number(LeanField.START_ORDER);
        } else {
            readSuffix((int) entries.number(LeanField.PREFIX_ORDER));
        }
        nextPostings = entry.readFrom(entries, field, nextPostings);
        return term;
    }

    private void readFirstTermOf(long block) throws IOException {
        entries.position =
                (summary.termsStart() + table.readInt(summary.tableStart() + block * Integer.BYTES)) * Byte.SIZE;
        readSuffix(0);
    }

    private void readSuffix(int shared) throws IOException {
        int length = (int) entries.number(LeanField.SUFFIX_ORDER);
        term.length = shared + length;
        if (term.length + Long.BYTES > term.bytes.length)
            term.bytes = ArrayUtil.grow(term.bytes, term.length + Long.BYTES);
        entries.bytes(term.bytes, shared, length);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A caller may seek the very term that this gave it.
    public SeekStatus seekCeil(BytesRef sought) throws IOException {
        BytesRef target = sought.bytes == term.bytes ? BytesRef.deepCopyOf(sought) : sought;
        long low = 0;
        for (long high = (summary.terms() - 1) / LeanField.TERMS_A_BLOCK; low < high; ) {
            long middle = (low + high + 1) >>> 1;
            readFirstTermOf(middle);
            if (term.compareTo(target) <= 0) low = middle;
            else high = middle - 1;
        }
        moveBefore(low);
        while (next() != null) {
            int order = term.compareTo(target);
            if (order >= 0) return order == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
        }
        return SeekStatus.END;
    }

    private void moveBefore(long block) {
        jumped = false;
        entry.ordinal = block * LeanField.TERMS_A_BLOCK - 1;
    }

    @Override
    public void seekExact(long ordinal) throws IOException {
        if (ordinal < 0 || ordinal >= summary.terms()) throw new IllegalArgumentException("no term " + ordinal);
        moveBefore(ordinal / LeanField.TERMS_A_BLOCK);
        while (entry.ordinal < ordinal) next();
    }

    @Override
    public void seekExact(BytesRef known, TermState state) {
        entry.copyFrom(state);
        jumped = true;
        term.bytes = ArrayUtil.grow(term.bytes, known.length);
        System.arraycopy(known.bytes, known.offset, term.bytes, 0, known.length);
        term.length = known.length;
    }

    @Override
    public TermState termState() {
        return entry.clone();
    }

    @Override
    public BytesRef term() {
        return term;
    }

    @Override
    public long ord() {
        return entry.ordinal;
    }

    @Override
    public int docFreq() {
        return entry.docFreq;
    }

    @Override
    public long totalTermFreq() {
        return entry.totalFreq;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        LeanPostings postings =
                reuse instanceof LeanPostings own && own.reads(field, in) ? own : new LeanPostings(in, field);
        return postings.reset(entry, flags);
    }

    @Override
    public ImpactsEnum impacts(int flags) throws IOException {
        return new LeanPostings(in, field).reset(entry, flags);
    }
}
