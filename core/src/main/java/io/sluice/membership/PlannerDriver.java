package io.sluice.membership;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.LayoutHistory;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.Registration;
import io.sluice.cluster.StoredOrders;
import io.sluice.cluster.plan.Planner;
import io.sluice.error.SluiceException;
import io.sluice.format.Roll;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A controller's {@link Planner}: finds the layout to continue from, tells it what happens and sends out what it decides. A plan for
 * thousands of shards can take a cold process seconds, which the nodes would take for the controller's death. So a worker makes those.
 */
final class PlannerDriver {
    /** How long a new controller waits for nodes that may have a newer layout: until each has had a second probe. */
    private static final long GATHER_MILLIS = MembershipTimes.LONGEST_PROBE_GAP + MembershipTimes.PROBE_EVERY;

    private static final long CATALOG_RETRY_MILLIS = 1_000;

    private final MemberContext node;
    private final Poller poller;
    private final RollUpdater roll;
    private final Planner planner;
    private final LayoutHistory history = new LayoutHistory();

    /** The processes that the planner takes to be alive. */
    private final Map<String, Long> present = new HashMap<>();

    private final List<String> goneWhilePlanning = new ArrayList<>();

    private Layout layout;
    private CompletableFuture<Boolean> planned = CompletableFuture.completedFuture(true);
    private int shardCount;
    private long fedVersion = -1;
    private long feedsAt;

    private PlannerDriver(MemberContext node, Candidacy.Victory victory, RollUpdater roll, Layout inherited) {
        this.node = node;
        this.poller = victory.poller();
        this.roll = roll;
        MemberSettings settings = node.settings();
        Layout previous = StoredOrders.applyTo(inherited, victory.roll().orders());
        this.planner = new Planner(
                node.name(),
                victory.roll().epoch(),
                previous,
                settings.storeRps(),
                settings.replaceAfter(),
                poller.now());
        this.layout = planner.layout();
        this.shardCount = node.memberHost().shards().size();
        Map<String, Roll.Entry> before =
                victory.before().processes().stream().collect(Collectors.toMap(Roll.Entry::name, entry -> entry));
        for (Layout.Member member : previous.nodes().values()) {
            Roll.Entry then = before.get(member.name());
            Roll.Entry now = roll.entries.get(member.name());
            boolean stays = then != null && now != null && now.alive() && now.incarnation() == then.incarnation();
            if (!stays) planner.onGone(member.name(), poller.now());
        }
    }

    /**
     * Any node's layout will do, since the orders are in the roll. The newest only saves moves. An older catalog than the last
     * controller's would drop the shards of a new index, so that is read afresh. Null if the term ends first.
     */
    static @Nullable PlannerDriver begin(
            MemberContext node, Candidacy.Victory victory, RollUpdater roll, Layout own, BooleanSupplier inOffice) {
        Fibers fibers = node.fibers();
        long epoch = victory.roll().epoch();
        Collection<PeerContact> contacts = victory.poller().contacts();
        CompletableFuture<?> catalog = node.memberHost().refreshCatalog();
        long gatheredAt = node.now() + GATHER_MILLIS;
        Predicate<PeerContact> awaited = contact -> contact.answering
                ? contact.obeying(epoch) == null
                : !contact.tried && victory.poller().now() - contact.sentAt < MembershipTimes.PROBE_EVERY;
        do {
            fibers.sleep(MembershipTimes.TICK / 10);
        } while (node.now() < gatheredAt && contacts.stream().anyMatch(awaited));
        Layout inherited = newest(node, contacts, own);
        while (inOffice.getAsBoolean()) {
            if (!fibers.waitFor(catalog, CATALOG_RETRY_MILLIS)) continue;
            if (!catalog.isCompletedExceptionally()) return new PlannerDriver(node, victory, roll, inherited);
            fibers.sleep(CATALOG_RETRY_MILLIS);
            catalog = node.memberHost().refreshCatalog();
        }
        return null;
    }

