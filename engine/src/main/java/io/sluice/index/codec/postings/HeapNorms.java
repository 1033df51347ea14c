package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;

/**
 * Norms, read into the heap one field at a time. Lucene's writer looks up a norm for every posting, starting afresh for every
 * term. If even one document lacks the field its norms are stored sparsely, and each of those look-ups would be a scan.
 */
final class HeapNorms extends NormsProducer {
    private final NormsProducer stored;
    private final int maxDoc;
    /** BM25's norms are single bytes, and none of a term's documents has 0. */
    private byte[] norms = new byte[0];

    private int loadedField = -1;

    HeapNorms(NormsProducer stored, int maxDoc) {
        this.stored = stored;
        this.maxDoc = maxDoc;
    }

    @Override
    public NumericDocValues getNorms(FieldInfo field) throws IOException {
        return new Cursor(of(field));
    }

    /** By document. It is empty if the field has none. */
    byte[] of(FieldInfo field) throws IOException {
        if (!field.hasNorms()) return new byte[0];
        if (field.number != loadedField) {
            norms = new byte[maxDoc];
            NumericDocValues values = stored.getNorms(field);
            while (values.nextDoc() < maxDoc) norms[values.docID()] = (byte) values.longValue();
            loadedField = field.number;
        }
        return norms;
    }

    @Override
    public void checkIntegrity() throws IOException {
        stored.checkIntegrity();
    }

    @Override
    public void close() {}

    private static final class Cursor extends NumericDocValues {
        private final byte[] norms;
        private int doc = -1;

        Cursor(byte[] norms) {
            this.norms = norms;
        }

        @Override
        public boolean advanceExact(int target) {
            doc = target;
            return norms[doc] != 0;
        }

        @Override
        public long longValue() {
            return norms[doc];
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int nextDoc() {
            return advance(doc + 1);
        }

        @Override
        public int advance(int target) {
            doc = target;
            while (doc < norms.length && norms[doc] == 0) doc++;
            if (doc >= norms.length) doc = NO_MORE_DOCS;
            return doc;
        }

        @Override
        public long cost() {
            return norms.length;
        }
    }
}
