package io.sluice.index.draft;

import io.sluice.index.document.TokenList;
import java.io.IOException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field's postings, for a codec to read from start to end. They are turned from documents to terms by counting. */
final class DraftPostings extends Terms {
    private final FieldInfo info;

    /** By rank. */
    private final TokenList terms;

    /** By a term's rank, with the end of the last. */
    private final int[] starts;

    /** Each is a document, with a position in the upper half. */
    private final long[] occurrences;

    DraftPostings(FieldInfo info, DraftTerms terms, int[] inOrder, ValueRuns byDoc, int[] newDocs) {
        this.info = info;
        this.terms = terms.gathered(inOrder);
        this.starts = new int[inOrder.length + 1];
        this.occurrences = new long[byDoc.size()];
        int[] next = new int[inOrder.length];
        for (int at = 0; at < byDoc.size(); at++) next[(int) byDoc.valueAt(at)]++;
        for (int run = 0; run < byDoc.runs(); run++) {
            if (newDocs[byDoc.docOf(run)] >= 0) continue;
            for (int at = byDoc.startOf(run); at < byDoc.endOf(run); at++) next[(int) byDoc.valueAt(at)]--;
        }
        for (int rank = 0; rank < inOrder.length; rank++) {
            starts[rank + 1] = starts[rank] + next[inOrder[rank]];
            next[inOrder[rank]] = starts[rank];
        }
        for (int run : byDoc.runsInOrder(newDocs)) {
            int doc = newDocs[byDoc.docOf(run)];
            for (int at = byDoc.startOf(run), end = byDoc.endOf(run); at < end; at++) {
                long value = byDoc.valueAt(at);
                occurrences[next[(int) value]++] = (value & (-1L << Integer.SIZE)) | doc;
            }
        }
    }

    @Override
    public TermsEnum iterator() {
        return new FilterLeafReader.FilterTermsEnum(TermsEnum.EMPTY) {
            private final BytesRef term = new BytesRef();
            private final Cursor cursor = new Cursor();
            private int rank = -1;

            @Override
            public @Nullable BytesRef next() {
                while (++rank < terms.size()) {
                    if (starts[rank + 1] > starts[rank]) return terms.term(rank, term);
                }
                return null;
            }

            @Override
            public BytesRef term() {
                return term;
            }

            @Override
            public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
                cursor.doc = -1;
                cursor.docEnd = starts[rank];
                cursor.end = starts[rank + 1];
                return cursor;
            }
        };
    }

    private final class Cursor extends PostingsEnum {
        private int doc;
        private int freq;
        private int next;
        private int docEnd;
        private int end;

        @Override
        public int nextDoc() {
            next = docEnd;
            doc = next == end ? NO_MORE_DOCS : (int) occurrences[next];
            while (docEnd < end && (int) occurrences[docEnd] == doc) docEnd++;
            freq = docEnd - next;
            return doc;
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
        public int nextPosition() {
            return (int) (occurrences[next++] >>> Integer.SIZE);
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public long cost() {
            return end - (long) docEnd;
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

    @Override
    public boolean hasFreqs() {
        return info.getIndexOptions() != IndexOptions.DOCS;
    }

    @Override
    public boolean hasPositions() {
        return info.getIndexOptions() == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    @Override
    public long size() {
        return -1;
    }

    @Override
    public long getSumTotalTermFreq() {
        throw DraftReader.onlyForWriting();
    }

    @Override
    public long getSumDocFreq() {
        throw DraftReader.onlyForWriting();
    }

    @Override
    public int getDocCount() {
        throw DraftReader.onlyForWriting();
    }
}
