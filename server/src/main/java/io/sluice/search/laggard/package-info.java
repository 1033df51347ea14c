/**
 * Finds out whether this node is a <em>laggard</em>: alive, but so slow to get to a request that its clients are better off elsewhere.
 * Its queues cannot show that, since the time passes in sockets, on a link or off the processors. So it times round trips to the other
 * nodes of its group, its <em>mates</em>, and compares them with theirs. A laggard <em>steps aside</em> if its group can spare it.
 * Read {@link io.sluice.search.laggard.LagWatch} first.
 */
@NullMarked
package io.sluice.search.laggard;

import org.jspecify.annotations.NullMarked;
