package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.index.FreqAndNormBuffer;
import org.apache.lucene.index.Impacts;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The documents and positions of one term of a small segment. It decodes nothing ahead, and skips by reading. */
final class LeanPostings extends ImpactsEnum {
    private final IndexInput in;
    private final LeanField field;
    private final BitReader docs;
    private final BitReader positions;
    private boolean readsPositions;
    private int docFreq;
    private long totalFreq;
    private int gapOrder;
    private int docsLeft;
    private int doc;
    private int freq;
    private int positionsLeft;
    private int position;

    LeanPostings(IndexInput in, LeanField field) throws IOException {
        this.in = in;
        this.field = field;
        this.docs = BitReader.over(in);
        this.positions = BitReader.over(in);
    }

    boolean reads(LeanField other, IndexInput part) {
        return in.equals(part) && field.equals(other);
    }

    LeanPostings reset(LeanEntry term, int flags) {
        readsPositions = field.hasPositions() && featureRequested(flags, POSITIONS);
        docs.position = term.docsStart;
        positions.position = term.positionsStart;
        docFreq = term.docFreq;
        totalFreq = term.totalFreq;
        gapOrder = field.docGapOrder(docFreq);
        docsLeft = docFreq;
        doc = -1;
        freq = 1;
        positionsLeft = 0;
        return this;
    }

    @Override
    public int nextDoc() throws IOException {
        if (docsLeft == 0) {
            doc = NO_MORE_DOCS;
            return doc;
        }
        docsLeft--;
        while (positionsLeft > 0) nextPosition();
        doc += 1 + (int) (totalFreq == 1 ? docs.position : docs.number(gapOrder));
        if (totalFreq > docFreq) freq = 1 + (int) docs.number(0);
        if (readsPositions) {
            positionsLeft = freq;
            position = 0;
        }
        return doc;
    }

    @Override
    public int advance(int target) throws IOException {
        if (target >= field.maxDoc()) docsLeft = 0;
        while (true) {
            if (nextDoc() >= target) return doc;
        }
    }

    @Override
    public int nextPosition() throws IOException {
        if (!readsPositions) return -1;
        positionsLeft--;
        position += (int) (totalFreq == 1 ? positions.position : positions.number(field.positionGapOrder(freq)));
        return position;
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int freq() {
        return freq;
    }

    @Override
    public long cost() {
        return docFreq;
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

    @Override
    public void advanceShallow(int target) {}

    /** One bound for all: the shortest field, with every repeat of the term in it. */
    @Override
    public Impacts getImpacts() {
        FreqAndNormBuffer best = new FreqAndNormBuffer();
        best.add((int) Math.min(Integer.MAX_VALUE, 1 + totalFreq - docFreq), 1);
        return new Impacts() {
            @Override
            public int numLevels() {
                return 1;
            }

            @Override
            public int getDocIdUpTo(int level) {
                return NO_MORE_DOCS;
            }

            @Override
            public FreqAndNormBuffer getImpacts(int level) {
                return best;
            }
        };
    }
}
