package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import io.sluice.mapping.Descent;
import io.sluice.search.aggregation.Aggregation.Tally;
import java.io.IOException;
import java.io.Reader;
import java.util.IdentityHashMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.jspecify.annotations.Nullable;

/** One bucket of the documents that hold the nested objects of the bucket around it. Each counts once. */
final class ReverseNested extends LevelBucket {
    private static final int BYTES_FOR_A_WORD = 16;

    ReverseNested(String name, String level, String path, Aggregations children) {
        super("reverse_nested", level, path, children);
        if (level.isEmpty())
            throw SluiceException.illegalArgument(
                    "Reverse nested aggregation [" + name + "] can only be used inside a [nested] aggregation");
        if (!path.equals(level) && !Descent.isInside(level, path))
            throw SluiceException.illegalArgument("[reverse_nested] path [" + path + "] does not hold [" + level + "]");
    }

    @Override
    public Tally newTally(Workspace workspace) {
        return new Parents(children, workspace);
    }

    @Override
    Reader open(LeafReaderContext segment, Aggregations.Bound bound, Scope scope) throws IOException {
        Descent descent = Descent.of(segment.reader(), path, level);
        if (descent == null) return (_, _) -> {};
        Aggregations.Filler filler = bound.open(segment);
        return (child, tally) -> {
            int parent = descent.parentFrom(child);
            Parents parents = (Parents) tally;
            if (parents.isNew(segment, parent)) filler.collect(parent, parents.bucket(0));
        };
    }

    /** It remembers every parent and not just the last, since a {@code terms} around it may postpone some of a parent's children. */
    private static final class Parents extends One {
        private final Workspace workspace;

        /** For each segment, the words of a set of bits that have any. */
        private final IdentityHashMap<LeafReaderContext, IntIntHashMap> seen = new IdentityHashMap<>(1);

        private @Nullable LeafReaderContext lastSegment;
        private @Nullable IntIntHashMap words;
        private int lastParent;

        Parents(Aggregations children, Workspace workspace) {
            super(children, workspace);
            this.workspace = workspace;
        }

        @SuppressWarnings("ReferenceEquality")
        boolean isNew(LeafReaderContext segment, int parent) {
            if (segment == lastSegment && parent == lastParent) return false;
            if (segment != lastSegment || words == null) {
                words = seen.computeIfAbsent(segment, _ -> {
                    workspace.charge(Workspace.BYTES_PER_BUCKET);
                    return new IntIntHashMap();
                });
            }
            lastSegment = segment;
            lastParent = parent;
            int word = words.get(parent / Integer.SIZE);
            if (word == 0) workspace.charge(BYTES_FOR_A_WORD);
            words.put(parent / Integer.SIZE, word | 1 << parent);
            return (word & 1 << parent) == 0;
        }
    }
}
