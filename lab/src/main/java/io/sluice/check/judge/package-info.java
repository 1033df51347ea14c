/**
 * Judges a history, with no I/O. A {@link io.sluice.check.judge.WriteSequence} is one shard's writes as clients saw them, and
 * a {@link io.sluice.check.judge.BucketReplay} is what the store did. Each judge holds one promise against those two. Read
 * {@link io.sluice.check.judge.Judge} first.
 */
@NullMarked
package io.sluice.check.judge;

import org.jspecify.annotations.NullMarked;
