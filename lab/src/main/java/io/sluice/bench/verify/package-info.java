/**
 * Judges what a server answers. {@link io.sluice.bench.verify.AnswerCheck} judges each search, {@link
 * io.sluice.bench.verify.MarkerBoard} follows marker writes onto the replicas, and {@link
 * io.sluice.bench.verify.Audit} compares every copy with the {@link io.sluice.bench.verify.Ledger} at the end.
 */
@NullMarked
package io.sluice.bench.verify;

import org.jspecify.annotations.NullMarked;
