/**
 * A second region, which follows the <em>leader's</em> bucket and can take over from it. Each followed shard has an
 * {@link io.sluice.region.Importer} in place of a primary, so the follower's own replicas, failovers and cleanup are the usual ones. An
 * index's part in this is its {@link io.sluice.catalog.Region}. Read {@link io.sluice.region.Regions} first. The models named
 * region-*.pml check the rules. journal/second-region.md and journal/descent.md have the reasons.
 */
@NullMarked
package io.sluice.region;

import org.jspecify.annotations.NullMarked;
