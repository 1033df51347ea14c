package io.sluice.sim.scale;

import io.sluice.sim.scale.Figures.Step;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** {@code NODES SHARDS SEED SCENE...}: prints what membership costs one simulated cluster, and how soon its writes resume. A scene is a
 * {@link Mishap}, {@code RESTART} or {@code IDLE}. */
public final class MembershipReport {
    private MembershipReport() {}

    public static void main(String[] arguments) {
        int[] numbers =
                Stream.of(arguments).limit(3).mapToInt(Integer::parseInt).toArray();
        Shape standard = Shape.standard(numbers[0], numbers[1]);
        // As many writes and slots, with a tenth of the bytes, which the simulator would otherwise spend its time on.
        ElectedCluster cluster = new ElectedCluster(
                new Shape(
                        standard.nodes(),
                        standard.shards(),
                        standard.updates() / 10,
                        standard.cap(),
                        standard.gigabits()),
                numbers[2]);
        Figures figures = cluster.site.figures();
        print("first start, until all are vouched for", figures.measure(() -> {
            cluster.startAll();
            cluster.await("all have joined", 120_000, cluster::allAreVouchedFor);
        }));
        cluster.settled();
        print("steady", figures.measure(() -> cluster.world.runFor(20_000)));
        for (String scene : List.of(arguments).subList(3, arguments.length)) {
            cluster.heal();
            if (!cluster.allAreVouchedFor() || cluster.nodes().size() < standard.nodes()) Mishap.recover(cluster);
            switch (scene) {
                case "RESTART" -> restart(cluster);
                case "IDLE" -> idle(cluster);
                default -> befall(cluster, Mishap.valueOf(scene));
            }
        }
    }

    private static void befall(ElectedCluster cluster, Mishap mishap) {
        long[] millis = new long[1];
        long epoch = cluster.layout().epoch();
        Step step = cluster.site.figures().measure(() -> {
            millis[0] = mishap.befall(cluster);
            cluster.world.runFor(5_000);
        });
        print(
                "%s: %d ms, %d elections"
                        .formatted(mishap, millis[0], cluster.layout().epoch() - epoch),
                step);
    }

    private static void restart(ElectedCluster cluster) {
        cluster.nodes().forEach(cluster::kill);
        print("restart, until every shard takes writes", cluster.site.figures().measure(() -> {
            cluster.startAll();
            cluster.await(
                    "all have joined",
                    120_000,
                    () -> cluster.nodes().stream().allMatch(node -> node.member.isMember()));
            cluster.await(
                    "writes resume",
                    120_000,
                    () -> cluster.takesWrites(cluster.nodes().subList(0, 1), List.of()));
        }));
    }

    private static void idle(ElectedCluster cluster) {
        cluster.sellers.setWriting(false);
        cluster.world.runFor(240_000);
        print("idle", cluster.site.figures().measure(() -> cluster.world.runFor(60_000)));
    }

    private static void print(String what, Step step) {
        System.out.printf(
                Locale.ROOT,
                "%-58s %6.1f s %8.1f requests/s, peak %d, %d throttled%n",
                what,
                step.seconds(),
                step.requests(),
                step.peakRequests(),
                step.throttled());
    }
}
