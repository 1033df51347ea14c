package io.sluice.search.aggregation;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Counts one segment's keywords by their ordinals in its file, for a search that meets too many to give each a bucket. It is what {@link
 * IdCounts} is for packed columns, so a facet does not fail only because its columns are not packed yet.
 */
final class FileCounts implements SortedCounts, Postponed {
    private static final int STEPS_BETWEEN_CHECKS = 4_096;
    private static final int BYTES_PER_HASHED = 24;
    private static final int OWN_BYTES = 512;

    /** From there on Lucene's builder takes a bit for each document. */
    private static final int DOCS_FOR_ONE_LISTED = 128;

    private final KeywordColumn column;
    private final Predicate<Object> wanted;
    private final LeafReaderContext segment;
    private final Scope scope;
    private final int terms;
    private IntIntHashMap few = new IntIntHashMap();
    private int[] all = {};

    /** Null if there are none. They have yet to see the documents. */
    private final Aggregations.@Nullable Bound children;

    /** Each bucket of an outer aggregation has its own, so they are a list for as long as they are few. */
    private final @Nullable DocIdSetBuilder docs;

    private int noted;

    FileCounts(
            KeywordColumn column,
            Predicate<Object> wanted,
            Aggregations.@Nullable Bound children,
            LeafReaderContext segment,
            int terms,
            Scope scope) {
        this.column = column;
        this.wanted = wanted;
        this.children = children;
        this.segment = segment;
        this.terms = terms;
        this.scope = scope;
        this.docs =
                children == null ? null : new DocIdSetBuilder(segment.reader().maxDoc());
        scope.workspace().holdBeside(OWN_BYTES);
    }

    boolean hasChildren() {
        return children != null;
    }

    void count(int doc, KeywordColumn.Ordinals ordinals) throws IOException {
        if (docs != null) note(doc, docs);
        for (int left = ordinals.advance(doc); left > 0; left--) {
            if (all.length > 0) all[ordinals.next()]++;
            else if (few.addTo(ordinals.next(), 1) == 1) onNewTerm();
        }
    }

    private void note(int doc, DocIdSetBuilder docs) {
        int maxDoc = segment.reader().maxDoc();
        int mostListed = maxDoc / DOCS_FOR_ONE_LISTED;
        if (noted <= mostListed)
            scope.workspace().holdBeside(noted++ < mostListed ? Integer.BYTES : maxDoc / Byte.SIZE);
        docs.grow(1).add(doc);
    }

    private void onNewTerm() {
        scope.workspace().holdBeside(BYTES_PER_HASHED);
        if ((long) BYTES_PER_HASHED * few.size() < (long) Integer.BYTES * terms) return;
        // The array takes the place of the table, which has grown as large.
        all = new int[terms];
        for (IntIntHashMap.IntIntCursor entry : few) all[entry.key] = entry.value;
        few = new IntIntHashMap();
    }

    private int countOf(int ordinal) {
        return all.length > 0 ? all[ordinal] : few.get(ordinal);
    }

    @Override
    public int lacking() {
        return column.missing() == null ? 0 : countOf(terms - 1);
    }

    @Override
    public Predicate<Object> wanted() {
        return wanted;
    }

    @Override
    public @Nullable String missing() {
        return column.missing();
    }

    @Override
    public Cursor cursor() throws IOException {
        KeywordColumn.Ordinals ordinals = column.open(segment);
        int[] hashed = few.keys().toArray();
        Arrays.sort(hashed);
        return new Cursor() {
            private int place;

            @Override
            boolean next() throws IOException {
                while (place < Math.max(all.length, hashed.length)) {
                    int ordinal = all.length > 0 ? place++ : hashed[place++];
                    count = countOf(ordinal);
                    if (count == 0 || !ordinals.isReal(ordinal)) continue;
                    term = ordinals.bytes(ordinal);
                    return true;
                }
                return false;
            }
        };
    }

    @Override
    public void replay(List<Map.Entry<Object, TallyBucket>> kept) throws IOException {
        if (children == null || docs == null) return;
        KeywordColumn.Ordinals ordinals = column.open(segment);
        IntObjectHashMap<TallyBucket> byOrdinal = new IntObjectHashMap<>();
        for (Map.Entry<Object, TallyBucket> entry : kept) {
            if (!(entry.getKey() instanceof String term)) continue;
            int ordinal = ordinals.find(term);
            if (ordinal >= 0) byOrdinal.put(ordinal, entry.getValue());
            if (term.equals(column.missing())) byOrdinal.put(terms - 1, entry.getValue());
        }
        Aggregations.Filler filler = children.open(segment);
        DocIdSetIterator each = docs.build().iterator();
        for (int seen = 0; each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; seen++) {
            if (seen % STEPS_BETWEEN_CHECKS == 0) RequestWork.checkIn();
            for (int left = ordinals.advance(each.docID()); left > 0; left--) {
                TallyBucket bucket = byOrdinal.get(ordinals.next());
                if (bucket != null) filler.collectChildren(each.docID(), bucket);
            }
        }
    }
}
