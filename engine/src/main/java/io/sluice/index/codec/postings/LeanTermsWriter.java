package io.sluice.index.codec.postings;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Writes one field after another: its postings as they come, and then its terms and the table of their blocks. */
final class LeanTermsWriter {
    private static final int DRAIN_BYTES = 16 << 10;

    private final IndexOutput out;
    private final BitWriter postings = new BitWriter();
    private final BitWriter entries = new BitWriter();
    private final ByteBuffersDataOutput table = ByteBuffersDataOutput.newResettableInstance();
    private final BytesRefBuilder previous = new BytesRefBuilder();
    private final FixedBitSet docsSeen;

    // The term at hand. Its documents are held back since their code depends on their number, and its first position
    // since
    // a term that occurs once has it in its entry.
    private final int[] docs;
    private final int[] freqs;
    private int docFreq;
    private long totalFreq;
    private int firstPosition;

    LeanTermsWriter(IndexOutput out, int maxDoc) {
        this.out = out;
        this.docsSeen = new FixedBitSet(maxDoc);
        this.docs = new int[maxDoc];
        this.freqs = new int[maxDoc];
    }

    LeanField.Summary write(LeanField field, TermsEnum terms) throws IOException {
        int flags = field.hasPositions()
                ? PostingsEnum.POSITIONS
                : field.hasFreqs() ? PostingsEnum.FREQS : PostingsEnum.NONE;
        long postingsStart = out.getFilePointer();
        long firstBit = postings.position();
        long count = 0;
        long sumDocFreq = 0;
        long sumTotalFreq = 0;
        docsSeen.clear();
        @Nullable PostingsEnum reused = null;
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            long start = postings.position();
            reused = terms.postings(reused, flags);
            takePostings(field, reused);
            if (docFreq == 0) continue;
            if (count++ % LeanField.TERMS_A_BLOCK == 0) startBlock(term, start - firstBit);
            else writeTerm(term);
            writePostings(field, postings.position() - start);
            sumDocFreq += docFreq;
            sumTotalFreq += totalFreq;
        }
        long termsStart = finish(postings);
        long tableStart = finish(entries);
        table.copyTo(out);
        table.reset();
        return new LeanField.Summary(
                count, sumDocFreq, sumTotalFreq, docsSeen.cardinality(), postingsStart, termsStart, tableStart);
    }

    private long finish(BitWriter part) throws IOException {
        part.padToByte();
        part.drainTo(out);
        return out.getFilePointer();
    }

    private void takePostings(LeanField field, PostingsEnum from) throws IOException {
        docFreq = 0;
        totalFreq = 0;
        for (int doc = from.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = from.nextDoc()) {
            int freq = field.hasFreqs() ? from.freq() : 1;
            docsSeen.set(doc);
            docs[docFreq] = doc;
            freqs[docFreq++] = freq;
            if (field.hasPositions()) takePositions(field, from, freq);
            totalFreq += freq;
        }
    }

    private void takePositions(LeanField field, PostingsEnum from, int freq) throws IOException {
        if (totalFreq + freq == 1) {
            firstPosition = from.nextPosition();
            return;
        }
        if (totalFreq == 1) postings.number(firstPosition, field.positionGapOrder(1));
        int order = field.positionGapOrder(freq);
        for (int left = freq, last = 0; left > 0; left--) {
            int position = from.nextPosition();
            postings.number(position - last, order);
            last = position;
        }
        if (postings.bufferedBytes() >= DRAIN_BYTES) postings.drainTo(out);
    }

    private void startBlock(BytesRef term, long postingsStart) {
        entries.padToByte();
        table.writeInt(entries.bufferedBytes());
        writeSuffix(term, 0);
        entries.number(postingsStart, LeanField.START_ORDER);
    }

    private void writeTerm(BytesRef term) {
        int shared = Arrays.mismatch(
                previous.bytes(), 0, previous.length(), term.bytes, term.offset, term.offset + term.length);
        entries.number(shared, LeanField.PREFIX_ORDER);
        writeSuffix(term, shared);
    }

    private void writeSuffix(BytesRef term, int shared) {
        entries.number(term.length - shared, LeanField.SUFFIX_ORDER);
        entries.bytes(term.bytes, term.offset + shared, term.length - shared);
        previous.copyBytes(term);
    }

    private void writePostings(LeanField field, long positionBits) {
        entries.number(totalFreq - 1, 0);
        if (totalFreq == 1) {
            entries.bits(docs[0], field.docBits());
            if (field.hasPositions()) entries.number(firstPosition, field.positionGapOrder(1));
            return;
        }
        long start = postings.position();
        int order = field.docGapOrder(docFreq);
        boolean repeats = totalFreq > docFreq;
        for (int i = 0, last = -1; i < docFreq; last = docs[i++]) {
            postings.number(docs[i] - last - 1, order);
            if (repeats) postings.number(freqs[i] - 1, 0);
        }
        if (field.hasFreqs()) entries.number(totalFreq - docFreq, LeanField.repeatsOrder(totalFreq));
        if (field.hasPositions()) entries.number(positionBits, LeanField.lengthOrder(totalFreq));
        entries.number(postings.position() - start, LeanField.lengthOrder(docFreq));
    }
}
