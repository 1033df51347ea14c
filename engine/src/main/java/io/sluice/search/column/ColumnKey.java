package io.sluice.search.column;

import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;

/**
 * Names a column, a segment's rows or a dictionary.
 *
 * @param segment null for what all segments share
 */
record ColumnKey(IndexReader.@Nullable CacheKey segment, String index, String field) {}
