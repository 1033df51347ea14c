/**
 * ZooKeeper, and all that Sluice keeps in it: which nodes are registered, and which of them leads.
 *
 * <p>Every entry belongs to a live session, so nothing here is worth keeping. A {@link
 * io.sluice.coordinator.CoordinatorServer} always starts empty, and {@link io.sluice.coordinator.Membership}, which is the
 * class to read first, writes its node's entries again whenever they are missing.
 */
@NullMarked
package io.sluice.coordinator;

import org.jspecify.annotations.NullMarked;
