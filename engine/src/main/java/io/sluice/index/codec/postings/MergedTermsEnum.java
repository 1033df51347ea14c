package io.sluice.index.codec.postings;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** One field's terms in the segments of a merge. It only goes forward, and gives each term's postings once. */
final class MergedTermsEnum extends FilterLeafReader.FilterTermsEnum {
    /** A heap of fewer is as quick. */
    private static final int LEAST_INPUTS_FOR_WINDOWS = 4;

    /** One window may hold them all. */
    private static final int MOST_POSITIONS_FOR_WINDOWS = 2_000_000;

    private final PriorityQueue<MergeInput> ahead;
    /** Those that are at the current term. At first all are before theirs. */
    private final MergeInput[] current;

    private final MergedPostings postings;
    private final int maxDoc;
    private @Nullable WindowedPostings windowed;
    private int count;

    MergedTermsEnum(List<MergeInput> inputs, int maxDoc) {
        super(EMPTY);
        this.maxDoc = maxDoc;
        this.current = inputs.toArray(MergeInput[]::new);
        this.count = current.length;
        this.postings = new MergedPostings(current);
        this.ahead = new PriorityQueue<>(count) {
            @Override
            protected boolean lessThan(MergeInput one, MergeInput other) {
                return one.compareTerms(other) < 0;
            }
        };
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        for (int i = 0; i < count; i++) {
            if (current[i].nextTerm()) ahead.add(current[i]);
        }
        count = 0;
        while (ahead.size() > 0 && (count == 0 || ahead.top().compareTerms(current[0]) == 0))
            current[count++] = ahead.pop();
        return count == 0 ? null : term();
    }

    @Override
    public BytesRef term() {
        return current[0].term();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        if (count < LEAST_INPUTS_FOR_WINDOWS || !fitsWindows(flags)) return postings.open(count, flags);
        if (windowed == null) windowed = new WindowedPostings(current, maxDoc);
        return windowed.open(count, flags);
    }

    private boolean fitsWindows(int flags) throws IOException {
        if (flags != PostingsEnum.POSITIONS) return flags == PostingsEnum.NONE || flags == PostingsEnum.FREQS;
        long positions = 0;
        for (int i = 0; i < count; i++) positions += current[i].totalTermFreq();
        return positions <= MOST_POSITIONS_FOR_WINDOWS;
    }
}
