package io.sluice.check.fault;

import static io.sluice.check.fault.Breakage.rule;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.check.fault.Breakage.Meanwhile;
import io.sluice.check.fault.Placement.Copy;
import io.sluice.check.load.Http;
import io.sluice.check.load.LargeReads;
import io.sluice.check.load.Load;
import io.sluice.json.Json;
import io.sluice.launch.ClusterProcess.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One fault, from breaking to healing. Each method says what it did, or nothing if another fault had its target. */
final class Fault {
    private static final String HOSTILE = """
            {"errorRate": %s, "lostReplyRate": %s, "lateWriteRate": %2$s, "cutBodyRate": %2$s, "flipBitRate": %2$s, "listDelayMs": 30000}""";

    static final List<String> ROLL_KEYS = List.of("members", "roster", "attendance");

    /** The kinds of key that say what exists and who does what, beside the roll. */
    private static final List<String> RECORDS =
            List.of("^catalog", "^definitions/", "^jobs/", "^snapshots", "/owner$", "/(history|annals)$");

    private final Rig rig;
    private final RandomGenerator random;
    private final CountDownLatch over;
    private final List<String> nodes;
    final Breakage breakage;
    final Placement placement;

    Fault(Rig rig, RandomGenerator random, CountDownLatch over) {
        this.rig = rig;
        this.random = random;
        this.over = over;
        nodes = rig.names(Role.NODE);
        breakage = new Breakage(rig);
        placement = new Placement(rig, nodes);
    }

    String inject(FaultKind kind) throws IOException, InterruptedException {
        String primary = any(placement.primaryHolders());
        String node = any(List.of(primary, primary, placement.controller(), any(nodes)));
        return switch (kind) {
            case KILL -> breakage.killed(List.of(primary), _ -> {}, () -> hold(0, 8));
            case TERMINATE -> breakage.terminate(node);
            case PAUSE -> breakage.paused(node, () -> hold(1, any(List.of(5, 20, 20, 60))));
            case DOUBLE_FAILOVER ->
                breakage.killed(List.of(primary), _ -> {}, () -> hold(0, 1) + strikeSuccessor(primary));
            case ZOMBIE -> zombie(primary);
            case EMPTY_DISK -> breakage.killed(List.of(node), Disks::wipe, () -> hold(0, 3));
            case OLD_DISK -> breakage.killed(List.of(node), Disks::swapWithOld, () -> hold(0, 3));
            case DAMAGED_FILES -> damageFiles(node);
            case WIPE_ALL -> breakage.killed(nodes, Disks::wipe, () -> "");
            // It still has the store and its clients, so only the seals can stop it.
            case ISOLATE -> breakage.cut(List.of(primary), nodes, true, () -> hold(6, 20));
            case PARTITION -> partition(node);
            case RESET_CONNECTIONS -> resetConnections();
            case LOST_CONTROLLER -> loseController();
            case FAILING_ROLL -> failRoll(node);
            case CLOCK_JUMP -> jumpClock(any(Rig.NODES_WITH_SETTABLE_CLOCKS));
            case STORE_RESTART -> restartStore();
            case STORE_OUTAGE ->
                breakage.withRule(
                        "{\"outage\": \"%s\"}".formatted(any(List.of("refuse", "blackhole"))), () -> hold(1, 14));
            case HOSTILE_STORE ->
                breakage.withRule(
                        random.nextBoolean() ? HOSTILE.formatted(0.01, 0.001) : HOSTILE.formatted(0.1, 0.05),
                        () -> hold(5, 20));
            case STALLED_FETCH ->
                breakage.withRule(
                        rule(any(placement.replicaHolders()), "GET", "/(packs|segments)/", "\"outage\": \"blackhole\""),
                        () -> hold(14, 25));
            case STALLED_PUBLISH ->
                breakage.withRule(
                        rule(primary, "PUT", any(List.of("/head$", "/packs/", "/log/")), "\"errorRate\": 1"),
                        () -> hold(5, 20));
            case MOVE -> move();
            case REPLICA_COUNT -> changeReplicas();
            case STALLED_CATALOG ->
                breakage.withRule(
                        "{\"methods\": [\"PUT\"], \"keyPattern\": \"^catalog\", \"errorRate\": 1}", () -> hold(11, 20));
            case PARTIAL_STORE ->
                breakage.withRule(
                        rule(node, any(List.of("DELETE", "LIST", "POST", "GET")), ".", "\"errorRate\": 1"),
                        () -> hold(5, 20));
            case FULL_DISK -> fillDisk();
            case LARGE_READS ->
                node + " answered " + LargeReads.send(rig.admin(node), Duration.ofSeconds(random.nextInt(4, 9))) + ". ";
            case LOW_CAP ->
                breakage.withRule(
                        "{\"keyPattern\": \"\", \"rps\": %d}".formatted(nodes.size() * random.nextInt(1, 6)),
                        () -> hold(10, 25));
            case ZONE_LOSS -> loseZone();
            case SLOW_JOIN -> joinSlowly(node);
            case REPLACED_NODE -> breakage.replaced(node, () -> hold(6, 10), () -> hold(8, 12));
            case STUTTER -> stutter(any(nodes));
            case FIREWALL -> firewall(any(List.of(node, placement.controller())));
            case NEW_ADDRESS -> readdress(random.nextInt(3) == 0 ? nodes : List.of(node));
            case LATE_WRITES -> breakage.withRule(rule(node, "PUT", any(RECORDS), "\"hold\": true"), () -> hold(5, 20));
            case FAILING_KEYS ->
                breakage.withRule(
                        "{\"keyPattern\": \"%s\", \"errorRate\": 1}".formatted(any(RECORDS)), mayKill(primary));
            case CALM, ROLLING_RESTART, LAME_WRITER, FLOOD, DAMAGED_ROLL ->
                throw new IllegalArgumentException(kind + " runs alone");
        };
    }

