package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.index.TermState;

/** What a small segment says of one term. Places are in bits. */
final class LeanEntry extends TermState {
    long ordinal;
    int docFreq;
    long totalFreq;
    /** For a term that occurs once, these two are its very document and position, which its entry has. */
    long docsStart;

    long positionsStart;

    /** Reads what follows a term, whose postings would start there, and returns where the next term's would. */
    long readFrom(BitReader in, LeanField field, long postingsStart) throws IOException {
        totalFreq = in.number(0) + 1;
        if (totalFreq == 1) {
            docFreq = 1;
            docsStart = in.bits(field.docBits());
            positionsStart = field.hasPositions() ? in.number(field.positionGapOrder(1)) : 0;
            return postingsStart;
        }
        docFreq = (int) (totalFreq - (field.hasFreqs() ? in.number(LeanField.repeatsOrder(totalFreq)) : 0));
        positionsStart = postingsStart;
        docsStart = postingsStart + (field.hasPositions() ? in.number(LeanField.lengthOrder(totalFreq)) : 0);
        return docsStart + in.number(LeanField.lengthOrder(docFreq));
    }

    @Override
    public void copyFrom(TermState state) {
        LeanEntry other = (LeanEntry) state;
        ordinal = other.ordinal;
        docFreq = other.docFreq;
        totalFreq = other.totalFreq;
        docsStart = other.docsStart;
        positionsStart = other.positionsStart;
    }
}
