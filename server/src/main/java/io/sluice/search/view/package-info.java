/**
 * Scrolls and points in time, together called <em>fixed views</em>. The node that opens one is its <em>home</em>, and remembers
 * which checkpoints on which nodes it consists of. Those nodes hold the readers under a lease. Read {@link
 * io.sluice.search.view.FixedViews} first.
 */
@NullMarked
package io.sluice.search.view;

import org.jspecify.annotations.NullMarked;
