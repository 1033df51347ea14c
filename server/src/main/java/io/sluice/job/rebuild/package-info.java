/**
 * The job of a rebuild, split or shrink, which watches over the feeds of {@link io.sluice.write.rebuild}. Start with {@link
 * io.sluice.job.rebuild.RebuildJobs}.
 */
@NullMarked
package io.sluice.job.rebuild;

import org.jspecify.annotations.NullMarked;
