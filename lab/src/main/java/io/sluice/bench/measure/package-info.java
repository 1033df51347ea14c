/**
 * Figures. A {@link io.sluice.bench.measure.Meter} collects one run's latencies and counts into {@link
 * io.sluice.bench.measure.Results}, which add up across generators, and {@link io.sluice.bench.measure.Report} turns
 * those into the last line.
 */
@NullMarked
package io.sluice.bench.measure;

import org.jspecify.annotations.NullMarked;
