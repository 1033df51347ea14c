package io.sluice.search.aggregation;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.TermIds;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Documents whose terms are in a packed column. */
final class PostponedIds implements Postponed {
    private final SegmentColumns.Terms packed;
    private final @Nullable String missing;
    private final Aggregations.Bound children;
    private final LeafReaderContext segment;
    private final FixedBitSet docs;

    PostponedIds(
            SegmentColumns.Terms packed,
            @Nullable String missing,
            Aggregations.Bound children,
            LeafReaderContext segment,
            Scope scope) {
        scope.workspace().charge(segment.reader().maxDoc() / Byte.SIZE);
        this.packed = packed;
        this.missing = missing;
        this.children = children;
        this.segment = segment;
        this.docs = new FixedBitSet(segment.reader().maxDoc());
    }

    void add(MatchBatch batch) {
        batch.markIn(docs);
    }

    @Override
    public void replay(List<Map.Entry<Object, TallyBucket>> kept) throws IOException {
        IntObjectHashMap<TallyBucket> byId = new IntObjectHashMap<>(4 * kept.size());
        for (Map.Entry<Object, TallyBucket> entry : kept) {
            if (!(entry.getKey() instanceof String term)) continue;
            int id = packed.dictionary().find(term);
            if (id != TermIds.NONE) byId.put(id, entry.getValue());
            if (term.equals(missing)) byId.put(TermIds.NONE, entry.getValue());
        }
        Aggregations.Filler filler = children.open(segment);
        MatchBatch batch = MatchBatch.ofThisThread();
        for (int from = 0; from < docs.length(); ) {
            RequestWork.checkIn();
            from = batch.takeFrom(docs, from);
            packed.column().forEach(batch, (doc, id) -> {
                TallyBucket bucket = byId.get(id);
                if (bucket != null) filler.collectChildren(doc, bucket);
            });
        }
    }
}
