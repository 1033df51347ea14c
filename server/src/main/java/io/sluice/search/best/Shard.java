package io.sluice.search.best;

import org.apache.lucene.search.IndexSearcher;

/**
 * One of the shards that compete for a page of hits.
 *
 * @param firstDoc the number of its first document among those of all the shards
 */
public record Shard(IndexSearcher searcher, int firstDoc, Sieve sieve) {}
