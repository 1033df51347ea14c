/**
 * Tests that the store does what every promise assumes, on short-lived keys under {@code probes/}:
 * {@link io.sluice.probe.StartCheck} before a node joins, and {@link io.sluice.probe.ConditionWatch} and
 * {@link io.sluice.probe.WriteTrials} while it runs. {@link io.sluice.probe.SameBucket} tests that two nodes use
 * one bucket. For fibers only.
 */
@NullMarked
package io.sluice.probe;

import org.jspecify.annotations.NullMarked;
