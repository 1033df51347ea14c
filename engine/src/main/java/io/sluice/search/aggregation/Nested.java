package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Descent;
import io.sluice.search.aggregation.Aggregation.Tally;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.match.Children;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/** One bucket of the objects that are nested in the documents of the bucket around it. */
final class Nested extends LevelBucket {
    /** What the readers of one aggregation on a segment are taken to hold. */
    private static final int BYTES_FOR_A_FILLER = 4 << 10;

    Nested(String level, String path, Aggregations children) {
        super("nested", level, path, children);
        if (!path.equals(level) && !Descent.isInside(path, level))
            throw SluiceException.illegalArgument("[nested] path [" + path + "] is not inside [" + level
                    + "]. Leave that with [reverse_nested] first");
    }

    @Override
    Reader open(LeafReaderContext segment, Aggregations.Bound bound, Scope scope) throws IOException {
        Descent descent = Descent.of(segment.reader(), level, path);
        return descent == null ? (_, _) -> {} : new Down(descent, segment, bound, scope);
    }

    private static final class Down implements Reader {
        private final Descent descent;
        private final LeafReaderContext segment;
        private final Aggregations.Bound bound;
        private final Scope scope;
        private final Children ofBatches;
        private final MatchBatch found = new MatchBatch();

        /** Readers cannot go back, so a parent that is in several buckets shows its children to another filler for each. */
        private final List<Aggregations.Filler> fillers = new ArrayList<>(1);

        private int lastParent = -1;
        private int repeats;

        Down(Descent descent, LeafReaderContext segment, Aggregations.Bound bound, Scope scope) {
            this.descent = descent;
            this.ofBatches = new Children(descent, null);
            this.segment = segment;
            this.bound = bound;
            this.scope = scope;
        }

        private Aggregations.Filler filler(int number) throws IOException {
            if (number == fillers.size()) {
                if (number > 0) scope.workspace().charge(BYTES_FOR_A_FILLER);
                fillers.add(bound.open(segment));
            }
            return fillers.get(number);
        }

        @Override
        public void collect(int parent, Tally tally) throws IOException {
            int child = descent.firstChildOf(parent);
            if (child > parent) return;
            repeats = parent == lastParent ? repeats + 1 : 0;
            lastParent = parent;
            Aggregations.Filler filler = filler(repeats);
            TallyBucket bucket = ((FixedBuckets) tally).bucket(0);
            for (; child < parent; child = descent.childFrom(child + 1)) filler.collect(child, bucket);
        }

        @Override
        public boolean tookAll(MatchBatch batch, Tally tally) throws IOException {
            for (int from = 0; from < batch.size(); ) {
                from = ofBatches.find(batch.docs(), from, batch.size());
                found.borrow(ofBatches.docs(), ofBatches.size());
                if (found.size() > 0) filler(0).collect(found, ((FixedBuckets) tally).bucket(0));
            }
            return true;
        }
    }
}
