package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The controller of 300 nodes does not blame them for its own slowness, and still counts out those that are gone. */
final class OverloadedControllerTest {
    private static final long STALL_MILLIS = 4_000;

    private final ElectedCluster cluster = new ElectedCluster(new Shape(300, 40, 10, 3_000, 10), 1);
    private final Set<String> convicted = new TreeSet<>();

    OverloadedControllerTest() {
        cluster.settled();
        for (ElectedNode node : cluster.nodes()) {
            node.member.onChange(layout -> layout.nodes().values().stream()
                    .filter(member -> !member.alive())
                    .map(Layout.Member::name)
                    .forEach(convicted::add));
        }
    }

    @Test
    void theLastToBeHeardAgainAreNotGone() {
        stallAThird();
        cluster.world.runFor(15_000);
        assertThat(convicted).isEmpty();
    }

    @Test
    void theLastToBeHeardForTheFirstTimeAreNotGone() {
        ElectedNode last = cluster.controller();
        cluster.kill(last);
        stallAThird();
        cluster.world.runFor(15_000);
        assertThat(convicted).containsExactly(last.name());
        assertThat(cluster.allAreVouchedFor()).isTrue();
    }

    @Test
    void aKilledNodeIsGoneAtOnceAndAPausedOneSoon() {
        List<ElectedNode> others = cluster.nodes().stream()
                .filter(node -> !node.member.isController())
                .toList();
        ElectedNode killed = others.get(100);
        ElectedNode paused = others.get(101);
        stallAThird();
        cluster.kill(killed);
        paused.sized.fibers.pause(60_000, false);
        cluster.await("the killed one is gone", 700, () -> convicted.contains(killed.name()));
        cluster.await("the paused one is gone", 7_100, () -> convicted.contains(paused.name()));
        assertThat(convicted).hasSize(2);
    }

    /** The connections to the last hundred nodes stall, and come back one after another. */
    private void stallAThird() {
        long start = cluster.world.now();
        String controller = cluster.layout().controller();
        cluster.wires.delayBetween = (_, to) -> {
            long backAt = start + STALL_MILLIS * (Integer.parseInt(to.substring(1)) - 200) / 100;
            return to.equals(controller) ? 0 : Math.max(0, backAt - cluster.world.now());
        };
    }
}
