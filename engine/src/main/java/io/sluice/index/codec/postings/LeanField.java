package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * What the writer and the readers of one field must agree on: above all the order of each {@linkplain BitWriter#number code},
 * which follows the size that its value is likely to have. docs/internals/index-files.md has the layout.
 *
 * @param lengthOrder the logarithm of the field's usual length
 */
record LeanField(int maxDoc, boolean hasFreqs, boolean hasPositions, int lengthOrder) {
    static final int TERMS_A_BLOCK = 16;
    static final int PREFIX_ORDER = 1;
    static final int SUFFIX_ORDER = 2;
    static final int START_ORDER = 16;

    static LeanField of(FieldInfo field, int maxDoc, int lengthOrder) {
        IndexOptions options = field.getIndexOptions();
        return new LeanField(
                maxDoc,
                options != IndexOptions.DOCS,
                options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS,
                lengthOrder);
    }

    int docBits() {
        return BitReader.log2(2L * maxDoc - 1);
    }

    int docGapOrder(int docFreq) {
        return Math.max(0, BitReader.log2(maxDoc) - BitReader.log2(2L * docFreq - 1));
    }

    int positionGapOrder(int freq) {
        return Math.max(0, lengthOrder - BitReader.log2(freq));
    }

    /** For how often a term comes again in a document that has it already. */
    static int repeatsOrder(long totalFreq) {
        return Math.max(0, BitReader.log2(totalFreq) - 2);
    }

    /** For the length in bits of so many postings or positions. */
    static int lengthOrder(long count) {
        return BitReader.log2(count) + 4;
    }

    /** Its statistics, and where its postings, its terms and the table of their blocks start, in bytes. */
    record Summary(
            long terms,
            long sumDocFreq,
            long sumTotalFreq,
            int docCount,
            long postingsStart,
            long termsStart,
            long tableStart) {
        static Summary readFrom(DataInput in) throws IOException {
            return new Summary(
                    in.readVLong(),
                    in.readVLong(),
                    in.readVLong(),
                    in.readVInt(),
                    in.readVLong(),
                    in.readVLong(),
                    in.readVLong());
        }

        void writeTo(DataOutput out) throws IOException {
            for (long value :
                    new long[] {terms, sumDocFreq, sumTotalFreq, docCount, postingsStart, termsStart, tableStart})
                out.writeVLong(value);
        }
    }
}
