/**
 * The {@code knn} query. Its matches depend on the whole shard, so they are found once for each checkpoint and never kept for a
 * segment. Start with {@link io.sluice.query.knn.KnnQuery}.
 */
@NullMarked
package io.sluice.query.knn;

import org.jspecify.annotations.NullMarked;
