package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.search.column.MatchBatch;
import java.io.IOException;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One bucket of the documents that pass a test: {@code filter}, {@code missing} and {@code global}. */
final class SingleBucket implements Aggregation {
    @FunctionalInterface
    private interface Selector {
        Selection select(Scope scope) throws IOException;
    }

    private final String type;
    private final Selector selector;
    private final Aggregations children;

    private SingleBucket(String type, Selector selector, Aggregations children) {
        this.type = type;
        this.selector = selector;
        this.children = children;
    }

    static SingleBucket filter(JsonNode query, Aggregations children) {
        return new SingleBucket("filter", scope -> Selection.matching(query, scope), children);
    }

    static SingleBucket missing(JsonOptions options, Aggregations children) {
        FieldSource source = new FieldSource("missing", options, "keyword");
        return new SingleBucket("missing", scope -> lacking(source.column(scope)), children);
    }

    private static Selection lacking(Column column) {
        return segment -> {
            Column.Cursor values = column.open(segment);
            return doc -> values.advance(doc) == 0;
        };
    }

    static SingleBucket global(Aggregations children) {
        return new SingleBucket("global", _ -> _ -> _ -> true, children);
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
        return new FixedBuckets(1, children, workspace) {
            @Override
            public void render(Output output) throws IOException {
                bucket(0).render(output);
            }
        };
    }

    @Override
    public Binding bind(Scope scope) throws IOException {
        Selection selection = selector.select(scope);
        Aggregations.Bound bound = children.bind(scope);
        return segment -> {
            Selection.Members members = selection.open(segment);
            Aggregations.Filler filler = bound.open(segment);
            return new Reader() {
                @Override
                public void collect(int doc, Tally tally) throws IOException {
                    if (members.contains(doc)) filler.collect(doc, ((FixedBuckets) tally).bucket(0));
                }

                @Override
                public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
                    MatchBatch kept = batch.copy();
                    members.keep(kept);
                    if (kept.size() > 0) filler.collect(kept, ((FixedBuckets) tally).bucket(0), scope.pulse());
                    return true;
                }
            };
        };
    }

    @Override
    public @Nullable ToDoubleFunction<Tally> metric(String path) {
        if (path.isEmpty() || path.equals(".doc_count"))
            return tally -> (double) ((FixedBuckets) tally).bucket(0).count;
        ToDoubleFunction<TallyBucket> inner = path.startsWith(">") ? children.metric(path.substring(1)) : null;
        return inner == null ? null : tally -> inner.applyAsDouble(((FixedBuckets) tally).bucket(0));
    }
}
