package io.sluice.check.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Flood;
import io.sluice.check.load.Http;
import io.sluice.check.load.Load;
import io.sluice.launch.ClusterProcess.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The faults that have a healthy cluster to themselves, so that what goes on working can be judged too. */
final class IsolatedFault {
    private static final Duration HEALING_LIMIT = Duration.ofSeconds(60);
    private static final int LAME_SECONDS = 35;
    private static final List<String> LAMENESS = List.of(
            "\"errorRate\": 1",
            "\"errorRate\": 1, \"errorStatus\": 403",
            "\"outage\": \"blackhole\"",
            "\"flipBitRate\": 1");

    private final Rig rig;
    private final RandomGenerator random;
    private final CountDownLatch over;

    IsolatedFault(Rig rig, RandomGenerator random, CountDownLatch over) {
        this.rig = rig;
        this.random = random;
        this.over = over;
    }

    /** Says what it did, or nothing if the cluster was not healthy in time. */
    String inject(FaultKind kind) throws IOException, InterruptedException {
        if (!awaitHealth()) return "";
        Fault fault = new Fault(rig, random, over);
        return switch (kind) {
            case CALM -> calm(fault);
            case ROLLING_RESTART -> restartInTurn(fault);
            case LAME_WRITER -> lameWriter(fault);
            case FLOOD -> flood(fault);
            case DAMAGED_ROLL -> damageRoll(fault);
            default -> throw new IllegalArgumentException(kind + " shares the cluster");
        };
    }

    private String calm(Fault fault) throws InterruptedException {
        long start = HistoryFile.now();
        fault.hold(12, 16);
        rig.history.add(new Event.Calm(start, HistoryFile.now()));
        return "no fault. ";
    }

    private String restartInTurn(Fault fault) throws IOException, InterruptedException {
        StringBuilder done = new StringBuilder();
        for (String node : new LinkedHashSet<>(List.of(
                fault.any(fault.placement.primaryHolders()),
                fault.placement.controller(),
                fault.any(rig.names(Role.NODE))))) {
            long start = HistoryFile.now();
            done.append(fault.breakage.terminate(node));
            boolean healthy = awaitHealth();
            rig.history.add(new Event.PlannedStop(node, start, HistoryFile.now()));
            if (!healthy) break;
        }
        return done.toString();
    }

    /** A writer can read the store, and cannot write some or all of what it must. */
    private String lameWriter(Fault fault) throws IOException, InterruptedException {
        String node = fault.any(fault.placement.primaryHolders());
        String rule =
                Breakage.rule(node, "PUT", fault.any(List.of(".", "/packs/", "/log/", "/head$")), fault.any(LAMENESS));
        return fault.breakage.withRule(rule, () -> {
            long start = HistoryFile.now();
            if (!over.await(LAME_SECONDS, TimeUnit.SECONDS))
                rig.history.add(new Event.Lame(node, start, HistoryFile.now()));
            return "";
        });
    }

    /** It runs alone, since the roll is promised to outlive the loss of only one of its keys. */
    private String damageRoll(Fault fault) throws IOException, InterruptedException {
        String key = fault.any(Fault.ROLL_KEYS);
        rig.damage(key);
        return "overwrote " + key + ". "
                + fault.mayKill(fault.placement.controller()).run();
    }

    /** A bulk load outruns its primary's publishing, and then that primary is killed with its log unpublished. */
    private String flood(Fault fault) throws IOException, InterruptedException {
        Flood flood = new Flood(rig.history, rig.nodes());
        String primary = flood.open().orElse(null);
        if (primary == null) return "";
        // What compresses well would get through a slow store.
        boolean compressible = random.nextInt(3) == 0;
        String rule = compressible
                ? Breakage.rule(primary, "PUT", "/(packs|segments)/", "\"latencyMs\": 60000")
                : Breakage.rule(primary, "PUT", "/segments/", "\"bytesPerSecond\": 200000");
        String done = fault.breakage.withRule(rule, () -> {
            flood.start(compressible);
            fault.hold(24, 28);
            flood.stop();
            return fault.breakage.killed(List.of(primary), _ -> {}, () -> "");
        });
        return done + flood.audit();
    }

    /** Every node is ready, and has seen the main indices green for a few seconds. */
    private boolean awaitHealth() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(HEALING_LIMIT);
        for (int inARow = 0; inARow < 3; ) {
            if (over.await(1, TimeUnit.SECONDS) || Instant.now().isAfter(deadline)) return false;
            rig.reviveCrashed();
            inARow = rig.names(Role.NODE).stream().map(rig::admin).allMatch(this::seesHealth) ? inARow + 1 : 0;
        }
        return true;
    }

    private boolean seesHealth(Http node) {
        if (!node.get("/_ready").ok()) return false;
        JsonNode health = node.get("/_cluster/health/" + Load.BUSY_INDEX + "," + Load.IDLE_INDEX)
                .body();
        return health.path("status").asText().equals("green")
                && health.path("number_of_nodes").asInt()
                        == rig.names(Role.NODE).size();
    }
}
