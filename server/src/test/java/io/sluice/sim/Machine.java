package io.sluice.sim;

import io.sluice.cluster.FakeView;
import io.sluice.cluster.NodeStatus;
import java.util.List;

/** What the simulated controller and the faults need of a node. Each method is about its latest process. */
interface Machine {
    String name();

    SimFibers fibers();

    FakeView view();

    List<NodeStatus.PrimaryStatus> primaries();

    SimStore.Faults storeFaults();

    /** Starts a new process, if the last one is dead. */
    void restart();
}
