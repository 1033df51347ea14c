package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.document.Families;
import io.sluice.mapping.Descent;
import io.sluice.mapping.Schema;
import io.sluice.query.NestedQueries;
import io.sluice.query.StoppableSearcher;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.score.MatchProbe;
import io.sluice.search.request.NestedOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.IndexReaderContext;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A field's values in a document's nested objects, as if they were its own. One serves one comparator, on one shard. */
final class NestedValues {
    /** A {@link NestedOrder} compiled for one index. Threads share it. */
    record Choice(List<String> paths, Map<String, Query> filters, int maxChildren, Similarity similarity) {
        static Choice of(NestedOrder order, Schema schema, Function<JsonNode, Query> compiler) {
            Map<String, Query> filters = new HashMap<>();
            for (NestedOrder.Step step : order.steps()) {
                if (!NestedQueries.isMapped(step.path(), schema)) throw NestedQueries.unmapped(step.path());
                if (step.filter() != null)
                    filters.put(step.path(), compiler.apply(NestedQueries.within(step.path(), step.filter())));
            }
            return new Choice(
                    order.steps().stream().map(NestedOrder.Step::path).toList(),
                    filters,
                    order.maxChildren(),
                    schema.similarity());
        }
    }

    private record Filter(FixedBitSet level, MatchProbe probe) {}

    @FunctionalInterface
    private interface Values {
        /** Returns whether the document has any. */
        boolean addTo(LongArrayList all, int doc) throws IOException;
    }

    private final Choice choice;
    private final LongConsumer listener = RequestWork.listener();
    private final Map<String, Weight> weights = new HashMap<>();
    private @Nullable IndexReaderContext shard;

    NestedValues(Choice choice) {
        this.choice = choice;
    }

    SortedNumericDocValues numbers(LeafReaderContext segment, String field) throws IOException {
        SortedNumericDocValues own = DocValues.getSortedNumeric(segment.reader(), field);
        return new Gathered(segment, (all, doc) -> {
            if (!own.advanceExact(doc)) return false;
            for (int left = own.docValueCount(); left > 0; left--) all.add(own.nextValue());
            return true;
        });
    }

    /** The ordinals of the keywords. */
    SortedNumericDocValues ordinals(LeafReaderContext segment, SortedSetDocValues own) throws IOException {
        return new Gathered(segment, (all, doc) -> {
            if (!own.advanceExact(doc)) return false;
            for (int left = own.docValueCount(); left > 0; left--) all.add(own.nextOrd());
            return true;
        });
    }

    private List<Filter> filters(LeafReaderContext segment, Families families) throws IOException {
        IndexReaderContext top = ReaderUtil.getTopLevelContext(segment);
        if (!top.equals(shard)) {
            shard = top;
            StoppableSearcher searcher = new StoppableSearcher(top.reader(), listener);
            searcher.setSimilarity(choice.similarity());
            for (Map.Entry<String, Query> filter : choice.filters().entrySet())
                weights.put(
                        filter.getKey(),
                        searcher.createWeight(searcher.rewrite(filter.getValue()), ScoreMode.COMPLETE_NO_SCORES, 1));
        }
        List<Filter> filters = new ArrayList<>();
        for (Map.Entry<String, Weight> weight : weights.entrySet())
            filters.add(new Filter(
                    families.at(weight.getKey(), segment.reader()), MatchProbe.of(weight.getValue(), segment)));
        return filters;
    }

    /** It can only be asked about single documents, which are all of one level. */
    private final class Gathered extends FilterSortedNumericDocValues {
        private final LeafReaderContext segment;
        private final Values values;
        private final LongArrayList gathered = new LongArrayList();
        private @Nullable Descent descent;
        private List<Filter> filters = List.of();
        private boolean ownLevel;
        private int current = -1;
        private int next;

        Gathered(LeafReaderContext segment, Values values) {
            super(DocValues.emptySortedNumeric());
            this.segment = segment;
            this.values = values;
        }

        /** Inner hits are sorted too, and they may be the very objects that the sort names. */
        private void open(int first) throws IOException {
            Families families = Descent.familiesOf(segment.reader());
            if (families == null) return;
            String level = families.levelOf(first, segment.reader());
            String path = choice.paths().getLast();
            ownLevel = path.equals(level);
            if (!ownLevel && !Descent.isInside(path, level)) return;
            descent = Descent.of(segment.reader(), level, path);
            filters = filters(segment, families);
        }

        @Override
        public boolean advanceExact(int doc) throws IOException {
            if (current < 0) open(doc);
            if (doc != current && descent != null) gather(doc, descent);
            current = doc;
            next = 0;
            return !gathered.isEmpty();
        }

        private void gather(int doc, Descent down) throws IOException {
            gathered.clear();
            int left = choice.maxChildren();
            int end = ownLevel ? doc + 1 : doc;
            for (int child = down.firstChildOf(doc); child < end && left > 0; child = down.childFrom(child + 1)) {
                if (passes(child) && values.addTo(gathered, child)) left--;
            }
            gathered.sort();
        }

        private boolean passes(int child) throws IOException {
            for (Filter filter : filters) {
                if (!filter.probe().matches(filter.level().nextSetBit(child))) return false;
            }
            return true;
        }

        @Override
        public int docValueCount() {
            return gathered.size();
        }

        @Override
        public long nextValue() {
            return gathered.get(next++);
        }
    }
}
