package io.sluice.search.gather;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.load.Caller;
import io.sluice.load.Congestion;
import io.sluice.load.SearchJobKind;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.shard.Freshness;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The node {@code here} has a replica of the only shard, and so has {@code other}. */
class CopyChooserTest implements LocalCopies {
    private static final long MILLI = 1_000_000;

    private final ShardRef shard = new ShardRef(new IndexRef("items", "uuid", 1, null), 0, 0, -1, null);
    private final Layout layout = new Layout(1, 1, "primary", new TreeMap<>(), new TreeMap<>());
    private final FakeView view = new FakeView("here");
    private final Peers peers = new Peers(view, null, null, null, () -> 0, Clock.SYSTEM, new SimpleMeterRegistry());
    private Target target = Target.of(shard);
    private long now;
    private boolean wide;

    CopyChooserTest() {
        place("here", "other");
        for (String name : List.of("primary", "here", "other", "third"))
            layout.nodes().put(name, new Layout.Member(name, "", "", "", true, false));
        view.accept(layout);
    }

    @Test
    void aNodeAsksItselfFirstAndWaitsOnlyAsLongAsTheOthersWouldTake() {
        assertThat(chosen("")).isEqualTo("here");
        assertThat(choice("", 0).longestWaitNanos()).isEqualTo(10 * MILLI);
        expect("other", 30);
        assertThat(choice("_replica", 0).longestWaitNanos()).isEqualTo(70 * MILLI);
        assertThat(choice("_only_local", 0).longestWaitNanos()).isEqualTo(SearchHost.ANY_WAIT);
        assertThat(choice("shopper-7", 0).longestWaitNanos()).isEqualTo(SearchHost.ANY_WAIT);
    }

    @Test
    void aNodeThatIsBehindPassesSearchesToAQuickerReplicaIfThePreferenceAllows() {
        decline("here", 40);
        assertThat(chosen("_local")).isEqualTo("other");
        assertThat(chosen("")).isEqualTo("other");
        assertThat(chosen("_only_local")).isEqualTo("here");
    }

    @Test
    void onceAllHaveDeclinedTheQuickestMustTakeIt() {
        decline("here", 40);
        decline("other", 90);
        decline("primary", 200);
        assertThat(chosen("")).isEqualTo("here");
        assertThat(choice("", 0).longestWaitNanos()).isEqualTo(SearchHost.ANY_WAIT);
    }

    @Test
    void thePrimaryTakesOnlyWhatEveryReplicaWouldKeepWaiting() {
        decline("here", 40);
        assertThat(chosen("_local")).isEqualTo("other");
        decline("other", 90);
        assertThat(chosen("_local")).isEqualTo("primary");
        assertThat(chosen("_replica")).isEqualTo("here");
        expect("primary", 50);
        assertThat(chosen("_local")).as("unless it is busy itself").isEqualTo("here");
    }

    @Test
    void aCopyThatIsStillWarmingTakesWhatTheLastWarmOneIsAboutToRefuse() {
        layout.shards().put(shard.id(), new Layout.Assignment("primary", 0, false, List.of("other"), List.of("other")));
        assertThat(draws()).containsOnly("primary");
        assertThat(choice("", 0).longestWaitNanos()).isEqualTo(70 * MILLI);
        decline("primary", 120);
        assertThat(chosen("")).isEqualTo("other");
        peers.get("other").refused(shard.id(), now);
        assertThat(chosen("")).as("unless it has not caught up").isEqualTo("primary");
    }

    @Test
    void thePrimaryTakesAMissingReplicasShareOfWideSearchesAndSparesTheLast() {
        wide = true;
        place("other", "third");
        assertThat(draws()).containsOnly("other", "third");
        layout.nodes().put("third", new Layout.Member("third", "", "", "", false, false));
        assertThat(Collections.frequency(draws(), "primary")).isBetween(1_900, 2_100);
        assertThat(chosen("_replica")).isEqualTo("other");
        wide = false;
        assertThat(draws()).containsOnly("other");
    }

    @Test
    void thePrimaryOfAFullShardDrawsLotsLikeAReplica() {
        place("other", "third");
        assertThat(draws()).containsOnly("other", "third");
        Congestion full = new Congestion(0.5, 0, Congestion.Scope.EVERYBODY);
        peers.admission().onAnswered(SearchJobKind.ROUTED, "other", () -> List.of(shard.id()), Caller.NONE, full);
        assertThat(Collections.frequency(draws(), "primary")).isBetween(900, 1_100);
        assertThat(draws("_replica")).containsOnly("other", "third");
    }

