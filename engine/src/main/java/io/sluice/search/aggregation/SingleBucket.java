package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.search.column.MatchBatch;
import java.io.IOException;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** One bucket of the documents that pass a test: {@code filter}, {@code missing} and {@code global}. */
final class SingleBucket implements Aggregation {
    @FunctionalInterface
    private interface Selector {
        Selection select(Scope scope) throws IOException;
    }

    private final String type;
    private final @Nullable JsonNode query;
    private final Selector selector;
    private final Aggregations children;

    private SingleBucket(String type, @Nullable JsonNode query, Selector selector, Aggregations children) {
        this.type = type;
        this.query = query;
        this.selector = selector;
        this.children = children;
    }

    static SingleBucket filter(JsonNode query, Aggregations children) {
        return new SingleBucket("filter", query, scope -> Selection.matching(query, scope), children);
    }

    static SingleBucket missing(JsonOptions options, Aggregations children) {
        FieldSource source = new FieldSource("missing", options, "keyword");
        return new SingleBucket("missing", null, scope -> lacking(source.column(scope)), children);
    }

    private static Selection lacking(Column column) {
        return segment -> {
            Column.Cursor values = column.open(segment);
            return doc -> values.advance(doc) == 0;
        };
    }

    static SingleBucket global(Aggregations children) {
        return new SingleBucket("global", null, _ -> _ -> _ -> true, children);
    }

    boolean isGlobal() {
        return type.equals("global");
    }

    @Override
    public String type(Output output) {
        return type;
    }

    @Override
    public boolean isAdditive() {
        return children.isAdditive();
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new LevelBucket.One(children, workspace);
    }

    /** Whether both are filters, and by the same query. */
    boolean selectsAs(Aggregation other) {
        return query != null && other instanceof SingleBucket single && query.equals(single.query);
    }

    Selection select(Scope scope) throws IOException {
        return selector.select(scope);
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        return bind(scope, select(scope));
    }

    Binding bind(Scope scope, Selection selection) throws IOException {
        Aggregations.Bound bound = children.bind(scope);
        return segment -> new Narrowing(selection, bound, segment);
    }

    /** It opens nothing before it is needed, since a sibling may narrow the batches for it, and often no document is left. */
    static final class Narrowing implements Reader {
        private final Selection selection;
        private final Aggregations.Bound children;
        private final LeafReaderContext segment;
        private Selection.@Nullable Members members;
        private Aggregations.@Nullable Filler filler;

        private Narrowing(Selection selection, Aggregations.Bound children, LeafReaderContext segment) {
            this.selection = selection;
            this.children = children;
            this.segment = segment;
        }

        private Selection.Members members() throws IOException {
            if (members == null) members = selection.open(segment);
            return members;
        }

        private Aggregations.Filler filler() throws IOException {
            if (filler == null) filler = children.open(segment);
            return filler;
        }

        @Override
        public void collect(int doc, Tally tally) throws IOException {
            if (members().contains(doc)) filler().collect(doc, ((FixedBuckets) tally).bucket(0));
        }

        /** A {@link MatchBatch#copy} of those that pass. */
        MatchBatch narrow(MatchBatch batch) throws IOException {
            MatchBatch kept = batch.copy();
            members().keep(kept);
            return kept;
        }

        void take(MatchBatch narrowed, Tally tally) throws IOException {
            if (narrowed.size() > 0) filler().collect(narrowed, ((FixedBuckets) tally).bucket(0));
        }
    }

    @Override
    public @Nullable ToDoubleFunction<Tally> metric(String path) {
        return metric(children, path);
    }

    static @Nullable ToDoubleFunction<Tally> metric(Aggregations children, String path) {
        if (path.isEmpty() || path.equals(".doc_count"))
            return tally -> (double) ((FixedBuckets) tally).bucket(0).count;
        ToDoubleFunction<TallyBucket> inner = path.startsWith(">") ? children.metric(path.substring(1)) : null;
        return inner == null ? null : tally -> inner.applyAsDouble(((FixedBuckets) tally).bucket(0));
    }
}
