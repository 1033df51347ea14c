package io.sluice.search.lucene;

import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** The live documents of one segment that have passed every check so far, in order. */
final class Candidates {
    private final LeafReaderContext segment;
    private int[] docs = {};
    private float @Nullable [] scores;
    private int size;

    Candidates(LeafReaderContext segment) {
        this.segment = segment;
    }

    int size() {
        return size;
    }

    /** Adds the documents of the term that the enumeration is on. */
    void add(TermsEnum term) throws IOException {
        int before = size;
        docs = ArrayUtil.grow(docs, size + term.docFreq());
        Bits live = segment.reader().getLiveDocs();
        PostingsEnum postings = term.postings(null, PostingsEnum.NONE);
        for (int doc = postings.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = postings.nextDoc()) {
            if (live == null || live.get(doc)) docs[size++] = doc;
        }
        if (before > 0) sortDistinct();
    }

    private void sortDistinct() {
        Arrays.sort(docs, 0, size);
        int distinct = 1;
        for (int i = 1; i < size; i++) {
            if (docs[i] != docs[distinct - 1]) docs[distinct++] = docs[i];
        }
        size = distinct;
    }

    void keep(Weight filter) throws IOException {
        sift(filter, true, null);
    }

    /** It returns false if the field's values are not in memory. */
    boolean keptFromMemory(NumberRange range, SegmentColumns columns) throws IOException {
        PackedNumbers.Within within = range.inMemory(segment.reader(), columns, size);
        if (within == null) return false;
        size = within.keep(docs, size);
        return true;
    }

    void drop(Weight exclusion) throws IOException {
        sift(exclusion, false, null);
    }

    /** It must be the last check. */
    void keepAndScore(Weight query) throws IOException {
        scores = new float[size];
        sift(query, true, scores);
    }

    private void sift(Weight weight, boolean wanted, float @Nullable [] keptScores) throws IOException {
        ScorerSupplier supplier = weight.scorerSupplier(segment);
        if (supplier == null) {
            if (wanted) size = 0;
            return;
        }
        Scorer scorer = supplier.get(size);
        TwoPhaseIterator confirmation = scorer.twoPhaseIterator();
        DocIdSetIterator matches = confirmation == null ? scorer.iterator() : confirmation.approximation();
        int kept = 0;
        int next = -1;
        for (int i = 0; i < size; i++) {
            int doc = docs[i];
            if (next < doc) next = matches.advance(doc);
            if ((next == doc && (confirmation == null || confirmation.matches())) != wanted) continue;
            if (keptScores != null) keptScores[kept] = scorer.score();
            docs[kept++] = doc;
        }
        size = kept;
    }

    void replay(Collector collector) throws IOException {
        var cursor = new Scorable() {
            int place;

            @Override
            public float score() {
                return scores == null ? 0 : scores[place];
            }
        };
        try {
            LeafCollector leaf = collector.getLeafCollector(segment);
            leaf.setScorer(cursor);
            for (; cursor.place < size; cursor.place++) leaf.collect(docs[cursor.place]);
            leaf.finish();
        } catch (CollectionTerminatedException enough) {
            // That is how a collector says that it wants no more of this segment.
        }
    }
}
