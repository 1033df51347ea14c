package io.sluice.search.aggregation;

import io.sluice.query.NestedQueries;
import io.sluice.search.aggregation.Aggregation.Binding;
import io.sluice.search.aggregation.Aggregation.Tally;
import java.io.IOException;
import java.io.Reader;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** One bucket, whose aggregations are about the documents of another level of nesting than those around it. */
abstract class LevelBucket implements Aggregation {
    /** That of the documents which it is shown. */
    final String level;

    /** The level of those which it counts. */
    final String path;

    final Aggregations children;
    private final String type;

    LevelBucket(String type, String level, String path, Aggregations children) {
        this.type = type;
        this.level = level;
        this.path = path;
        this.children = children;
    }

    /** The two levels differ, and both are mapped. */
    abstract Reader open(LeafReaderContext segment, Aggregations.Bound bound, Scope scope) throws IOException;

    @Override
    public final Binding bind(Scope scope) throws IOException {
        if (!path.isEmpty() && !NestedQueries.isMapped(path, scope.schema())) return _ -> (_, _) -> {};
        Aggregations.Bound bound = children.bind(scope.within(path));
        if (!path.equals(level)) return segment -> open(segment, bound, scope);
        return segment -> {
            Aggregations.Filler filler = bound.open(segment);
            return (doc, tally) -> filler.collect(doc, ((FixedBuckets) tally).bucket(0));
        };
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new One(children, workspace);
    }

    @Override
    public final String type(Output output) {
        return type;
    }

    @Override
    public final boolean isAdditive() {
        return children.isAdditive();
    }

    @Override
    public final @Nullable ToDoubleFunction<Tally> metric(String rest) {
        return SingleBucket.metric(children, rest);
    }

    static class One extends FixedBuckets {
        One(Aggregations children, Workspace workspace) {
            super(1, children, workspace);
        }

        @Override
        public final void render(Output output) throws IOException {
            bucket(0).render(output);
        }
    }
}
