package io.sluice.control;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import java.util.Map;
import java.util.function.Supplier;

/** What the rest of a node has to do with its membership. No call may block. */
public interface Host {
    /** For a node that has no bucket. */
    Host NONE = new Host() {};

    /** A probe has come. It confirms the last if a controller in office has had the answer to that one. See also {@link Probe}. */
    default void onProbe(boolean confirmsLast, boolean unrivalled, boolean holdsRoll) {}

    /** It may have been counted as absent, however briefly, so a change of the catalog may have passed it by. */
    default void onCountedOut() {}

    /** See {@link Probe#displaced}. It comes before the layout that has this process. */
    default void onDisplacedAnother() {}

    /** The epoch of the controller that has dropped this node, as far as the bucket shows, or 0. */
    default long droppedInEpoch() {
        return 0;
    }

    /** See {@link Report#overruled}. */
    default boolean isOverruled() {
        return false;
    }

    /** See {@link Report#superseded}. */
    default boolean isSuperseded() {
        return false;
    }

    /** Of this node's controller, which has that epoch. See {@link Probe#holdsRoll}. */
    default boolean holdsRoll(long epoch) {
        return true;
    }

    /** False while a node that this one's controller does not know of may take itself for a member. */
    default boolean knowsEveryMember() {
        return true;
    }

    /** Whether the bucket has passed to a cluster that knows none of the runs of processes which this node's controller hears. */
    default boolean isOutsider(Supplier<Map<String, Long>> heard) {
        return false;
    }

    /** Whether another controller is at work, out of reach of this node's, which has that epoch and hears those runs of processes. */
    default boolean knowsOfIncumbent(long epoch, Supplier<Map<String, Long>> heard) {
        return false;
    }

    /** Whether this node, which is elected and has never heard of a controller, may become one. It is asked until it agrees. */
    default boolean mayFound(Map<String, Registration> registered) {
        return true;
    }

    /** The layout that a controller begins with if no node has one. It is asked after {@link #mayFound} has agreed. */
    default Layout foundation() {
        return Layout.NONE;
    }

    /**
     * The addresses, by name, of nodes that may have the cluster's layout though the coordinator does not list them. It is asked
     * after {@link #mayFound} has agreed.
     */
    default Map<String, String> survivors() {
        return Map.of();
    }

    /** Whether the orders in that layout of this node's controller would outlast a restart of the whole cluster. */
    default boolean hasStored(Stamp layout) {
        return true;
    }

    /** This process can never be a member, and should end. */
    default void onExpelled(String reason) {}
}
