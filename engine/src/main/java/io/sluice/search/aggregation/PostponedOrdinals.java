package io.sluice.search.aggregation;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Documents whose terms are read from the segment's file. */
final class PostponedOrdinals implements Postponed {
    private static final int DOCS_PER_CHECK = 4_096;

    private final KeywordColumn column;
    private final Aggregations.Bound children;
    private final LeafReaderContext segment;
    private final @Nullable TallyBucket[] byOrdinal;
    private final FixedBitSet docs;

    PostponedOrdinals(
            KeywordColumn column,
            Aggregations.Bound children,
            LeafReaderContext segment,
            @Nullable TallyBucket[] byOrdinal,
            Scope scope) {
        scope.workspace().charge(segment.reader().maxDoc() / Byte.SIZE + (long) byOrdinal.length * Long.BYTES);
        this.column = column;
        this.children = children;
        this.segment = segment;
        this.byOrdinal = byOrdinal;
        this.docs = new FixedBitSet(segment.reader().maxDoc());
    }

    void add(int doc) {
        docs.set(doc);
    }

    @Override
    public void replay(List<Map.Entry<Object, TallyBucket>> top) throws IOException {
        Set<TallyBucket> kept = top.stream().map(Map.Entry::getValue).collect(Collectors.toSet());
        for (int i = 0; i < byOrdinal.length; i++) {
            if (!kept.contains(byOrdinal[i])) byOrdinal[i] = null;
        }
        KeywordColumn.Ordinals ordinals = column.open(segment);
        Aggregations.Filler filler = children.open(segment);
        DocIdSetIterator each = new BitSetIterator(docs, 0);
        for (int seen = 0; each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; seen++) {
            if (seen % DOCS_PER_CHECK == 0) RequestWork.checkIn();
            for (int left = ordinals.advance(each.docID()); left > 0; left--) {
                TallyBucket bucket = byOrdinal[ordinals.next()];
                if (bucket != null) filler.collectChildren(each.docID(), bucket);
            }
        }
    }
}
