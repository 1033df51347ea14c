/**
 * The record of a run: {@link io.sluice.check.history.Event events}, one JSON object a line. Times are microseconds of
 * the recording machine's wall clock. A shard is named as in the bucket, {@code <index uuid>.<number>}.
 */
@NullMarked
package io.sluice.check.history;

import org.jspecify.annotations.NullMarked;
