package io.sluice.search.best;

import io.sluice.search.term.ShardTermStates;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;

/**
 * One of the shards that compete for a page of hits.
 *
 * @param firstDoc the number of its first document among those of all the shards
 */
public record CompetingShard(
        IndexSearcher searcher, ShardTermStates termStates, int firstDoc, RandomAccessFilter accessFilter) {
    List<LeafReaderContext> segments() {
        return searcher.getLeafContexts();
    }

    int docs() {
        return searcher.getIndexReader().maxDoc();
    }
}
