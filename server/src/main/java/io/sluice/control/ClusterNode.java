package io.sluice.control;

import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.Registration;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's part in the cluster: an {@link Agent} that obeys the controller, and the {@link Office} that may make it one. */
public final class ClusterNode implements ClusterView, AutoCloseable {
    private final Registration self;
    private final String name;
    private final Transport transport;
    private final Agent agent;
    private final Office office;
    private final ClusterAdmin admin;

    /**
     * @param incarnation positive, under 2^62 and different for each run of the process
     * @param status called a few times a second, on the thread that also runs the layout's listeners
     * @param onShare told, on that thread, how many store requests a second this node may use
     */
    public ClusterNode(
            ClusterSettings settings,
            long incarnation,
            Transport transport,
            AddressBook addresses,
            CatalogService catalog,
            Supplier<NodeStatus> status,
            DoubleConsumer onShare) {
        var self = new Registration(
                settings.name(), settings.zone(), settings.httpUrl(), settings.transportAddress(), incarnation);
        this.self = self;
        this.name = settings.name();
        this.transport = transport;
        this.agent = new Agent(self, transport, addresses, status, onShare);
        this.office = new Office(settings, self, transport, addresses, catalog, agent);
        this.admin = new AdminClient(transport, agent::layoutAsHeard, name);
    }

    /**
     * Joins the cluster. If the coordinator is down, this returns after a few seconds and the node keeps trying.
     *
     * @throws IllegalStateException if a live node has this one's name
     */
    public void start() {
        start(Host.NONE);
    }

    /** As {@link #start()}. */
    public void start(Host host) {
        agent.serve(host);
        agent.start();
        AdminClient.serve(transport, agent, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), office::order);
        office.start();
    }

    /** Gets this node's status to the controller now. It is cheap, and any thread may call it. */
    public void statusChanged() {
        agent.nudgeController();
    }

    /**
     * Completes once this node's primaries are active elsewhere and no search is sent here. It does not wait if nobody can take
     * them, waits three seconds for a missing controller, and never waits over a minute. Its replicas stay assigned to it.
     */
    public CompletableFuture<Void> leave() {
        return agent.leave();
    }

    public Registration self() {
        return self;
    }

    /** Null unless this node is the controller, and has the backing of the coordinator or of most nodes. */
    public @Nullable Attendance attendance() {
        return office.attendance();
    }

    public boolean isController() {
        return office.isHeld();
    }

    /** Whether it has been elected, and is still finding out where things stand. */
    public boolean isCampaigning() {
        return office.isCampaigning();
    }

    public ClusterAdmin admin() {
        return admin;
    }

    @Override
    public String localNode() {
        return name;
    }

    @Override
    public Layout layout() {
        return agent.layout();
    }

    @Override
    public void onChange(Consumer<Layout> listener) {
        agent.onChange(listener);
    }

    @Override
    public void close() {
        office.close();
        agent.close();
    }
}
