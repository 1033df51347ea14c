package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.node.Readiness.Account;
import io.sluice.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadinessTest implements Clock, ClusterView {
    private static final ShardId SHARD = new ShardId("a", 0);
    private static final ShardId SOUND = new ShardId("b", 0);
    private static final Account SERVES = new Account(true, Set.of(SHARD), Set.of(SHARD));
    private static final Account REFUSES = new Account(true, Set.of(SHARD), Set.of());
    private static final Account LACKS = new Account(true, Set.of(), Set.of());
    private static final Account STARTING = new Account(false, Set.of(), Set.of());

    private final SortedMap<String, Layout.Member> nodes = new TreeMap<>();
    private final SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>();
    private final Map<ShardId, CopyStatus> copies = new TreeMap<>();
    private final Map<String, Account> others = new TreeMap<>();
    private long now;
    private final Readiness readiness =
            new Readiness(this, this, () -> Stream.of(SHARD), () -> List.copyOf(copies.values()));

    @Test
    void waitsToJoinThenForPlacementThenForItsOwnCopy() {
        assertThat(readiness.isReady()).isFalse();
        join("self", "writer", "other");
        assertThat(readiness.isReady()).isFalse();
        place("writer", "self*", "other*");
        assertThat(readiness.isReady()).isFalse();
        place("writer", "self", "other*");
        assertThat(readiness.isReady())
                .as("its copy is started and does not serve")
                .isFalse();
        serve(SHARD);
        assertThat(readiness.isReady()).isTrue();
    }

    @Test
    void waitsWhileOtherReplicasCarryItsSearches() {
        join("self", "writer", "other");
        serve(SHARD);
        place("writer", "self*", "other");
        assertThat(readiness.isReady()).isFalse();
        place("writer", "self", "other");
        assertThat(readiness.isReady()).isTrue();
        place("writer", "self*", "other*");
        assertThat(readiness.isReady()).as("it stays ready").isTrue();
    }

    @Test
    void givesUpOnAShardThatNoNodeCanLoad() {
        join("self", "writer");
        place("writer", "self*");
        others.put("writer", LACKS);
        load(0);
        assertThat(isReadyAfter(Readiness.PATIENCE_MILLIS - 1_000)).isFalse();
        assertThat(isReadyAfter(1_000)).isTrue();
    }

    @Test
    void givesUpOnAShardThatIsNotPlaced() {
        join("self");
        assertThat(readiness.isReady()).isFalse();
        assertThat(isReadyAfter(Readiness.PATIENCE_MILLIS)).isTrue();
    }

    @Test
    void aRollWaitsForAsLongAsAnotherNodeHasTheLastCopy() {
        join("self", "writer");
        place("writer", "self*");
        load(0);
        for (Account writer : List.of(SERVES, REFUSES)) {
            others.put("writer", writer);
            assertThat(isReadyAfter(3_600_000)).isFalse();
        }
        others.clear();
        assertThat(isReadyAfter(3_600_000)).as("the writer is silent").isFalse();
        serve(SHARD);
        assertThat(isReadyAfter(1_000))
                .as("no controller has said that it is started")
                .isTrue();
    }

    @Test
    void aRollWaitsForACopyThatIsRebuiltElsewhere() {
        join("self", "writer", "other");
        others.putAll(Map.of("writer", SERVES, "other", LACKS));
        shards.put(
                SHARD,
                new Layout.Assignment(
                        "writer", 0, false, List.of(), List.of(), new Layout.Goal(0, 1, List.of(), Layout.Pin.NONE)));
        assertThat(isReadyAfter(3_600_000)).as("it has no place yet").isFalse();
        place("writer", "other*");
        assertThat(isReadyAfter(3_600_000)).isFalse();
        place("writer", "other");
        assertThat(readiness.isReady()).isTrue();
    }

    @Test
    void aShardWithoutReplicasOnAnotherNodeIsNotWaitedFor() {
        join("self", "writer");
        place("writer");
        assertThat(readiness.isReady()).isTrue();
    }

    @Test
    void aRollWaitsForACopyThatGetsNearerAndPassesOneThatIsStuckBesideTwoThatServe() {
        join("self", "writer", "other");
        place("writer", "self*", "other");
        others.putAll(Map.of("writer", SERVES, "other", SERVES));
        serve(SOUND);
        for (int step = 1; step < 100; step++) {
            load(step);
            assertThat(isReadyAfter(20_000)).isFalse();
        }
        assertThat(isReadyAfter(Readiness.PATIENCE_MILLIS)).isTrue();
    }

    @Test
    void aShardThatOnlyOneNodeCanServeKeepsNoRestartedClusterOutOfService() {
        join("self", "writer", "second", "third");
        place("writer", "self*");
        others.putAll(Map.of("writer", SERVES, "second", STARTING, "third", STARTING));
        assertThat(isReadyAfter(Readiness.PATIENCE_MILLIS)).isTrue();
    }

    @Test
    void aLoneNodeWaitsForASlowShardOnlyWhileItHasNothingElseToServe() {
        join("self");
        place("self");
        for (int step = 1; step < 10; step++) {
            load(step);
            assertThat(isReadyAfter(20_000)).isFalse();
        }
        load(10);
        serve(SOUND);
        assertThat(isReadyAfter(1_000)).isTrue();
    }

    @Test
    void anAbsenceOfTheNodeWithTheLastCopyDoesNotEndTheWait() {
        join("self", "writer");
        place("writer", "self*");
        others.put("writer", SERVES);
        serve(SOUND);
        load(0);
        assertThat(isReadyAfter(2 * Readiness.PATIENCE_MILLIS)).isFalse();

        leave("writer");
        assertThat(isReadyAfter(8_000)).isFalse();
        assertThat(isReadyAfter(Readiness.PATIENCE_MILLIS))
                .as("no other node can serve the sound index")
                .isTrue();
        join("writer");
        others.put("writer", SERVES);
        assertThat(isReadyAfter(1_000)).isFalse();
    }

    @Test
    void anAbsentNodeMayHaveTheLastCopy() {
        join("self", "writer", "other");
        place("writer", "self*");
        others.put("other", LACKS);
        leave("writer");
        load(0);
        assertThat(isReadyAfter(2 * Readiness.PATIENCE_MILLIS)).isFalse();
    }

    private void leave(String name) {
        nodes.put(name, new Layout.Member(name, "", "", "", false, false));
        others.remove(name);
    }

    private boolean isReadyAfter(long millis) {
        for (long end = now + millis; now < end; now += 1_000) review();
        review();
        return readiness.isReady();
    }

    private void review() {
        readiness.review(
                asked -> asked.stream().filter(others::containsKey).collect(Collectors.toMap(n -> n, others::get)));
    }

    private void serve(ShardId shard) {
        CheckpointId applied = new CheckpointId(1, 1);
        copies.put(shard, new CopyStatus(shard, applied, applied, true, 0, 0, 0, 0, 0, 0, null));
    }

    private void load(long progress) {
        copies.put(
                SHARD,
                new CopyStatus(SHARD, CheckpointId.NONE, CheckpointId.NONE, false, 0, 0, 0, 0, 0, progress, null));
    }

    private void join(String... names) {
        for (String name : names) nodes.put(name, new Layout.Member(name, "", "", "", true, false));
    }

    /** A star marks a replica that is loading. */
    private void place(String primary, String... replicas) {
        shards.put(
                SHARD,
                new Layout.Assignment(
                        primary,
                        0,
                        false,
                        Stream.of(replicas).map(name -> name.replace("*", "")).toList(),
                        Stream.of(replicas)
                                .filter(name -> name.endsWith("*"))
                                .map(name -> name.replace("*", ""))
                                .toList()));
    }

    @Override
    public String localNode() {
        return "self";
    }

    @Override
    public Layout layout() {
        return new Layout(1, 1, "self", nodes, shards);
    }

    @Override
    public void onChange(Consumer<Layout> listener) {}

    @Override
    public long millis() {
        return now;
    }

    @Override
    public long wallMillis() {
        return now;
    }
}
