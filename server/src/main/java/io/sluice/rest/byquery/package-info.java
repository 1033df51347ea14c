/**
 * The requests that start the jobs of {@link io.sluice.job.byquery}.
 */
@NullMarked
package io.sluice.rest.byquery;

import org.jspecify.annotations.NullMarked;