    /** A node starts, on its own disk or a new one, with its clients and the store. The cluster is out of its reach. */
    private String joinSlowly(String node) throws IOException, InterruptedException {
        Breakage.DiskChange disk = random.nextBoolean() ? Disks::wipe : _ -> {};
        return breakage.cut(List.of(node), nodes, true, () -> {
            String killed = breakage.killed(List.of(node), disk, () -> "");
            for (int waited = 0; waited < 30 && rig.admin(node).get("/").call().status() <= 0; waited++) hold(0.9, 1);
            return killed + hold(10, 20);
        });
    }

    /** It is paused or cut off, with or without its store. Or the store parks its writes of the roll until it has a successor. */
    private String loseController() throws IOException, InterruptedException {
        String controller = placement.controller();
        Meanwhile hold = () -> hold(1, 18);
        return switch (random.nextInt(4)) {
            case 0 -> breakage.paused(controller, hold);
            case 1 -> breakage.cut(List.of(controller), nodes, true, hold);
            case 2 -> breakage.cut(List.of(controller), concat(nodes, List.of(Rig.STORE)), true, hold);
            default ->
                breakage.withRule(
                        rule(controller, "PUT", anyOf(ROLL_KEYS), "\"hold\": true"),
                        () -> breakage.cut(List.of(controller), nodes, true, hold));
        };
    }

    /** One of its keys fails altogether, or none takes writes, so that nobody can be elected. A node may be killed meanwhile. */
    private String failRoll(String node) throws IOException, InterruptedException {
        String oneKey = anyOf(List.of(any(ROLL_KEYS)));
        String rule = random.nextBoolean()
                ? "{\"keyPattern\": \"%s\", \"errorRate\": 1}".formatted(oneKey)
                : "{\"methods\": [\"PUT\"], \"keyPattern\": \"%s\", \"errorRate\": 1}".formatted(anyOf(ROLL_KEYS));
        return breakage.withRule(rule, mayKill(node));
    }

