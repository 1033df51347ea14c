package io.sluice.search.lucene;

import io.sluice.mapping.Schema;
import io.sluice.search.message.IndexRef;
import io.sluice.search.plan.Techniques;
import org.apache.lucene.index.DirectoryReader;

/**
 * A shard to search, whose reader the caller keeps open.
 *
 * @param index with the mapping version of {@code schema}
 * @param disabled what the index's settings turn off. That holds for all the shards of a call
 */
public record OpenShard(int rank, IndexRef index, Schema schema, DirectoryReader reader, Techniques disabled) {
    public OpenShard(int rank, IndexRef index, Schema schema, DirectoryReader reader) {
        this(rank, index, schema, reader, Techniques.NONE);
    }
}
