package io.sluice.sim.scale;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The losses after which writes must resume, each with its target. */
enum Mishap {
    KILL_WRITER(1_000),
    KILL_WRITER_AND_CONTROLLER(3_000),
    PAUSE_WRITER(4_000),
    PAUSE_WRITER_AND_CONTROLLER(4_000),
    CUT_OFF_WRITER_AND_CONTROLLER(4_000),
    LOSE_THE_CONTROLLERS_ZONE(4_000);

    private static final int ROUTERS = 8;

    final long targetMillis;

    Mishap(long targetMillis) {
        this.targetMillis = targetMillis;
    }

    /** Returns how long it takes until every shard takes writes again, through each of a few nodes. */
    long befall(ElectedCluster cluster) {
        cluster.world.runFor(cluster.world.random().nextLong(4_000));
        ElectedNode controller = cluster.controller();
        List<ElectedNode> lost = switch (this) {
            case KILL_WRITER, PAUSE_WRITER -> List.of(cluster.writer());
            case LOSE_THE_CONTROLLERS_ZONE ->
                cluster.nodes().stream()
                        .filter(node -> node.settings
                                .self()
                                .zone()
                                .equals(controller.settings.self().zone()))
                        .toList();
            default -> Stream.of(cluster.writer(), controller).distinct().toList();
        };
        List<ElectedNode> others = new ArrayList<>(cluster.nodes());
        others.removeAll(lost);
        Collections.shuffle(others, cluster.world.random());
        List<ElectedNode> routers = others.stream().limit(ROUTERS).toList();
        switch (this) {
            case KILL_WRITER, KILL_WRITER_AND_CONTROLLER -> lost.forEach(cluster::kill);
            case PAUSE_WRITER, PAUSE_WRITER_AND_CONTROLLER ->
                lost.forEach(node -> node.sized.fibers.pause(10_000, false));
            case CUT_OFF_WRITER_AND_CONTROLLER -> cluster.isolate(lost, Wires.Fault.SILENT);
            case LOSE_THE_CONTROLLERS_ZONE -> lost.forEach(cluster::cutPower);
        }
        return cluster.await("writes resume", 60_000, () -> cluster.takesWrites(routers, lost));
    }

    static void recover(ElectedCluster cluster) {
        cluster.world.runFor(10_000);
        cluster.heal();
        cluster.settled();
    }
}
