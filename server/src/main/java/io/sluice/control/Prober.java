package io.sluice.control;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.LayoutHistory;
import io.sluice.cluster.Stamp;
import io.sluice.error.Failures;
import io.sluice.transport.AddressBook;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controller's conversation with the nodes: one probe at a time to each, a few times a second. A change makes extra probes
 * only for the nodes that must act on it and a few more. It reaches the others with their next probe.
 */
final class Prober {
    private static final long PROBE_EVERY_MILLIS = FailureTimers.STANDARD.probeEvery();
    private static final long LONGEST_GAP_MILLIS = FailureTimers.STANDARD.longestProbeGap();
    private static final long GAP_MILLIS_PER_NODE = 2;
    /** So many nodes can be probed at no real cost, which covers all of a small cluster. */
    private static final int A_FEW = 16;

    /** A first probe needs a handshake. Starting hundreds at once would get no answer from any for seconds. */
    private static final int GREETINGS_AT_ONCE = 32;

    private static final Duration TIMEOUT = Duration.ofMillis(FailureTimers.STANDARD.silence());

    interface Listener {
        void onReport(Report report, @Nullable Report previous);

        void onRefusal();

        long epoch();

        /** See {@link Probe#inOffice}. */
        boolean isInOffice();

        /** See {@link Probe#unrivalled}. */
        boolean isUnrivalled();

        /** See {@link Probe#holdsRoll}. */
        boolean holdsRoll();

        /** See {@link Probe#requestShare}. */
        double requestShare(String node);
    }

    private static final class Peer {
        final String name;
        String address;

        @Nullable
        Report report;

        boolean inFlight;
        boolean wanted;
        boolean tried;
        boolean answering;
        /** Until it has been told. See {@link Probe#displaced}. */
        boolean displaced;

        long sentAtMillis = Long.MIN_VALUE / 2;

        Peer(String name, String address) {
            this.name = name;
            this.address = address;
        }
    }

    final FailureDetector detector = new FailureDetector();

    /** Not in the order of names, which tends to be that of zones: those that are taken first should not all be down. */
    private final Map<String, Peer> peers = new HashMap<>();

    private final LayoutHistory history = new LayoutHistory();
    private final Transport transport;
    private final AddressBook addresses;
    private final ControllerClock clock;
    private final Executor thread;
    private final Listener listener;

    Prober(Transport transport, AddressBook addresses, ControllerClock clock, Executor thread, Listener listener) {
        this.transport = transport;
        this.addresses = addresses;
        this.clock = clock;
        this.thread = thread;
        this.listener = listener;
    }

    /** The time between probes of a node that holds no primary and has the newest layout. */
    static long quietGapMillis(int nodes) {
        return Math.clamp(nodes * GAP_MILLIS_PER_NODE, PROBE_EVERY_MILLIS, LONGEST_GAP_MILLIS);
    }

    void add(String node, String address, boolean alive) {
        peers.computeIfAbsent(node, _ -> new Peer(node, address)).address = address;
        detector.watch(node, alive, clock.nowMillis());
    }

    /** One that is out of reach would count against the controller's majority, so it is added only if it answers. */
    void addIfItAnswers(String node, String address) {
        if (knows(node)) return;
        addresses.put(node, address);
        transport
                .call(node, Actions.FETCH_STATUS, Actions.EMPTY, TIMEOUT)
                .thenRunAsync(
                        () -> {
                            if (!knows(node)) add(node, address, true);
                        },
                        thread);
    }

    void noteDisplacement(String node) {
        Peer peer = peers.get(node);
        if (peer != null) peer.displaced = true;
    }

    boolean knows(String node) {
        return peers.containsKey(node);
    }

    void retain(Predicate<String> keep) {
        for (String node : peers.keySet().stream().filter(keep.negate()).toList()) {
            peers.remove(node);
            detector.forget(node);
        }
    }

    @Nullable
    Report lastReport(String node) {
        Peer peer = peers.get(node);
        return peer == null ? null : peer.report;
    }

    boolean hasTriedAll() {
        return peers.values().stream().allMatch(peer -> peer.tried);
    }

