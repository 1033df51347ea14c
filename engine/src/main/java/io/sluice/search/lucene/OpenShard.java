package io.sluice.search.lucene;

import io.sluice.mapping.Schema;
import io.sluice.search.message.IndexRef;
import org.apache.lucene.index.DirectoryReader;

/**
 * A shard to search, whose reader the caller keeps open.
 *
 * @param index with the mapping version of {@code schema}
 */
public record OpenShard(int rank, IndexRef index, Schema schema, DirectoryReader reader) {}
