package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.access.ApiKey;
import io.sluice.access.Keyring;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.catalog.TrustedKeyring;
import io.sluice.format.Keys;
import io.sluice.runtime.SafetyTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No node lets a key in once its revocation is acknowledged, or has been stored for 30 s. {@code -Dsim.count} runs more seeds. */
final class RevocationTest {
    private static final int KEYS = 30;
    private static final long SIGN_IN_EVERY_MILLIS = 100;
    private static final String PATIENT = "patient";

    private ElectedCluster cluster;

    /** From when each key must be refused. */
    private final Map<String, Long> refusedFrom = new TreeMap<>();

    /** By node and key. */
    private final Map<String, Keyring> lastAccepted = new TreeMap<>();

    private final List<String> broken = new ArrayList<>();
    private int acknowledged;
    private int refusals;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("sim.count", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @AtFeatureLevel(3)
    void aRevokedKeyGetsInNowhereWhateverFails(int seed) {
        start(3 + seed % 4, seed, KEYS);
        RandomGenerator random = cluster.world.random();
        cluster.world.every(SIGN_IN_EVERY_MILLIS, this::signInEverywhere);
        for (int key = 0; key < KEYS; key++) {
            inflict(random);
            cluster.world.runFor(random.nextLong(2_000));
            ElectedNode through = anyNode(random);
            if (through.catalog != null) revoke(through, "k" + key);
            cluster.world.runFor(random.nextLong(150));
            // Often between storing the revocation and telling of it.
            if (random.nextInt(5) == 0 && cluster.nodes().contains(through)) restart(through);
            cluster.world.runFor(random.nextLong(5_000));
        }
        cluster.heal();
        cluster.world.runFor(45_000);

        assertThat(broken).isEmpty();
        assertThat(acknowledged).isGreaterThan(KEYS / 5);
        assertThat(refusals).isPositive();
    }

    @Test
    @AtFeatureLevel(3)
    void aNodeThatIsCutOffFromEverythingStopsTrustingItsListBeforeARevocationIsAcknowledged() {
        start(4, 1, 1);
        ElectedNode lost = anyButController();
        cluster.isolate(List.of(lost), Wires.Fault.SILENT);
        lost.sized.storeFaults.cutOffUntil = Long.MAX_VALUE;
        revoke(cluster.controller(), "k0");

        assertThat(cluster.await("it stops", 10_000, () -> !letsIn(lost, "k0"))).isLessThanOrEqualTo(2_000);
        assertThat(acknowledged).isZero();
        cluster.await("it is acknowledged", 8_000, () -> acknowledged == 1);
    }

    @Test
    @AtFeatureLevel(3)
    void aNodeThatOnlyTheControllerReachesTrustsItsListForThirtySeconds() {
        start(4, 2, 1);
        ElectedNode deaf = anyButController();
        ElectedNode through = cluster.nodes().stream()
                .filter(node -> !node.equals(deaf) && !node.equals(cluster.controller()))
                .findFirst()
                .orElseThrow();
        deaf.sized.storeFaults.refused = key -> key.equals(Keys.CATALOG);
        cluster.wires.losesCall = (from, to) -> from.equals(through.address()) && to.equals(deaf.address());
        revoke(through, "k0");

        long took = cluster.await("it stops", 60_000, () -> !letsIn(deaf, "k0"));
        assertThat(took).isBetween(10_000L, SafetyTimes.CATALOG_MAX_AGE + 10);
    }

    @Test
    @AtFeatureLevel(3)
    void anOutageOfTheStoreEndsKeysWithinTwentySecondsExceptThoseThatMayBeStale() {
        start(4, 3, 1);
        long back = cluster.world.now() + 120_000;
        cluster.nodes().forEach(node -> node.sized.storeFaults.cutOffUntil = back);

        cluster.world.runFor(10_000);
        assertThat(cluster.nodes()).allMatch(node -> letsIn(node, "k0"));
        cluster.world.runFor(10_000);
        assertThat(cluster.nodes()).noneMatch(node -> letsIn(node, "k0")).allMatch(node -> letsIn(node, PATIENT));
        cluster.world.runFor(45_000);
        assertThat(cluster.nodes()).noneMatch(node -> letsIn(node, PATIENT));

        cluster.world.runFor(back - cluster.world.now());
        cluster.await("keys work again", 10_000, () -> cluster.nodes().stream().allMatch(node -> letsIn(node, "k0")));
    }

    @Test
    @AtFeatureLevel(3)
    void neitherKeysNorStrangersAddRequestsToTheStore() {
        long without = requestsOfAnIdleMinute(0);
        assertThat(without).isPositive();
        assertThat(requestsOfAnIdleMinute(2_000)).isLessThan(without * 11 / 10);
    }

    private long requestsOfAnIdleMinute(int keys) {
        start(4, 4, keys);
        cluster.sellers.setWriting(false);
        cluster.world.runFor(90_000);
        if (keys > 0)
            cluster.world.every(
                    10,
                    () -> cluster.nodes().forEach(node -> {
                        assertThat(letsIn(node, "k7")).isTrue();
                        assertThat(letsIn(node, "unknown")).isFalse();
                    }));
        long[] requests = {0};
        cluster.nodes().forEach(node -> node.sized.storeFaults.refused = _ -> ++requests[0] < 0);
        cluster.world.runFor(60_000);
        return requests[0];
    }

    private void start(int nodes, int seed, int keys) {
        cluster = new ElectedCluster(new Shape(nodes, 2, 10, 3_000, 10), seed).settled();
        List<ApiKey> all = new ArrayList<>(List.of(key(PATIENT, Duration.ofMinutes(1))));
        for (int i = 0; i < keys; i++) all.add(key("k" + i, Duration.ZERO));
        CompletableFuture<Long> made = change(cluster.controller(), _ -> new Keyring(all, List.of()));
        cluster.await("the keys are made", 10_000, made::isDone);
    }

    private static ApiKey key(String id, Duration maxStaleness) {
        return new ApiKey(id, id, "admin", "", "{}", "{}", 1, 0, 0, maxStaleness.toMillis(), false);
    }

    private static CompletableFuture<Long> change(ElectedNode through, UnaryOperator<Keyring> change) {
        return through.changeCatalog(catalog -> catalog.with(
                catalog.extensions().with(change.apply(catalog.extensions().keyring()))));
    }

    private void revoke(ElectedNode through, String id) {
        var _ = change(through, keys -> keys.revoking(List.of(keys.key(id)), 1, false))
                .thenRun(() -> {
                    refusedFrom.merge(id, cluster.world.now(), Math::min);
                    acknowledged++;
                });
    }

    /** At once, with no read of the catalog. */
    private static boolean letsIn(ElectedNode node, String id) {
        Keyring list = new TrustedKeyring(node.catalog)
                .forKey(id)
                .exceptionally(_ -> Keyring.EMPTY)
                .getNow(Keyring.EMPTY);
        return list.key(id) != null && !list.key(id).isRevoked();
    }

    private void signInEverywhere() {
        long now = cluster.world.now();
        List<ElectedNode> nodes =
                cluster.nodes().stream().filter(node -> node.catalog != null).toList();
        for (ElectedNode node : nodes) {
            for (ApiKey key : node.catalog.current().extensions().keyring().keys()) {
                if (key.isRevoked()) refusedFrom.putIfAbsent(key.id(), now + SafetyTimes.OLD_CATALOGS_LAST);
                else
                    lastAccepted.put(
                            node.name() + " " + key.id(),
                            node.catalog.current().extensions().keyring());
            }
        }
        for (ElectedNode node : nodes) {
            refusedFrom.forEach((id, from) -> {
                if (from > now) return;
                // As a verdict that was remembered from the list as it was then.
                Keyring old = lastAccepted.get(node.name() + " " + id);
                if (old != null && new TrustedKeyring(node.catalog).stands(old))
                    broken.add(node.name() + " remembers " + id);
                var _ = new TrustedKeyring(node.catalog).forKey(id).thenAccept(list -> {
                    if (list.key(id).isRevoked()) refusals++;
                    else broken.add(node.name() + " let " + id + " in at " + now + " ms, due from " + from);
                });
            });
        }
    }

    private void inflict(RandomGenerator random) {
        ElectedNode node = anyNode(random);
        long until = cluster.world.now() + random.nextLong(40_000);
        switch (random.nextInt(8)) {
            case 0 -> cluster.isolate(List.of(node), Wires.Fault.SILENT);
            case 1 -> {
                cluster.isolate(List.of(node), Wires.Fault.SILENT);
                node.sized.storeFaults.cutOffUntil = until;
            }
            case 2 -> node.sized.storeFaults.cutOffUntil = until;
            case 3 -> node.sized.fibers.pause(random.nextLong(15_000), false);
            case 4 -> restart(node);
            case 5 -> {
                String other = anyNode(random).address();
                cluster.wires.losesCall = (from, to) -> from.equals(other) && to.equals(node.address());
            }
            default -> {
                cluster.heal();
                cluster.wires.losesCall = (_, _) -> false;
                cluster.nodes().forEach(each -> each.sized.storeFaults.cutOffUntil = 0);
            }
        }
    }

    private void restart(ElectedNode node) {
        cluster.kill(node);
        cluster.start(node.name(), node.address());
    }

    private ElectedNode anyNode(RandomGenerator random) {
        return cluster.nodes().get(random.nextInt(cluster.nodes().size()));
    }

    private ElectedNode anyButController() {
        return cluster.nodes().stream()
                .filter(node -> !node.equals(cluster.controller()) && !node.equals(cluster.writer()))
                .findFirst()
                .orElseThrow();
    }
}