    @Test
    void whatNodesQuotedAsTheyDeclinedSparesTheNextSearchesTheAsking() {
        for (String node : List.of("here", "other", "primary")) peers.get(node).declined(false, 40 * MILLI, now);
        assertThat(choice("", 0).longestWaitNanos()).isEqualTo(90 * MILLI);
        now += 1_000 * MILLI;
        assertThat(choice("", 0).longestWaitNanos()).isLessThan(11 * MILLI);
    }

    @Test
    void thePrimaryFillsInForASilentReplicaBeforeTheLayoutKnows() {
        wide = true;
        place("other", "third");
        peers.get("third").unreachable(now);

        assertThat(draws()).containsOnly("other", "primary");
    }

    @Test
    void aSearchThatPrefersItsZoneLeavesItOnlyForALongWait() {
        place("other", "third");
        for (String name : List.of("here", "third"))
            layout.nodes().put(name, new Layout.Member(name, "home", "", "", true, false));
        assertThat(draws("_zone")).containsOnly("third");
        expect("third", 40);
        assertThat(draws("_zone")).containsOnly("other");

        layout.nodes().put("third", new Layout.Member("third", "away", "", "", true, false));
        layout.nodes().put("primary", new Layout.Member("primary", "home", "", "", true, false));
        assertThat(draws("_zone")).doesNotContain("primary");
        wide = true;
        assertThat(draws("_zone")).containsOnly("primary");
        decline("primary", 40);
        assertThat(draws("_zone")).doesNotContain("primary");
    }

    @Test
    void thePrimaryPractisesAFewOfTheWideSearchesThatItMightHaveToTake() {
        assertThat(understudies("")).isEmpty();
        wide = true;
        assertThat(understudies("")).hasSize(10).containsOnly("primary");
        assertThat(understudies("_replica")).isEmpty();
    }

    @Test
    void itPractisesMoreWhileTheNodesAreBusyAndStillHaveRoom() {
        wide = true;
        peers.setOwnSearchShare(0.4);
        assertThat(understudies("")).hasSize(80);
        Congestion full = new Congestion(0, 0.5, Congestion.Scope.EVERYBODY);
        peers.admission().onAnswered(SearchJobKind.WIDE, "other", () -> List.of(shard.id()), Caller.NONE, full);
        assertThat(understudies("")).hasSize(10);
    }

    private List<String> understudies(String preference) {
        return LongStream.range(0, 10 * PracticeCall.ONE_IN)
                .mapToObj(draw -> new CopyChooser(view, this, peers, () -> draw)
                        .understudyOf(peers.get("other"), List.of(target), search(preference)))
                .filter(Objects::nonNull)
                .map(peer -> peer.name)
                .toList();
    }

    @Test
    void gatherersThatKnowTheSameSpreadOutInInverseProportionToTheWaits() {
        place("other", "third");
        expect("other", 10);
        assertThat(draws()).containsOnly("other", "third");
        assertThat(Collections.frequency(draws(), "other")).isBetween(900, 1_100);
    }

    @Test
    void aNodeThatWasSlowIsTriedAgainInTime() {
        place("other", "third");
        expect("other", 500);
        assertThat(draws()).containsOnly("third");
        now += Duration.ofMinutes(1).toNanos();
        assertThat(draws()).contains("other");
    }

    private List<String> draws() {
        return draws("");
    }

    private List<String> draws(String preference) {
        return LongStream.range(0, 3_000)
                .mapToObj(seed -> choice(preference, seed).peer().name)
                .toList();
    }

    private Selector.Choice choice(String preference, long seed) {
        return new CopyChooser(view, this, peers, () -> seed).choose(target, search(preference), seed, now, _ -> 0);
    }

    private ResolvedSearch search(String preference) {
        SearchContext task =
                new SearchContext(new SearchBody(new byte[0]), 0, Freshness.LIMIT_MILLIS, wide, null, null);
        return new ResolvedSearch(
                task,
                List.of(shard),
                Preference.parse(preference),
                false,
                Duration.ofMinutes(1),
                Moment.now(Clock.SYSTEM),
                MemoryClaim.uncounted());
    }

    private String chosen(String preference) {
        return choice(preference, 0).peer().name;
    }

    private void place(String... replicas) {
        layout.shards().put(shard.id(), new Layout.Assignment("primary", 0, false, List.of(replicas), List.of()));
    }

