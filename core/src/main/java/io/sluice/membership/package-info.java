/**
 * Who is in the cluster and who controls it, by the bucket alone.
 *
 * <p>The {@link io.sluice.format.Roll} is a register in the bucket. A <i>member</i> is a process that it names, and the
 * <i>controller</i> is the member that last raised its epoch. A node that misses the controller <i>canvasses</i> the others and
 * then <i>bids</i>. The controller <i>probes</i> every member, and while it is sure to be the only one it <i>vouches</i> for them,
 * which spares them reads of the bucket.
 *
 * <p>Safety is in {@code ControllerLease}, {@code Entries}, {@code Leases} and {@code OrderService}, which follow {@code office.pml},
 * {@code names.pml} and {@code orders.pml}. The rest may be wrong, at a cost in time. Read
 * {@link io.sluice.membership.ClusterMember} first. All is for fibers only, unless it says otherwise.
 */
@NullMarked
package io.sluice.membership;

import org.jspecify.annotations.NullMarked;
