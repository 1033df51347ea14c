package io.sluice.index.amendment;

import io.sluice.index.amendment.BooleanBits.Term;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The two terms of an amended boolean field, each with its documents as bits. */
final class AmendedBooleans extends FilterLeafReader.FilterTerms {
    /** In order, and only those that some document has. */
    private final List<Term> terms = new ArrayList<>(2);

    AmendedBooleans(Terms original, List<Term> both) {
        super(original);
        for (Term term : both) {
            if (term.count() > 0) terms.add(term);
        }
    }

    @Override
    public long size() {
        return terms.size();
    }

    @Override
    public TermsEnum iterator() {
        return new Cursor();
    }

    private final class Cursor extends BaseTermsEnum implements TermBits {
        private int at = -1;

        @Override
        public FixedBitSet bits() {
            return terms.get(at).docs();
        }

        @Override
        public @Nullable BytesRef next() {
            return ++at < terms.size() ? term() : null;
        }

        @Override
        public SeekStatus seekCeil(BytesRef text) {
            for (at = 0; at < terms.size(); at++) {
                int order = term().compareTo(text);
                if (order >= 0) return order == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
            }
            return SeekStatus.END;
        }

        @Override
        public void seekExact(long ord) {
            at = (int) ord;
        }

        @Override
        public BytesRef term() {
            return terms.get(at).text();
        }

        @Override
        public long ord() {
            return at;
        }

        @Override
        public int docFreq() {
            return terms.get(at).count();
        }

        @Override
        public long totalTermFreq() {
            return docFreq();
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return new Postings(new BitSetIterator(terms.get(at).docs(), docFreq()));
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            return new SlowImpactsEnum(postings(null, flags));
        }
    }

    private static final class Postings extends PostingsEnum {
        private final DocIdSetIterator docs;

        Postings(DocIdSetIterator docs) {
            this.docs = docs;
        }

        @Override
        public int docID() {
            return docs.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return docs.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return docs.advance(target);
        }

        @Override
        public void intoBitSet(int upTo, FixedBitSet bits, int offset) throws IOException {
            docs.intoBitSet(upTo, bits, offset);
        }

        @Override
        public long cost() {
            return docs.cost();
        }

        @Override
        public int freq() {
            return 1;
        }

        @Override
        public int nextPosition() {
            return -1;
        }

        @Override
        public int startOffset() {
            return -1;
        }

        @Override
        public int endOffset() {
            return -1;
        }

        @Override
        public @Nullable BytesRef getPayload() {
            return null;
        }
    }
}
