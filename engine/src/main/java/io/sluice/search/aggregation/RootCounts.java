package io.sluice.search.aggregation;

import io.sluice.mapping.Descent;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.column.TermIds;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;

/**
 * How many roots of one segment have each term in their nested objects. That is all that a {@code reverse_nested} with nothing inside
 * it asks, and it is how shops count listings for a facet of offers.
 */
final class RootCounts implements Postponed {
    /** With more terms, clearing the arrays would cost more than most searches do. */
    static final int MOST_IDS = 1 << 14;

    private final SegmentColumns.Terms packed;
    private final FixedBitSet roots;
    private final int[] counts;
    /** For each term, the document after the last root that has it. */
    private final int[] countedUpTo;

    RootCounts(SegmentColumns.Terms packed, LeafReader segment, Workspace workspace) throws IOException {
        int ids = packed.column().highestId() + 1;
        workspace.charge(2L * Integer.BYTES * ids);
        this.packed = packed;
        this.roots = Objects.requireNonNull(Descent.familiesOf(segment)).roots();
        this.counts = new int[ids];
        this.countedUpTo = new int[ids];
    }

    /** It must be given all of the segment's objects that count, or a root could count here and elsewhere. */
    void add(MatchBatch batch) throws IOException {
        packed.column().forEach(batch, (doc, id) -> {
            counts[id] += (countedUpTo[id] - 1 - doc) >>> 31;
            countedUpTo[id] = roots.nextSetBit(doc) + 1;
        });
    }

    @Override
    public void replay(List<Map.Entry<Object, TallyBucket>> kept) {
        for (Map.Entry<Object, TallyBucket> entry : kept) {
            int id = entry.getKey() instanceof String term ? packed.dictionary().find(term) : TermIds.NONE;
            if (id == TermIds.NONE || id >= counts.length) continue;
            for (Aggregation.Tally listings : entry.getValue().tallies)
                ((FixedBuckets) listings).bucket(0).count += counts[id];
        }
    }
}
