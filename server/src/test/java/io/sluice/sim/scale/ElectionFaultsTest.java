package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Keys;
import io.sluice.format.Roll;
import io.sluice.membership.OperatorOrder;
import io.sluice.sim.SimStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults of every kind under {@link MembershipPromises}, and then calm. {@code -Dsim.count} runs more seeds. */
final class ElectionFaultsTest {
    private static final int FAULTS = 25;
    private static final String EPOCH_AT_REST = "the epoch of a cluster at rest";

    private ElectedCluster cluster;
    private RandomGenerator random;
    private MembershipPromises promises;

    /** What the last order for the first node asked, if that was acknowledged. */
    private @Nullable Boolean drained;

    /** Whether that node has been out of the cluster since the order was given. It may be back before the answer comes. */
    private boolean dropped;

    private int orders;
    private Runnable afterEachFault = () -> {};

    static IntStream seeds() {
        int first = Integer.getInteger("sim.first", 0);
        // Those two have found bugs.
        return IntStream.concat(
                        IntStream.range(first, first + Integer.getInteger("sim.count", 6)), IntStream.of(456, 588))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPromiseBreaksAndTheClusterComesToRest(int seed) {
        cluster = new ElectedCluster(new Shape(2 + seed % 6, 2, 10, 3_000, 10), seed);
        random = cluster.world.random();
        cluster.replaceAfter = Duration.ofSeconds(seed % 4 == 0 ? 2 : 20);
        promises = new MembershipPromises(cluster);
        cluster.startAll();
        cluster.sellers.setWriting(true);
        for (int fault = 0; fault < FAULTS; fault++) {
            inflict();
            afterEachFault.run();
            for (long end = cluster.world.now() + random.nextLong(8_000); cluster.world.now() < end; ) {
                if (cluster.nodes().isEmpty()) cluster.startAll();
                promises.changeCatalogThrough(anyNode());
                if (random.nextInt(4) == 0) order();
                cluster.world.runFor(random.nextLong(1_000));
            }
        }
        calmDown();

        long epoch = cluster.roll().epoch();
        int acknowledged = promises.acknowledgedChanges;
        promises.changeCatalogThrough(anyNode());
        cluster.world.runFor(20_000);
        assertThat(promises.acknowledgedChanges).isGreaterThan(acknowledged);
        assertThat(cluster.roll().epoch()).as(EPOCH_AT_REST).isEqualTo(epoch);
        assertThat(cluster.allAreVouchedFor()).isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPromiseBreaksWhenNodesRestartWhileTwoKeysFail(int seed) {
        afterEachFault = this::restartWhileTwoKeysFail;
        noPromiseBreaksAndTheClusterComesToRest(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPromiseBreaksBehindFirewallsThatLetOnlyAnswersThrough(int seed) {
        afterEachFault = this::barCalls;
        noPromiseBreaksAndTheClusterComesToRest(seed);
    }

    /** An expected failure. Here the others are drained, so that the primaries have to come back to it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatLostTheStoreDuringATakeoverGetsItsPrimariesBackAMinuteLater(int seed) {
        cluster = new ElectedCluster(new Shape(4, 2, 10, 3_000, 10), seed);
        promises = new MembershipPromises(cluster);
        cluster.kill(cluster.settled().writer());
        cluster.await("a takeover is ordered", 10_000, () -> cluster.writer() != null);
        ElectedNode passedOver = cluster.writer();
        passedOver.sized.storeFaults.cutOffUntil = cluster.world.now() + 6_000;
        cluster.world.runFor(20_000);
        assertThat(cluster.takesWrites(cluster.nodes(), List.of(passedOver))).isTrue();

        for (ElectedNode node : cluster.nodes()) {
            var _ = node.member.order(new OperatorOrder.Drain(node.name(), !node.equals(passedOver)), () -> true);
        }
        assertThat(cluster.await("it has its primaries back", 60_000, () -> passedOver.equals(cluster.writer())))
                .as("an expected failure. If it is fixed, require a few seconds and take it off the known issues")
                .isGreaterThan(35_000);
        cluster.world.runFor(20_000);
        long epoch = cluster.roll().epoch();
        cluster.world.runFor(180_000);
        assertThat(cluster.roll().epoch()).as(EPOCH_AT_REST).isEqualTo(epoch);
    }

    private void calmDown() {
        cluster.heal();
        cluster.wires.delay = _ -> 0;
        cluster.wires.losesCall = (_, _) -> false;
        cluster.site.cap().set(3_000);
        for (ElectedNode node : cluster.nodes()) {
            node.sized.storeFaults.rate = 0;
            node.sized.storeFaults.refused = _ -> false;
            node.sized.storeFaults.unwritable = _ -> false;
        }
        cluster.world.runFor(45_000);
        for (String name : names()) {
            if (cluster.nodes().stream().noneMatch(node -> node.name().equals(name))) cluster.start(name, name);
        }
        cluster.await("all are vouched for", 30_000, cluster::allAreVouchedFor);
        assertThat(cluster.nodes()).extracting(ElectedNode::name).containsExactlyInAnyOrderElementsOf(names());
        cluster.await("every shard takes writes", 90_000, () -> cluster.takesWrites(cluster.nodes(), List.of()));
        cluster.world.runFor(20_000);
    }

    private List<String> names() {
        return IntStream.range(0, cluster.site.shape().nodes())
                .mapToObj(ElectedCluster::name)
                .toList();
    }

    /** Each is given only once the last one's client has left. A drain lapses when its node is dropped. */
    private void order() {
        int number = ++orders;
        boolean draining = random.nextBoolean();
        String subject = ElectedCluster.name(0);
        drained = null;
        dropped = false;
        var _ = anyNode()
                .member
                .order(new OperatorOrder.Drain(subject, draining), () -> orders == number)
                .thenRun(() -> {
                    if (orders == number) drained = draining;
                });
        if (number > 1) return;
        cluster.world.every(100, () -> {
            dropped |= !cluster.layout().nodes().containsKey(subject);
            Roll roll = cluster.roll();
            if (roll == null || drained == null) return;
            Roll.Entry entry = roll.entry(subject);
            boolean stands =
                    roll.orders().nodes().stream().anyMatch(node -> node.name().equals(subject) && node.draining());
            if (dropped || entry == null || !entry.alive()) drained = drained ? null : drained;
            else assertThat(stands).as("the last acknowledged order").isEqualTo(drained);
        });
    }

    private ElectedNode anyNode() {
        List<ElectedNode> nodes = cluster.nodes();
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** Some nodes are spared, and can take the office. */
    private void restartWhileTwoKeysFail() {
        if (!cluster.nodes().isEmpty() && random.nextBoolean()) {
            ElectedNode stopped = anyNode();
            cluster.kill(stopped);
            cluster.start(stopped.name(), stopped.address());
        }
        String sound = Keys.ROLL.get(random.nextInt(Keys.ROLL.size()));
        int kind = random.nextInt(3);
        for (ElectedNode node : cluster.nodes()) {
            boolean struck = random.nextInt(4) > 0;
            Predicate<String> failing = key -> struck && Keys.ROLL.contains(key) && !key.equals(sound);
            node.sized.storeFaults.refused = failing.and(_ -> kind == 1);
            node.sized.storeFaults.unwritable = failing.and(_ -> kind == 2);
        }
    }

    /** The calls from one node, or to it, or a third of all, or none. */
    private void barCalls() {
        String barred = names().get(random.nextInt(names().size()));
        int salt = random.nextInt();
        cluster.wires.losesCall = switch (random.nextInt(5)) {
            case 0 -> (from, _) -> from.equals(barred);
            case 1 -> (_, to) -> to.equals(barred);
            case 2 -> (from, to) -> new SplittableRandom(Objects.hash(from, to, salt)).nextInt(3) == 0;
            case 3 -> (_, _) -> false;
            default -> cluster.wires.losesCall;
        };
    }

    private void inflict() {
        if (cluster.nodes().isEmpty()) cluster.startAll();
        ElectedNode node = cluster.nodes().stream()
                .filter(it -> it.member.isController() && random.nextBoolean())
                .findFirst()
                .orElseGet(this::anyNode);
        SimStore.Faults faults = node.sized.storeFaults;
        long millis = random.nextLong(20_000);
        long until = cluster.world.now() + millis;
        Wires.Fault cut = random.nextInt(4) == 0 ? Wires.Fault.REFUSED : Wires.Fault.SILENT;
        switch (random.nextInt(17)) {
            case 0 -> cluster.kill(node);
            case 1 -> cluster.cutPower(node);
            case 2, 3 -> cluster.startAll();
            case 4 -> node.sized.fibers.pause(millis, random.nextBoolean());
            case 5 ->
                cluster.isolate(
                        cluster.nodes().stream()
                                .filter(_ -> random.nextBoolean())
                                .toList(),
                        cut);
            case 6 -> {
                // The worst for its successor: it keeps some nodes, and cannot learn that it has one.
                List<ElectedNode> side = cluster.nodes().stream()
                        .filter(it -> it.equals(node) || random.nextBoolean())
                        .toList();
                cluster.isolate(side, cut);
                side.forEach(it -> it.sized.storeFaults.cutOffUntil = until);
            }
            case 7 -> {
                int salt = random.nextInt();
                cluster.wires.faults = (from, to) ->
                        new SplittableRandom(Objects.hash(from, to, salt)).nextInt(3) == 0 ? cut : Wires.Fault.NONE;
            }
            case 8 -> cluster.heal();
            case 9 -> cluster.nodes().forEach(it -> it.sized.storeFaults.cutOffUntil = until);
            case 10 -> cluster.nodes().forEach(it -> it.sized.storeFaults.rate = random.nextBoolean() ? 0.05 : 0);
            case 11 -> faults.unwritable = key -> cluster.world.now() < until && Keys.ROLL.contains(key);
            case 12 -> {
                String key = Keys.ROLL.get(random.nextInt(Keys.ROLL.size()));
                cluster.nodes().forEach(it -> it.sized.storeFaults.refused = key::equals);
            }
            case 13 -> {
                String address = node.name() + "-elsewhere";
                if (cluster.node(address) == null) cluster.start(node.name(), address);
                if (random.nextBoolean()) cluster.isolate(List.of(node), cut);
            }
            case 14 ->
                cluster.wires.delay =
                        _ -> cluster.world.now() < until && random.nextInt(10) == 0 ? random.nextLong(10_000) : 0;
            case 15 ->
                cluster.site
                        .cap()
                        .set(
                                random.nextBoolean()
                                        ? 3_000
                                        : 3.0 * cluster.site.shape().nodes());
            default -> faults.slowUntil = until;
        }
    }
}
