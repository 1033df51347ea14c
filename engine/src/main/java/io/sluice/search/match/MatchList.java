package io.sluice.search.match;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Every live match of a condition in one shard. Immutable. */
public final class MatchList {
    private static final int[] NONE = {};
    /** So many matches tell how many are still to come. */
    private static final int SAMPLE = 2_048;

    /** A guess at what a hint leaves, which makes a common term lead in place of a somewhat rarer one. */
    private static final int DOCS_A_DOC_OF_INTEREST = 4;

    private final int[][] bySegment;
    private final int size;

    private MatchList(int[][] bySegment) {
        this.bySegment = bySegment;
        int all = 0;
        for (int[] docs : bySegment) all += docs.length;
        this.size = all;
    }

    /**
     * Null as soon as there seem to be more than {@code most}.
     *
     * @param known gives a segment's matches, or null if it must be searched
     */
    public static @Nullable MatchList of(
            Condition condition,
            List<LeafReaderContext> segments,
            long most,
            IOFunction<LeafReaderContext, int @Nullable []> known)
            throws IOException {
        int[][] bySegment = new int[segments.size()][];
        Arrays.fill(bySegment, NONE);
        IntsRefBuilder docs = ScanBuffers.ofThisThread().listed();
        int postings = 2 * SAMPLE;
        long earlier = 0;
        for (LeafReaderContext segment : segments) {
            if (condition.rulesOut(segment)) continue;
            int[] given = known.apply(segment);
            if (given != null) {
                bySegment[segment.ord] = given;
                earlier += given.length;
                continue;
            }
            Scan scan = new Scan(condition, segment, 0, segment.reader().maxDoc());
            int size = 0;

            while (scan.reached() < segment.reader().maxDoc()) {
                IntsRef some = scan.step(postings);
                postings = Math.min(2 * postings, Scan.LONG_STEP);
                long found = earlier + size + some.length;
                double expected =
                        (double) found * segment.parent.reader().maxDoc() / (segment.docBase + scan.reached());
                if (found > most || (found >= SAMPLE && expected > most && bound(condition, segments) > most))
                    return null;
                docs.grow(size + some.length);
                System.arraycopy(some.ints, 0, docs.ints(), size, some.length);
                size += some.length;
            }
            if (size > 0) bySegment[segment.ord] = Arrays.copyOf(docs.ints(), size);
            earlier += size;
        }
        return new MatchList(bySegment);
    }

    /** About the most documents that can match, by the terms alone. In a sorted index the first matches say little of the rest. */
    public static long bound(Condition condition, List<LeafReaderContext> segments) throws IOException {
        long docs = 0;
        for (LeafReaderContext segment : segments) docs += bound(condition, segment);
        return docs;
    }

    public static long bound(Condition condition, LeafReaderContext segment) throws IOException {
        long docs = segment.reader().maxDoc();
        switch (condition) {
            case Condition.HasTerm has -> docs = has.term().docFreq(segment);
            case Condition.HasAny any -> docs = any.set().bound(segment);
            case Condition.All all -> {
                for (Condition member : all.required()) docs = docs == 0 ? 0 : Math.min(docs, bound(member, segment));
            }
            case Condition.Any any -> {
                docs = 0;
                for (Condition member : any.members()) docs += bound(member, segment);
            }
            case Condition.HasChild nested -> docs = bound(nested.child(), segment);
            case Condition.Hinted hinted -> {
                docs = bound(hinted.condition(), segment);
                if (docs > SAMPLE) docs = Math.max(SAMPLE, docs / DOCS_A_DOC_OF_INTEREST);
            }
            default -> {}
        }
        return docs;
    }

    /** Those that match this too. */
    public MatchList narrowed(Condition condition, List<LeafReaderContext> segments) throws IOException {
        int[][] kept = bySegment.clone();
        for (LeafReaderContext segment : segments) {
            if (in(segment).length == 0) continue;
            RequestWork.checkIn();
            int[] docs = in(segment).clone();
            kept[segment.ord] =
                    Arrays.copyOf(docs, condition.open(segment, docs.length).keep(docs, docs.length));
        }
        return new MatchList(kept);
    }

    public int size() {
        return size;
    }

    /** Ascending. They must not be changed. */
    public int[] in(LeafReaderContext segment) {
        return bySegment[segment.ord];
    }
}
