/**
 * Names the strategies and caches that a search can use, says which are turned off, and records which ran. The choice among them
 * is made by {@code io.sluice.search.lucene.Planner}. Read {@link io.sluice.search.plan.Technique} first.
 */
@NullMarked
package io.sluice.search.plan;

import org.jspecify.annotations.NullMarked;