    /** The last report of each node that answered its last probe. */
    List<Report> reports() {
        return peers.values().stream()
                .filter(peer -> peer.answering)
                .flatMap(peer -> Stream.ofNullable(peer.report))
                .toList();
    }

    void publish(LayoutDelta delta, Layout before, Layout result) {
        history.add(delta, result);
        Stream<Peer> concerned = delta.concerns(before).map(peers::get).filter(peer -> peer != null && peer.answering);
        Stream.concat(concerned, aFew()).distinct().forEach(this::probeNow);
    }

    void probeNow(String node) {
        Peer peer = peers.get(node);
        if (peer != null) probeNow(peer);
    }

    /** Those that do not answer have a probe under way, or are soon due for one. */
    void probeAllNow() {
        peers.values().stream().filter(peer -> peer.answering).forEach(this::probeNow);
    }

    void probeThoseDue() {
        long now = clock.nowMillis();
        long greetings = peers.values().stream()
                .filter(peer -> !peer.tried && now - peer.sentAtMillis < PROBE_EVERY_MILLIS)
                .count();
        for (Peer peer : peers.values()) {
            if (peer.inFlight || now - peer.sentAtMillis < gapMillis(peer)) continue;
            if (peer.tried || greetings++ < GREETINGS_AT_ONCE) probeNow(peer);
        }
    }

    private long gapMillis(Peer peer) {
        Report last = peer.report;
        boolean quiet = last != null
                && peer.answering
                && last.status().primaries().isEmpty()
                && !history.isAheadOf(last.layout());
        return quiet ? quietGapMillis(peers.size()) : PROBE_EVERY_MILLIS;
    }

    private Stream<Peer> aFew() {
        return peers.values().stream().filter(peer -> peer.answering).limit(A_FEW);
    }

    private void probeNow(Peer peer) {
        peer.wanted = peer.inFlight;
        if (peer.inFlight) return;
        peer.inFlight = true;
        peer.sentAtMillis = clock.nowMillis();
        Report known = peer.report;
        // A node that has been away first reports, so that the first layout it sees already has it back.
        List<byte[]> deltas = known != null && peer.answering ? history.since(known.layout()) : List.of();
        boolean displaced = peer.displaced;
        addresses.put(peer.name, peer.address);
        transport
                .call(
                        peer.name,
                        Actions.PROBE,
                        new Probe(
                                        listener.epoch(),
                                        listener.isInOffice(),
                                        listener.isUnrivalled(),
                                        listener.holdsRoll(),
                                        displaced,
                                        known == null ? 0 : known.number(),
                                        listener.requestShare(peer.name),
                                        deltas)
                                .toBytes(),
                        TIMEOUT)
                .thenApply(reply -> Report.fromBytes(reply, known))
                .whenCompleteAsync((report, failure) -> onOutcome(peer, displaced, report, failure), thread);
    }

    private void onOutcome(Peer peer, boolean toldOfDisplacement, Report report, @Nullable Throwable failure) {
        if (!peer.equals(peers.get(peer.name))) return;
        boolean wasAnswering = peer.answering;
        peer.tried = true;
        peer.answering = failure == null;
        if (failure == null) {
            Report previous = peer.report;
            peer.report = report;
            if (toldOfDisplacement) peer.displaced = false;
            if (previous != null && !previous.registration().equals(report.registration())) peer.displaced = true;
            detector.onAnswer(peer.name, peer.sentAtMillis, clock.nowMillis());
            listener.onReport(report, previous);
            boolean newcomer = !wasAnswering || report.layout().equals(Stamp.NONE);
            peer.wanted |= newcomer && history.isAheadOf(report.layout());
        } else if (Failures.unwrap(failure) instanceof UnreachableException unreachable && !unreachable.timedOut()) {
            if (detector.onRefusal(peer.name, clock.nowMillis())) {
                peer.wanted = true;
                aFew().forEach(this::probeNow);
            }
            listener.onRefusal();
        } else {
            detector.onTimeout(peer.name, peer.sentAtMillis);
        }
        peer.inFlight = false;
        if (peer.wanted) probeNow(peer);
    }
}
