package io.sluice.query;

import org.apache.lucene.search.Query;

/**
 * A query for one schema. If it depends on the clock, the same JSON may later mean another query.
 *
 * @param phraseBytes what its long phrases take each time that it runs, which only compiling it claims
 * @param lists about how many other lists of documents it reads at once. One query has too few to count.
 */
public record CompiledQuery(Query query, boolean usesNow, long phraseBytes, int lists) {}
