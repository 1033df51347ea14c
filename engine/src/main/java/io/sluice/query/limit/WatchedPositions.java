package io.sluice.query.limit;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.Impacts;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A segment that shows a {@link PhraseWatch} the positions that are read from it. */
public final class WatchedPositions extends FilterLeafReader {
    /** A term that repeats no more than this in a whole segment is soon matched by any phrase. */
    private static final int FEW_REPEATS = 64;

    private final Supplier<PhraseWatch.Scan> scans;

    private WatchedPositions(LeafReader segment, Supplier<PhraseWatch.Scan> scans) {
        super(segment);
        this.scans = scans;
    }

    /** For one thread. The check is run now and then, and throws to stop the work. */
    public static LeafReader checking(LeafReader segment, Runnable check) {
        PhraseWatch.Scan scan = PhraseWatch.ofPlainPhrase(_ -> check.run()).scan();
        return new WatchedPositions(segment, () -> scan);
    }

    /** It holds nothing, and must not be closed. */
    public static IndexReader of(IndexReader reader, PhraseWatch watch) throws IOException {
        List<LeafReaderContext> segments = reader.leaves();
        IndexReader[] watched = new IndexReader[segments.size()];
        for (LeafReaderContext segment : segments)
            watched[segment.ord] = new WatchedPositions(segment.reader(), watch::scan);
        return new MultiReader(watched);
    }

    @Override
    public @Nullable Terms terms(String field) throws IOException {
        Terms terms = super.terms(field);
        if (terms == null) return null;
        return new FilterTerms(terms) {
            @Override
            public TermsEnum iterator() throws IOException {
                return new WatchedTerms(super.iterator(), scans.get());
            }
        };
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    private static final class WatchedTerms extends FilterTermsEnum {
        private final PhraseWatch.Scan scan;

        WatchedTerms(TermsEnum terms, PhraseWatch.Scan scan) {
            super(terms);
            this.scan = scan;
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
            PostingsEnum postings = in.postings(null, flags);
            return repeatsLittle() ? postings : new WatchedPostings(postings, scan.use(term()));
        }

        @Override
        public ImpactsEnum impacts(int flags) throws IOException {
            ImpactsEnum postings = in.impacts(flags);
            return repeatsLittle() ? postings : new WatchedPostings(postings, scan.use(term()));
        }

        private boolean repeatsLittle() throws IOException {
            return totalTermFreq() - docFreq() <= FEW_REPEATS;
        }
    }

    /** It has impacts only if what it wraps has. */
    private static final class WatchedPostings extends ImpactsEnum {
        private final PostingsEnum in;
        private final PhraseWatch.Scan.Use use;
        private int toldDoc = -1;

        WatchedPostings(PostingsEnum in, PhraseWatch.Scan.Use use) {
            this.in = in;
            this.use = use;
        }

        @Override
        public int nextPosition() throws IOException {
            if (toldDoc != in.docID()) {
                toldDoc = in.docID();
                use.onDocument(toldDoc, in.freq());
            }
            use.onPosition();
            return in.nextPosition();
        }

        @Override
        public int freq() throws IOException {
            return in.freq();
        }

        @Override
        public int docID() {
            return in.docID();
        }

        @Override
        public int nextDoc() throws IOException {
            return in.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            return in.advance(target);
        }

        @Override
        public long cost() {
            return in.cost();
        }

        @Override
        public int startOffset() throws IOException {
            return in.startOffset();
        }

        @Override
        public int endOffset() throws IOException {
            return in.endOffset();
        }

        @Override
        public @Nullable BytesRef getPayload() throws IOException {
            return in.getPayload();
        }

        @Override
        public void advanceShallow(int target) throws IOException {
            ((ImpactsEnum) in).advanceShallow(target);
        }

        @Override
        public Impacts getImpacts() throws IOException {
            return ((ImpactsEnum) in).getImpacts();
        }
    }
}
