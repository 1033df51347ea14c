/**
 * The load generator and the demo. A <em>lane</em> is an event loop that sends one kind of traffic, a {@link
 * io.sluice.bench.Pacer} tells it when, and a <em>period</em> is a warm-up followed by a measured window. Read {@link
 * io.sluice.bench.Bench} first.
 */
@NullMarked
package io.sluice.bench;

import org.jspecify.annotations.NullMarked;
