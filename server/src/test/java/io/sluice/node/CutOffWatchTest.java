package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimNetwork;
import io.sluice.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CutOffWatchTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "controller");

    private final World world = new World(1);
    private final SimNetwork network = new SimNetwork(world);
    private final Map<String, CutOffWatch> watches = new TreeMap<>();
    private final Map<String, FakeView> views = new TreeMap<>();
    private final Map<String, Long> storeLostAt = new TreeMap<>();
    private final List<String> unreachableFromA = new ArrayList<>();

    @BeforeEach
    void start() {
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        NAMES.forEach(name -> members.put(name, new Layout.Member(name, "", "", "", true, false)));
        for (String name : NAMES) {
            SimFibers fibers = new SimFibers(world);
            views.put(name, new FakeView(name));
            views.get(name).accept(new Layout(1, 1, "controller", members, new TreeMap<>()));
            var senses = new CutOffWatch.Senses(
                    () -> world.now() - storeLostAt.getOrDefault(name, world.now()),
                    () -> storeLostAt.containsKey(name)
                            ? new CompletableFuture<>()
                            : CompletableFuture.completedFuture(1),
                    () -> name.equals("a") ? unreachableFromA : List.of());
            watches.put(name, new CutOffWatch(fibers, network.connect(name, fibers), views.get(name), senses));
            watches.get(name).start();
        }
    }

    @Test
    void aNodeThatAloneLacksTheStoreIsCutOffUntilItIsBack() {
        storeLostAt.put("a", world.now());
        assertThat(cutOffAfter(4)).isEmpty();
        assertThat(cutOffAfter(3)).containsExactly("a");
        storeLostAt.clear();
        assertThat(cutOffAfter(2)).isEmpty();
    }

    @Test
    void anOutageOfTheStoreCutsNobodyOffThoughOneNodeIsBackFirst() {
        NAMES.forEach(name -> storeLostAt.put(name, world.now()));
        assertThat(cutOffAfter(60)).isEmpty();
        storeLostAt.remove("b");
        assertThat(cutOffAfter(10)).isEmpty();
    }

    @Test
    void aNodeThatCanCallNobodyIsCutOffOnlyWhileAControllerCallsIt() {
        loseLink("b");
        loseLink("controller");
        assertThat(cutOffAfter(10)).isEmpty();
        loseLink("c");
        assertThat(cutOffAfter(10)).containsExactly("a");
        views.get("a").setUnled(true);
        assertThat(cutOffAfter(5)).isEmpty();
    }

    private void loseLink(String to) {
        network.cut("a", to, 60_000);
        unreachableFromA.add(to);
    }

    private List<String> cutOffAfter(int seconds) {
        world.runFor(seconds * 1_000L);
        return NAMES.stream().filter(name -> watches.get(name).isCutOff()).toList();
    }
}
