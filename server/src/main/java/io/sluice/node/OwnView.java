package io.sluice.node;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import java.util.function.Consumer;

/** The layout together with this node's {@link Standing} in it, for replication. */
record OwnView(ClusterView cluster, Standing standing, EarlierRuns predecessors) implements ClusterView {
    @Override
    public String localNode() {
        return cluster.localNode();
    }

    @Override
    public Layout layout() {
        return cluster.layout();
    }

    @Override
    public void onChange(Consumer<Layout> listener) {
        cluster.onChange(listener);
    }

    @Override
    public boolean isUnled() {
        return standing.state() == Standing.State.UNLED;
    }

    @Override
    public boolean mayHaveTwin() {
        return predecessors.mayServe() || !standing.holdsItsName();
    }
}
