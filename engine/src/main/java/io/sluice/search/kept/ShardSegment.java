package io.sluice.search.kept;

import io.sluice.index.reader.LiveSegment;
import org.apache.lucene.index.LeafReaderContext;

/** A segment, with its shard's place among those of a {@link Question}. */
public record ShardSegment(int shard, LeafReaderContext context) {
    LiveSegment view() {
        return LiveSegment.of(context.reader());
    }
}
