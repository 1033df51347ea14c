/**
 * Long jobs, which are kept in the bucket and outlive their node. A job has an <em>order</em>, which says what to do and is there until
 * it has ended, an <em>entry</em> in the catalog, a {@link io.sluice.job.JobRecord}, and
 * any <em>parts</em> that it stores for itself. Its <em>runner</em> is whoever
 * last put its name in the record.
 *
 * <p>A runner that was replaced may go on for a minute, and its successor starts from progress that is a little old. So each {@link
 * io.sluice.job.JobKind} must make its work safe to repeat. Read {@link io.sluice.job.JobState} first, and then {@link
 * io.sluice.job.JobService}.
 */
@NullMarked
package io.sluice.job;

import org.jspecify.annotations.NullMarked;
