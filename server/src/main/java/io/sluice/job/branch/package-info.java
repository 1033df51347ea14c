/**
 * The jobs that make a new index on the files of another: clones and rewinds. Start with {@link io.sluice.job.branch.BranchJobs}.
 */
@NullMarked
package io.sluice.job.branch;

import org.jspecify.annotations.NullMarked;
