package io.sluice.search.count;

import io.sluice.index.reader.Mark;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import java.util.Map;
import org.apache.lucene.index.IndexReader;

/** One search's counts over some segments, each at a mark. Whoever reads or corrects it holds its lock. */
final class CachedCount {
    private static final int BYTES_PER_SEGMENT = 96;

    final TallyBucket bucket;
    final Map<IndexReader.CacheKey, Mark> marks;
    final Workspace workspace;
    private final long questionBytes;

    /** A correction failed halfway. */
    boolean spoiled;

    /** The workspace is the bucket's alone. */
    CachedCount(TallyBucket bucket, Workspace workspace, Map<IndexReader.CacheKey, Mark> marks, long questionBytes) {
        this.bucket = bucket;
        this.workspace = workspace;
        this.marks = marks;
        this.questionBytes = questionBytes;
    }

    long bytes() {
        return questionBytes + workspace.usedBytes() + (long) BYTES_PER_SEGMENT * marks.size();
    }
}
