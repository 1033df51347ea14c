package io.sluice.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Draws faults. Each run uses its own subset of them, which reaches corners that a mix of all would drown. */
final class Nemesis<M extends Machine> {
    private final World world;
    private final List<M> nodes;
    private final SimNetwork network;
    private final SimController controller;
    private final List<Consumer<M>> faults = new ArrayList<>();

    /** @param own the faults that only this kind of machine has */
    Nemesis(World world, List<M> nodes, SimNetwork network, SimController controller, List<Consumer<M>> own) {
        this.world = world;
        this.nodes = nodes;
        this.network = network;
        this.controller = controller;
        List<Consumer<M>> all = new ArrayList<>(List.of(
                this::crash,
                node -> node.fibers().pause(duration(), false),
                node -> node.storeFaults().cutOffUntil = world.now() + duration(),
                node -> node.storeFaults().slowUntil = world.now() + duration(),
                _ -> outage(),
                node -> network.cut(node.name(), world.pick(nodes).name(), duration()),
                this::isolate,
                _ -> controller.goDown(duration()),
                _ -> controller.forget(),
                node -> controller.toggleReplica(node.name()),
                _ -> controller.movePrimaries(anyPrimary(), true, 1),
                _ -> controller.movePrimaries(anyPrimary(), true, 0.5),
                _ -> controller.movePrimaries(anyPrimary(), false, 1),
                _ -> controller.movePrimaries(anyPrimary(), false, 0.5)));
        all.addAll(own);
        // The promise assumes that one of a machine's two clocks is right.
        if (world.chance(0.5)) all.add(node -> node.fibers().pause(duration(), true));
        else all.add(node -> node.fibers().jumpWallClock(world.random().nextLong(-60_000, 60_000)));
        while (faults.isEmpty()) all.stream().filter(_ -> world.chance(0.5)).forEach(faults::add);
    }

    void begin() {
        List<Double> rates = List.of(0.0, 0.0, 0.01, 0.08);
        double storeRate = world.pick(rates);
        double slowWork = world.pick(rates);
        for (M node : nodes) {
            node.storeFaults().rate = storeRate;
            node.fibers().setSlowWorkRate(slowWork);
        }
        network.setFaultRate(world.pick(rates));
        controller.setLossRate(world.pick(List.of(0.0, 0.5)));
    }

    void strike() {
        // Clients may have deleted every index, which leaves no primary or replica to aim at.
        if (controller.layout().shards().isEmpty() || controller.placesNothing()) return;
        String primary = anyPrimary();
        boolean onPrimary = world.chance(0.4);
        world.pick(faults)
                .accept(world.pick(nodes.stream()
                        .filter(node -> !onPrimary || node.name().equals(primary))
                        .toList()));
    }

    void heal() {
        network.heal();
        controller.setLossRate(0);
        controller.goDown(0);
        for (M node : nodes) {
            node.restart();
            node.fibers().setSlowWorkRate(0);
            node.storeFaults().rate = 0;
            node.storeFaults().cutOffUntil = 0;
            node.storeFaults().slowUntil = 0;
        }
    }

    private void crash(M node) {
        node.fibers().kill();
        world.after(duration(), node::restart);
    }

    private void outage() {
        long until = world.now() + duration();
        nodes.forEach(node -> node.storeFaults().cutOffUntil = until);
    }

    private void isolate(M node) {
        long millis = duration();
        for (M other : nodes) {
            network.cut(node.name(), other.name(), millis);
            network.cut(other.name(), node.name(), millis);
        }
    }

    private String anyPrimary() {
        return world.pick(List.copyOf(controller.layout().shards().values())).primary();
    }

    long duration() {
        return world.random().nextLong(world.pick(List.of(300L, 4_000L, 25_000L)));
    }
}