    private static Layout newest(MemberContext node, Collection<PeerContact> contacts, Layout own) {
        while (true) {
            PeerContact best = null;
            LayoutVersion newest = LayoutVersion.of(own);
            for (PeerContact contact : contacts) {
                if (!contact.answering
                        || contact.response == null
                        || !contact.response.layout().isAfter(newest)) continue;
                best = contact;
                newest = contact.response.layout();
            }
            if (best == null) return own;
            try {
                return LayoutDelta.fromBytes(node.fibers()
                                .await(node.call(best.name, MemberContext.FETCH_LAYOUT, MemberContext.EMPTY)))
                        .applyTo(own);
            } catch (SluiceException _) {
                node.fibers().sleep(MembershipTimes.TICK);
            }
        }
    }

    /** Waits for a plan that is being made. It is the caller's until that next waits. */
    Planner awaitPlanner() {
        while (isPlanning()) node.fibers().waitFor(planned, Fibers.FOREVER);
        return planner;
    }

    /** Whether {@link #publish} waits for a worker. */
    boolean plansOnWorker() {
        return Passes.USUAL.areMany(shardCount);
    }

    /** Meanwhile it can neither be fed nor publish. */
    boolean isPlanning() {
        return !planned.isDone();
    }

    Layout layout() {
        return layout;
    }

    /** Zero leaves the node's share as it is. */
    double requestShare(String name) {
        return isPlanning() ? 0 : planner.requestShare(name, poller.now());
    }

    LayoutHistory history() {
        return history;
    }

    /** For a process that the stored roll has. Returns whether it has joined or returned. */
    boolean feed(HeartbeatResponse response) {
        Registration process = response.process();
        long now = poller.now();
        boolean arrived = present.put(process.name(), process.incarnation()) == null;
        if (arrived && !response.leaving()) planner.onAlive(process, now);
        if (response.leaving()) planner.onLeaving(process.name());
        planner.onStatus(process.name(), response.status(), now);
        planner.onComplaints(process.name(), response.unreachable());
        return arrived;
    }

    void onGone(String name) {
        present.remove(name);
        if (isPlanning()) goneWhilePlanning.add(name);
        else planner.onGone(name, poller.now());
    }

    /** {@code onGivenUp} is told of each node that leaves the layout, before any probe carries that. */
    void publish(Consumer<String> onGivenUp) {
        boolean onWorker = plansOnWorker();
        if (node.memberHost().catalogVersion() != fedVersion && node.now() >= feedsAt) {
            feedsAt = node.now() + Passes.USUAL.urgentGapMillis(shardCount);
            fedVersion = node.memberHost().catalogVersion();
            Map<ShardId, Integer> shards = node.memberHost().shards();
            shardCount = shards.size();
            planner.onCatalog(shards);
            planner.onLenders(node.memberHost().lenders());
        }
        Layout before = layout;
        LayoutDelta delta = onWorker ? planOnWorker() : planner.plan(poller.now());
        layout = planner.layout();
        if (delta != null) roll.setOrders(StoredOrders.of(layout));
        if (roll.hasStoredOrders()) planner.onOrdersStored();
        if (delta == null) return;
        history.add(delta, layout);
        delta.nodes().forEach((name, change) -> {
            if (change.isEmpty()) onGivenUp.accept(name);
        });
        // The rest get it with their next probe.
        delta.concerns(before)
                .distinct()
                .map(poller::contact)
                .filter(contact -> contact != null && contact.answering)
                .forEach(poller::probeNow);
        poller.probeAFew();
    }

    private @Nullable LayoutDelta planOnWorker() {
        long now = poller.now();
        planned = new CompletableFuture<>();
        try {
            return node.fibers()
                    .call(() -> Optional.ofNullable(planner.plan(now)))
                    .orElse(null);
        } finally {
            planned.complete(true);
            goneWhilePlanning.forEach(name -> planner.onGone(name, poller.now()));
            goneWhilePlanning.clear();
        }
    }
}
