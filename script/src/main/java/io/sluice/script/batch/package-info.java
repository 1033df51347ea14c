/**
 * Arithmetic on whole batches of documents. An {@link io.sluice.script.batch.Expression} says what to compute, and a
 * {@link io.sluice.script.batch.BatchProgram} does each operation for all of a batch in one loop.
 *
 * <p>Every value is a double, and NaN means <i>unknown</i>. Wherever a script or a function would fail, or a double could not hold
 * its exact result, that document's result is unknown, and the caller computes it the ordinary way. So a batch never throws, and a
 * result that it knows has the same bits. journal/scoring-in-batches.md has the measurements.
 */
@NullMarked
package io.sluice.script.batch;

import org.jspecify.annotations.NullMarked;
