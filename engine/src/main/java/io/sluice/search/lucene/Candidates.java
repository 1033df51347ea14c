package io.sluice.search.lucene;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.best.ListScorer;
import io.sluice.search.best.ValueBar;
import io.sluice.search.match.Condition;
import io.sluice.search.match.DocLists;
import io.sluice.search.term.ShardTerm;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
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

    /** The segment must have the term. */
    void add(ShardTerm term) throws IOException {
        int before = size;
        docs = ArrayUtil.grow(docs, size + term.docFreq(segment));
        Position position = LiveSegment.of(segment.reader()).position();
        PostingsEnum postings = term.postings(segment, PostingsEnum.NONE);
        for (int doc = postings.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = postings.nextDoc()) {
            if (position.isLive(doc)) docs[size++] = doc;
        }
        if (before > 0) size = DocLists.sortDistinct(docs, size);
    }

    void keep(Condition filter) throws IOException {
        size = filter.open(segment, size).keep(docs, size);
    }

    void drop(Condition exclusion) throws IOException {
        size = exclusion.open(segment, size).drop(docs, size);
    }

    /** It must be the last check. */
    void keepAndScore(ListScorer scorer) throws IOException {
        float[] found = scorer.score(segment, docs, size);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (found[i] < 0) continue;
            found[kept] = found[i];
            docs[kept++] = docs[i];
        }
        scores = found;
        size = kept;
    }

    void replay(Collector collector, @Nullable ValueBar bar) throws IOException {
        Showing showing = new Showing(collector, segment);
        if (scores == null) showing.show(docs, size, bar);
        else showing.show(docs, scores, 0, size, 0);
        showing.finish();
    }
}
