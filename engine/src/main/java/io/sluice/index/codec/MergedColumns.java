package io.sluice.index.codec;

import io.sluice.index.draft.Column;
import io.sluice.index.draft.ValueRuns;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.OrdinalMap;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.LongValues;
import org.jspecify.annotations.Nullable;

/**
 * The doc values of a merge whose segments interleave. They do so alike in every field, so it notes once which segment each merged
 * document comes from. Lucene would draw each from a queue of all the segments, for every field and in each of its writer's passes.
 */
final class MergedColumns {
    private static final int MOST_DOCS = 16_000_000;

    /** A column with no more values than this is read once, and kept for the other passes. Each takes up to 16 bytes. */
    private static final int MOST_KEPT_VALUES = 1_500_000;

    /** A pass here visits every document, which a field that fewer than one in so many have does not repay. */
    private static final int SPARSEST = 32;

    private final MergeState merge;
    private final char[] segmentOf;

    private MergedColumns(MergeState merge) {
        this.merge = merge;
        this.segmentOf = new char[merge.segmentInfo.maxDoc()];
        for (int segment = 0; segment < merge.maxDocs.length; segment++) {
            for (int doc = 0; doc < merge.maxDocs[segment]; doc++) {
                int merged = merge.docMaps[segment].get(doc);
                if (merged >= 0) segmentOf[merged] = (char) segment;
            }
        }
    }

    /** Null if the merge is left to Lucene. */
    static @Nullable MergedColumns of(MergeState merge) {
        boolean fits = merge.segmentInfo.maxDoc() <= MOST_DOCS && merge.maxDocs.length <= Character.MAX_VALUE;
        return merge.needsIndexSort && fits ? new MergedColumns(merge) : null;
    }

    /** Whether enough documents have the field. */
    boolean takes(FieldInfo field) throws IOException {
        return SPARSEST * new Pass(field, null).cost() >= segmentOf.length;
    }

    DocValuesProducer numbers(FieldInfo field) throws IOException {
        return column(field, null, DocValues.emptySortedSet());
    }

    /** @param dictionary has the merged terms, to which the map leads */
    DocValuesProducer column(FieldInfo field, @Nullable OrdinalMap ordinals, SortedSetDocValues dictionary)
            throws IOException {
        ValueRuns kept = keep(new Pass(field, ordinals));
        return kept != null ? Column.of(kept, dictionary) : new Column(() -> new Pass(field, ordinals), dictionary);
    }

    private @Nullable ValueRuns keep(Pass pass) throws IOException {
        int expected = (int) Math.min(pass.cost(), segmentOf.length);
        if (expected > MOST_KEPT_VALUES) return null;
        ValueRuns runs = new ValueRuns(expected, expected);
        for (int doc = pass.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = pass.nextDoc()) {
            int count = pass.docValueCount();
            if (runs.size() + count > MOST_KEPT_VALUES) return null;
            for (; count > 0; count--) runs.add(doc, pass.nextValue());
        }
        return runs;
    }

    private SortedNumericDocValues valuesIn(int segment, FieldInfo merged) throws IOException {
        DocValuesProducer values = merge.docValuesProducers[segment];
        FieldInfo field = merge.fieldInfos[segment].fieldInfo(merged.name);
        if (values == null || field == null || field.getDocValuesType() != merged.getDocValuesType())
            return DocValues.emptySortedNumeric();
        return switch (field.getDocValuesType()) {
            case NUMERIC -> DocValues.singleton(values.getNumeric(field));
            case SORTED_NUMERIC -> values.getSortedNumeric(field);
            case SORTED -> ordinalsOf(DocValues.singleton(values.getSorted(field)));
            case SORTED_SET -> ordinalsOf(values.getSortedSet(field));
            case BINARY, NONE -> throw new IllegalArgumentException(field.name + " has no numbers");
        };
    }

    private static SortedNumericDocValues ordinalsOf(SortedSetDocValues set) {
        return new FilterSortedNumericDocValues(DocValues.emptySortedNumeric()) {
            @Override
            public int nextDoc() throws IOException {
                return set.nextDoc();
            }

            @Override
            public int docValueCount() {
                return set.docValueCount();
            }

            @Override
            public long nextValue() throws IOException {
                return set.nextOrd();
            }

            @Override
            public long cost() {
                return set.cost();
            }
        };
    }

    /** Through one field, from start to end. */
    private final class Pass extends SortedNumericDocValues {
        private final SortedNumericDocValues[] values = new SortedNumericDocValues[merge.maxDocs.length];
        private final LongValues[] mappings = new LongValues[values.length];

        // For each segment, in its own numbers: the document that its values are at, and the next that has not been
        // merged.
        private final int[] heads = new int[values.length];
        private final int[] unmerged = new int[values.length];
        private long cost;
        private int doc = -1;
        private int segment;

        Pass(FieldInfo field, @Nullable OrdinalMap ordinals) throws IOException {
            Arrays.fill(heads, -1);
            for (int i = 0; i < values.length; i++) {
                values[i] = valuesIn(i, field);
                mappings[i] = ordinals == null ? LongValues.IDENTITY : ordinals.getGlobalOrds(i);
                cost += values[i].cost();
            }
        }

        @Override
        public int nextDoc() throws IOException {
            while (doc < segmentOf.length - 1) {
                segment = segmentOf[++doc];
                Bits live = merge.liveDocs[segment];
                int own = unmerged[segment];
                while (live != null && !live.get(own)) own++;
                unmerged[segment] = own + 1;
                while (heads[segment] < own) heads[segment] = values[segment].nextDoc();
                if (heads[segment] == own) return doc;
            }
            doc = NO_MORE_DOCS;
            return doc;
        }

        @Override
        public int docValueCount() {
            return values[segment].docValueCount();
        }

        @Override
        public long nextValue() throws IOException {
            return mappings[segment].get(values[segment].nextValue());
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public boolean advanceExact(int target) {
            throw new UnsupportedOperationException("a merged column is read from start to end");
        }

        @Override
        public long cost() {
            return cost;
        }
    }
}
