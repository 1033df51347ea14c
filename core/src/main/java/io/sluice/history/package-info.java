/**
 * What a shard keeps so that it can be rewound. Its primary <em>stamps</em> each log record with its clock, copies the records into
 * <em>chapters</em>, and now and then pins a checkpoint as a <em>waypoint</em>. Any instant is then a waypoint and the chapters after
 * it. Read {@link io.sluice.history.HistoryManifest} first. Nothing here makes a decision about the store or the clock: the primary's
 * {@code HistoryKeeper} does, and model/history.pml checks its rules.
 */
@NullMarked
package io.sluice.history;

import org.jspecify.annotations.NullMarked;