    private void expect(String node, long waitMillis) {
        peers.get(node).expectWait(false, waitMillis * MILLI, now);
    }

    private void decline(String node, long waitMillis) {
        target = target.declinedBy(node, waitMillis * MILLI);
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

    @Test
    void theLaterPagesOfAQueryDrawItsLots() {
        int first = seedOf("{'query':{'match':{'title':'lamp'}}}");
        assertThat(seedOf("{'from':10,'query':{'match':{'title':'lamp'}},'sort':['price']}"))
                .isEqualTo(first);
        assertThat(seedOf("{'query':{'match':{'title':'sofa'}}}")).isNotEqualTo(first);
    }

    @Test
    void searchesWithNoQueryAreStillSpread() {
        for (String query : new String[] {"", "'query':{'match_all':{}},"})
            assertThat(seedOf("{" + query + "'from':10}")).isNotEqualTo(seedOf("{" + query + "'from':20}"));
    }

    /** As in a full cluster, a group has two replicas in one zone and one in another. With sections by number, two thirds would cross. */
    @Test
    void fewOfARelaysCallsLeaveItsZone() {
        List<ShardRef> shards = new ArrayList<>();
        for (int group = 0; group < 75; group++) {
            List<String> replicas = List.of(group + "a", group + "b", group + "c");
            for (String name : replicas)
                layout.nodes()
                        .put(
                                name,
                                new Layout.Member(
                                        name,
                                        "zone" + (group + (name.endsWith("c") ? 1 : 0)) % 3,
                                        "",
                                        "",
                                        true,
                                        false));
            shards.add(new ShardRef(shard.index(), group, group, -1, null));
            layout.shards()
                    .put(
                            shards.getLast().id(),
                            new Layout.Assignment(
                                    "primary",
                                    0,
                                    false,
                                    replicas,
                                    List.of(),
                                    new Layout.Goal(group, 3, List.of(), Layout.Pin.NONE)));
        }
        CopyChooser chooser = new CopyChooser(view, this, peers, new Random(1)::nextLong);
        int crossing = 0;
        for (int word = 0; word < 200; word++) {
            var body = new SearchBody(("{\"query\":{\"term\":{\"a\":" + word + "}}}").getBytes(StandardCharsets.UTF_8));
            ResolvedSearch search = new ResolvedSearch(
                    new SearchContext(body, 0, Freshness.LIMIT_MILLIS, true, null, null),
                    shards,
                    Preference.DEFAULT,
                    false,
                    Duration.ofMinutes(1),
                    Moment.now(Clock.SYSTEM),
                    MemoryClaim.uncounted());
            for (Sections.Section section : chooser.sectionsOf(search).all()) {
                String relay = zoneFor(chooser.hostOfRelay(section.targets()), search, chooser);
                for (Target each : section.targets())
                    crossing += zoneFor(each, search, chooser).equals(relay) ? 0 : 1;
            }
        }
        assertThat(crossing / (200.0 * 75)).isLessThan(0.1);
    }

    @Test
    void aFullGroupSeldomRelays() {
        List<Target> section = IntStream.range(0, 8)
                .mapToObj(number -> Target.of(new ShardRef(shard.index(), number, number, -1, null)))
                .toList();
        Layout.Assignment placed = layout.shards().get(shard.id());
        section.forEach(each -> layout.shards().put(each.shard().id(), placed));
        Congestion full = new Congestion(0, 0.5, Congestion.Scope.EVERYBODY);
        peers.admission().onAnswered(SearchJobKind.WIDE, "other", () -> List.of(shard.id()), Caller.NONE, full);
        CopyChooser chooser = new CopyChooser(view, this, peers, new Random(1)::nextLong);

        List<Integer> hosts = IntStream.range(0, 800)
                .mapToObj(_ -> chooser.hostOfRelay(section).shard().number())
                .toList();

        assertThat(Collections.frequency(hosts, 0)).isLessThan(25);
        assertThat(Collections.frequency(hosts, 1)).isBetween(80, 150);
    }

    private String zoneFor(Target asked, ResolvedSearch search, CopyChooser chooser) {
        return layout.nodes()
                .get(chooser.choose(asked, search, chooser.seedFor(search), now, _ -> 0)
                        .peer()
                        .name)
                .zone();
    }

    private static int seedOf(String body) {
        return CopyChooser.seedOf(new SearchBody(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
    }
}
