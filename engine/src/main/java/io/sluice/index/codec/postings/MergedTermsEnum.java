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
    private final PriorityQueue<MergeInput> ahead;
    /** Those that are at the current term. At first all are before theirs. */
    private final MergeInput[] current;

    private final MergedPostings postings;
    private int count;

    MergedTermsEnum(List<MergeInput> inputs) {
        super(EMPTY);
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
        return postings.open(count, flags);
    }
}
