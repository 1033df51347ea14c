package io.sluice.search.gather;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.Task;
import io.sluice.shard.Freshness;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The node {@code here} has a replica of the only shard, and so has {@code other}. */
class CopyChooserTest implements LocalCopies {
    private static final long MILLI = 1_000_000;

    private final ShardRef shard = new ShardRef(new IndexRef("items", "uuid", 1, null), 0, 0, -1, null);
    private final Layout layout = new Layout(1, 1, "primary", new TreeMap<>(), new TreeMap<>());
    private final FakeView view = new FakeView("here");
    private final Peers peers = new Peers(view, null, null, null, System::nanoTime, new SimpleMeterRegistry());

    CopyChooserTest() {
        layout.shards()
                .put(shard.id(), new Layout.Assignment("primary", 0, false, List.of("here", "other"), List.of()));
        for (String name : List.of("primary", "here", "other"))
            layout.nodes().put(name, new Layout.Member(name, "", "", "", true, false));
        view.accept(layout);
    }

    private String chosen(String preference, long queueMillis) {
        Task task = new Task(new SearchBody(new byte[0]), 0, Freshness.LIMIT_MILLIS, false, null, null);
        Search search = new Search(
                task,
                List.of(shard),
                Preference.parse(preference),
                false,
                Duration.ofMinutes(1),
                Moment.now(Clock.SYSTEM),
                MemoryClaim.uncounted());
        return new CopyChooser(view, this, peers, () -> queueMillis * MILLI)
                .choose(Target.of(shard), search, _ -> 0)
                .peer()
                .name;
    }

    @Test
    void aNodeThatIsBehindPassesSearchesToAQuickerReplicaIfThePreferenceAllows() {
        assertThat(chosen("_local", 5)).isEqualTo("here");
        assertThat(chosen("_local", 40)).isEqualTo("other");
        assertThat(chosen("", 40)).isEqualTo("other");
        assertThat(chosen("_only_local", 40)).isEqualTo("here");
    }

    @Test
    void itKeepsThemWhenTheOtherReplicasAreBehindToo() {
        slow("other");
        assertThat(chosen("", 40)).isEqualTo("here");
    }

    @Test
    void thePrimaryRelievesAReplicaOnlyWhileAnotherIsMissing() {
        slow("other");
        assertThat(chosen("_local", 40)).isEqualTo("here");
        place(List.of("here", "other", "gone"), List.of("gone"));
        assertThat(chosen("_local", 5)).isEqualTo("here");
        assertThat(chosen("_local", 40)).isEqualTo("primary");
        assertThat(chosen("_replica", 40)).isEqualTo("here");
    }

    @Test
    void withAReplicaMissingThePrimaryTakesOnlyWhatTheRestAreSlowWith() {
        place(List.of("other", "gone"), List.of("gone"));
        assertThat(chosen("", 0)).isEqualTo("other");
        slow("other");
        assertThat(chosen("", 0)).isEqualTo("primary");
    }

    @Test
    void withMostReplicasMissingThePrimaryTakesAShare() {
        place(List.of("other", "gone", "lost"), List.of("gone", "lost"));
        assertThat(Stream.generate(() -> chosen("", 0)).limit(200).distinct())
                .containsExactlyInAnyOrder("other", "primary");

        slow("other");
        peers.get("primary").straggled(System.nanoTime());
        assertThat(chosen("", 0)).as("unless it has been late").isEqualTo("other");
    }

    private void place(List<String> replicas, List<String> loading) {
        layout.shards().put(shard.id(), new Layout.Assignment("primary", 0, false, replicas, loading));
    }

    private void slow(String node) {
        peers.get(node)
                .measured(
                        30 * MILLI,
                        false,
                        System.nanoTime() + Duration.ofSeconds(5).toNanos());
    }

    @Override
    public Freshness freshness(ShardId id) {
        return () -> 0;
    }

    @Override
    public ProvenView acquire(ShardId id) {
        throw new AssertionError("choosing a copy opens no view");
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId id, long seqNo) {
        throw new AssertionError("choosing a copy waits for nothing");
    }
}
