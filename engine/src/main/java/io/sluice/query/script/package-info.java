/**
 * Scripts on a shard's documents. A {@link io.sluice.query.script.SearchScript} is opened on each segment, where its {@code doc} reads
 * doc values. Filters, scores, sorts, fields and aggregations all use it.
 */
@NullMarked
package io.sluice.query.script;

import org.jspecify.annotations.NullMarked;
