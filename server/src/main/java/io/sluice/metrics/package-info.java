/** What a node measures about itself, in the form that Prometheus reads. Read {@link io.sluice.metrics.Metrics} first. */
@NullMarked
package io.sluice.metrics;

import org.jspecify.annotations.NullMarked;
