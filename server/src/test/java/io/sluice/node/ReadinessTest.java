package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.runtime.Clock;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadinessTest implements Clock, ClusterView {
    private static final ShardId SHARD = new ShardId("a", 0);

    private final SortedMap<String, Layout.Member> nodes = new TreeMap<>();
    private final SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>();
    private boolean serves;
    private long now;
    private final Readiness readiness = new Readiness(this, this, () -> Stream.of(SHARD), _ -> serves);

    @Test
    void waitsToJoinThenForPlacementThenForItsOwnCopy() {
        assertThat(readiness.isReady()).isFalse();
        join("self", "other");
        assertThat(readiness.isReady()).isFalse();
        place(List.of("self", "other"));
        assertThat(readiness.isReady()).isFalse();
        place(List.of("other"));
        assertThat(readiness.isReady())
                .as("its copy is started and does not serve")
                .isFalse();
        serves = true;
        assertThat(readiness.isReady()).isTrue();
    }

    @Test
    void waitsWhileOtherReplicasCarryItsSearches() {
        join("self", "other");
        serves = true;
        place(List.of("self"));
        assertThat(readiness.isReady()).isFalse();
        place(List.of());
        assertThat(readiness.isReady()).isTrue();
        place(List.of("self", "other"));
        assertThat(readiness.isReady()).as("it stays ready").isTrue();
    }

    @Test
    void givesUpOnAShardThatDoesNotLoad() {
        join("self");
        assertThat(readiness.isReady()).isFalse();
        now += Readiness.PATIENCE_MILLIS;
        assertThat(readiness.isReady()).isTrue();
    }

    private void join(String... names) {
        for (String name : names) nodes.put(name, new Layout.Member(name, "", "", "", true, false));
    }

    private void place(List<String> loading) {
        shards.put(SHARD, new Layout.Assignment("writer", 0, false, List.of("self", "other"), loading));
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