    /** A wait, for which the node is dead in half the cases. */
    Meanwhile mayKill(String node) {
        Meanwhile hold = () -> hold(3, 15);
        return random.nextBoolean() ? hold : () -> breakage.killed(List.of(node), _ -> {}, hold);
    }

    /** Pauses that are mostly too short for the others to count it out, or for itself to notice. */
    private String stutter(String node) throws IOException, InterruptedException {
        int pauses = 0;
        for (int left = random.nextInt(5, 15); left > 0 && over.getCount() > 0; left--) {
            if (!breakage.paused(node, () -> hold(0, 1.5)).isEmpty()) pauses++;
            hold(0.1, 1);
        }
        return pauses == 0 ? "" : "paused %s %d times. ".formatted(node, pauses);
    }

    /** A node cannot call the others, or cannot be called. Calls the other way are answered. */
    private String firewall(String node) throws IOException, InterruptedException {
        Meanwhile hold = () -> hold(8, 25);
        return random.nextBoolean()
                ? breakage.barCalls(List.of(node), nodes, hold)
                : breakage.barCalls(nodes, List.of(node), hold);
    }

    private String readdress(List<String> moved) throws IOException, InterruptedException {
        Breakage.DiskChange disk = random.nextBoolean() ? Disks::wipe : _ -> {};
        return breakage.killed(moved, disk, () -> {
            for (String node : moved) rig.readdress(node);
            return hold(0, 3);
        });
    }

    private static String anyOf(List<String> keys) {
        return "^(" + String.join("|", keys) + ")$";
    }

    /** Every third node is killed, or cut off from everything but clients. */
    private String loseZone() throws IOException, InterruptedException {
        int zone = random.nextInt(3);
        List<String> lost =
                nodes.stream().filter(node -> nodes.indexOf(node) % 3 == zone).toList();
        Meanwhile hold = () -> hold(8, 20);
        return random.nextBoolean()
                ? breakage.killed(lost, _ -> {}, hold)
                : breakage.cut(lost, concat(nodes, List.of(Rig.STORE)), true, hold);
    }

    /** The node is given a primary first, and a merge that does not fit afterwards. It may have to start so, too. */
    private String fillDisk() throws IOException, InterruptedException {
        String node = nodes.getLast();
        String moved = placement.copies().stream()
                .filter(copy -> copy.primary() && copy.index().equals(Load.BUSY_INDEX))
                .findFirst()
                .map(copy -> move(copy, node))
                .orElse("");
        hold(2, 4);
        long left = any(List.of(0L, 300_000L, 3_000_000L));
        rig.smallDisk().fill(left);
        rig.admin(node).send("POST", "/" + Load.BUSY_INDEX + "/_forcemerge?max_num_segments=1", "");
        String restart = hold(2, 8) + (random.nextInt(3) == 0 ? breakage.killed(List.of(node), _ -> {}, () -> "") : "");
        hold(4, 10);
        rig.smallDisk().free();
        return "%s had %d bytes free. %s%s".formatted(node, left, moved, restart);
    }

    private String strikeSuccessor(String dead) throws IOException, InterruptedException {
        String next = any(nodes.stream().filter(node -> !node.equals(dead)).toList());
        List<String> heirs = placement.heirsOf(dead);
        if (!heirs.isEmpty()) next = any(heirs);
        return switch (random.nextInt(3)) {
            case 0 -> breakage.killed(List.of(next), _ -> {}, () -> hold(0, 5));
            case 1 -> breakage.paused(next, () -> hold(4, 10));
            default -> move() + hold(0, 5);
        };
    }

    /** The store parks one of the primary's writes, and applies it only after the failover and some cleanup. */
    private String zombie(String primary) throws IOException, InterruptedException {
        String rule = rule(primary, "PUT", any(List.of("/head$", "/head$", "/packs/", "/log/")), "\"hold\": true");
        return breakage.withRule(rule, () -> hold(1.2, 2) + breakage.paused(primary, () -> hold(6, 20)));
    }

