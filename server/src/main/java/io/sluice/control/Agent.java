package io.sluice.control;

import io.sluice.binary.Encoder;
import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.StatusDelta;
import io.sluice.transport.AddressBook;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The side of every node that obeys the controller: it takes layouts and gives reports, on a thread of its own. */
final class Agent implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
    private static final Duration NUDGE_TIMEOUT = Duration.ofSeconds(1);
    private static final long TICK_MILLIS = FailureTimers.STANDARD.tick();
    private static final long CONTROLLER_WAIT_MILLIS = FailureTimers.STANDARD.silence();
    /** For the other nodes to learn that this one has left, and for the searches that they have sent to finish. */
    private static final long FAREWELL_MILLIS = 300;

    private static final long MAX_LEAVE_SECONDS = 60;

    private final Registration self;
    private final Transport transport;
    private final AddressBook addresses;
    private final Supplier<NodeStatus> status;
    private final DoubleConsumer onShare;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cluster-agent").daemon().factory());
    private final List<Consumer<Layout>> listeners = new CopyOnWriteArrayList<>();
    private final AtomicBoolean nudged = new AtomicBoolean();
    private final AtomicBoolean leaving = new AtomicBoolean();
    private final CompletableFuture<Void> left = new CompletableFuture<>();

    private volatile Layout layout = Layout.NONE;
    private volatile long highestEpoch;
    private volatile long probedAtNanos = System.nanoTime();
    private volatile long ledAtNanos = System.nanoTime();
    private volatile long storeFailingMillis;
    private volatile Host host = Host.NONE;

    // Only the thread uses these.
    private @Nullable Report lastReport;
    private String epochOwner = "";

    Agent(
            Registration self,
            Transport transport,
            AddressBook addresses,
            Supplier<NodeStatus> status,
            DoubleConsumer onShare) {
        this.self = self;
        this.transport = transport;
        this.addresses = addresses;
        this.status = status;
        this.onShare = onShare;
    }

    void serve(Host node) {
        host = node;
    }

    Host host() {
        return host;
    }

    /** The layout, which names no controller once none has been at work here for as long as an election takes. */
    Layout layoutAsHeard() {
        Layout last = layout;
        boolean led = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ledAtNanos) < FailureTimers.STANDARD.dropped();
        return led
                ? last
                : new Layout(last.epoch(), last.version(), "", last.nodes(), last.shards(), last.lastOrders());
    }

    /** As in its last report. */
    long storeFailingMillis() {
        return storeFailingMillis;
    }

    void start() {
        transport.register(Actions.PROBE, (from, probe) -> answer(() -> report(from, Probe.fromBytes(probe))));
        transport.register(
                Actions.FETCH_LAYOUT,
                (_, _) -> answer(() -> LayoutDelta.whole(layout).toBytes()));
        transport.register(
                Actions.FETCH_STATUS,
                (_, _) -> answer(() -> {
                    Encoder out = new Encoder();
                    StatusDelta.write(StatusDelta.NOTHING, status.get(), out);
                    return out.toBytes();
                }));
    }

    Registration self() {
        return self;
    }

    String name() {
        return self.name();
    }

    Layout layout() {
        return layout;
    }

    /** See {@link Report#highestEpoch}. */
    long highestEpoch() {
        return highestEpoch;
    }

    void onChange(Consumer<Layout> listener) {
        listeners.add(listener);
    }

    /** One nudge covers every change until the next report. If it is lost, a probe is due soon anyway. */
    void nudgeController() {
        if (!nudged.getAndSet(true)) transport.call(layout.controller(), Actions.NUDGE, Actions.EMPTY, NUDGE_TIMEOUT);
    }

    long unprobedMillis() {
        long probedAt = probedAtNanos;
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - probedAt);
    }

    boolean isLeaving() {
        return leaving.get();
    }

    CompletableFuture<Void> leave() {
        if (!leaving.getAndSet(true)) {
            nudgeController();
            left.completeOnTimeout(null, MAX_LEAVE_SECONDS, TimeUnit.SECONDS);
            thread.execute(this::awaitRelease);
        }
        return left;
    }

    @Override
    public void close() {
        thread.shutdownNow();
        left.complete(null);
    }

    private CompletableFuture<byte[]> answer(Supplier<byte[]> work) {
        if (thread.isShutdown()) throw new UnreachableException("node [" + self.name() + "] is stopping", false);
        return CompletableFuture.supplyAsync(work, thread);
    }

    private byte[] report(String from, Probe probe) {
        probedAtNanos = System.nanoTime();
        if (probe.requestShare() > 0) onShare.accept(probe.requestShare());
        noteEpoch(from, probe.epoch());
        if (probe.displaced()) host.onDisplacedAnother();
        accept(probe.deltas());
        nudged.set(false);
        Report base = lastReport != null && lastReport.number() == probe.knownReport() ? lastReport : null;
        boolean led = probe.inOffice() && probe.epoch() >= layout.epoch();
        if (led) ledAtNanos = probedAtNanos;
        host.onProbe(led && base != null, probe.unrivalled(), probe.holdsRoll());
        long number = lastReport == null ? self.incarnation() : lastReport.number() + 1;
        lastReport = new Report(
                number,
                self,
                Stamp.of(layout),
                host.isOverruled(),
                host.isSuperseded(),
                highestEpoch,
                leaving.get(),
                addresses.unreachable(),
                StatusDelta.forController(status.get()));
        storeFailingMillis = lastReport.status().storeFailingMillis();
        return lastReport.toBytes(base);
    }

    /** Two candidates with one epoch could not outrank each other. So it is used up, and the elected one picks again. */
    private void noteEpoch(String from, long epoch) {
        if (epoch < highestEpoch || (epoch == highestEpoch && from.equals(epochOwner))) return;
        highestEpoch = epoch == highestEpoch ? epoch + 1 : epoch;
        epochOwner = from;
    }

    private void accept(List<byte[]> deltas) {
        Layout next = layout;
        for (byte[] encoded : deltas) {
            LayoutDelta delta = LayoutDelta.fromBytes(encoded);
            next = delta.applyTo(next);
            if (!Stamp.of(next).equals(delta.to())) continue;
            // A whole layout does not say what came before it.
            if (delta.from().equals(Stamp.NONE) || !next.isAlive(self.name())) host.onCountedOut();
            delta.nodes()
                    .forEach((name, change) ->
                            change.ifPresent(member -> addresses.put(name, member.transportAddress())));
        }
        if (!Stamp.of(next).isAfter(Stamp.of(layout))) return;
        if (next.epoch() != layout.epoch())
            LOG.info("the controller is [{}], in epoch {}", next.controller(), next.epoch());
        layout = next;
        for (Consumer<Layout> listener : listeners) {
            try {
                listener.accept(next);
            } catch (RuntimeException e) {
                LOG.error("a listener failed on a new layout", e);
            }
        }
    }

    private void awaitRelease() {
        Layout.Member member = layout.nodes().get(self.name());
        if (member == null || !member.alive()) {
            left.completeOnTimeout(null, FAREWELL_MILLIS, TimeUnit.MILLISECONDS);
        } else if (unprobedMillis() > CONTROLLER_WAIT_MILLIS) {
            LOG.warn("no controller answers, so this node stops without handing over");
            left.complete(null);
        } else {
            thread.schedule(this::awaitRelease, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
