/**
 * The requests and tasks of the jobs in {@link io.sluice.job.rebuild}.
 */
@NullMarked
package io.sluice.rest.admin.rebuild;

import org.jspecify.annotations.NullMarked;