    private String partition(String node) throws IOException, InterruptedException {
        List<String> side = random.nextInt(4) == 0 ? List.of(node, any(nodes)) : List.of(node);
        List<String> store = List.of(Rig.STORE);
        List<String> others = any(List.of(nodes, List.of(any(nodes)), store, store, concat(nodes, store)));
        Meanwhile hold = () -> hold(3, 22);
        return switch (random.nextInt(3)) {
            case 0 -> breakage.cut(side, others, false, hold);
            case 1 -> breakage.cut(others, side, false, hold);
            default -> breakage.cut(side, others, true, hold);
        };
    }

    private String resetConnections() throws InterruptedException {
        int times = random.nextInt(1, 8);
        for (int i = 0; i < times; i++) {
            rig.network.reset();
            hold(0, 1);
        }
        return times + " times. ";
    }

    private String damageFiles(String node) throws IOException, InterruptedException {
        List<String> damage = new ArrayList<>();
        return breakage.killed(List.of(node), stopped -> damage.addAll(Disks.damage(stopped, random)), () -> "")
                + String.join(", ", damage);
    }

    /** Half the time the node also loses the store, so that it must refuse whatever its wall clock says. */
    private String jumpClock(String node) throws IOException, InterruptedException {
        int seconds = any(List.of(-86_400, -600, -20, 20, 600, 86_400));
        Meanwhile jump = () -> {
            rig.clocks.set(node, seconds);
            hold(5, 16);
            rig.clocks.set(node, 0);
            return "%s by %+d s. ".formatted(node, seconds);
        };
        return random.nextBoolean() ? jump.run() : breakage.cut(List.of(node), List.of(Rig.STORE), true, jump);
    }

    private String restartStore() throws IOException, InterruptedException {
        String done = breakage.killed(List.of(Rig.STORE), _ -> {}, () -> hold(0, 5));
        if (done.isEmpty()) return done;
        rig.cluster.awaitReady(member -> member.role() == Role.STORE);
        rig.changeStoreRules(_ -> {});
        return done;
    }

    private String move() {
        List<Copy> copies = placement.copies();
        for (int tries = 0; tries < 5 && !copies.isEmpty(); tries++) {
            boolean ofPrimary = random.nextInt(3) > 0;
            List<Copy> candidates =
                    copies.stream().filter(copy -> !ofPrimary || copy.primary()).toList();
            String moved = move(any(candidates.isEmpty() ? copies : candidates), any(nodes));
            if (!moved.isEmpty()) return moved;
        }
        return "";
    }

    private String move(Copy copy, String to) {
        ObjectNode move = Json.object()
                .put("index", copy.index())
                .put("shard", copy.shard())
                .put("from_node", copy.node())
                .put("to_node", to);
        Http.Answer answer =
                rig.admin(any(nodes)).send("POST", "/_cluster/reroute", "{\"commands\": [{\"move\": " + move + "}]}");
        return answer.ok() ? "moved " + (copy.primary() ? "p " : "r ") + move + ". " : "";
    }

    private String changeReplicas() {
        int count = random.nextInt(1, Math.min(4, nodes.size()));
        String index = any(List.of(Load.BUSY_INDEX, Load.IDLE_INDEX));
        boolean done = rig.admin(any(nodes))
                .send("PUT", "/" + index + "/_settings", "{\"number_of_replicas\": " + count + "}")
                .ok();
        return done ? index + " to " + count + ". " : "";
    }

    /** Waits for some seconds between the two, or until the run is over. */
    String hold(double least, double most) throws InterruptedException {
        var _ = over.await((long) (1000 * random.nextDouble(least, most)), TimeUnit.MILLISECONDS);
        return "";
    }

    /** Draws one number whatever the size, so that the cluster's state does not shift later draws. */
    <T> T any(List<T> choices) {
        return choices.get((int) (random.nextDouble() * choices.size()));
    }

    private static List<String> concat(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
