package io.sluice.check.fault;

import io.sluice.check.fault.Network.Cut;
import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The ways to break a process, the network or the store and to mend it again. A {@link Fault} chooses what, and for how long. */
record Breakage(Rig rig) {
    /** What happens while something is broken. */
    interface Meanwhile {
        String run() throws IOException, InterruptedException;
    }

    interface DiskChange {
        void apply(Path diskOfStoppedProcess) throws IOException;
    }

    String killed(List<String> names, DiskChange change, Meanwhile meanwhile) throws IOException, InterruptedException {
        if (!rig.claim(names)) return "";
        for (String name : names) rig.cluster.kill(name);
        String more = meanwhile.run();
        for (String name : names) change.apply(rig.disk(name));
        rig.launch(names);
        rig.release(names);
        return "killed " + names + ". " + more;
    }

    String terminate(String name) throws IOException, InterruptedException {
        if (!rig.claim(List.of(name))) return "";
        rig.cluster.terminate(name);
        rig.launch(List.of(name));
        rig.release(List.of(name));
        return "stopped " + name + ". ";
    }

    String paused(String name, Meanwhile meanwhile) throws IOException, InterruptedException {
        if (!rig.claim(List.of(name))) return "";
        String done = pause(name, meanwhile);
        rig.release(List.of(name));
        return done;
    }

    /**
     * A node is paused, and wakes to find another process under its name. Its clients stay with it. It should then exit, so
     * that is no crash. At the end both are killed, and the first starts again.
     */
    String replaced(String name, Meanwhile beforeTwin, Meanwhile besideTwin) throws IOException, InterruptedException {
        if (!rig.claim(List.of(name))) return "";
        long start = HistoryFile.now();
        String done = pause(name, () -> beforeTwin.run() + rig.twins.start(rig.cluster.member(name)));
        done += besideTwin.run();
        rig.twins.kill(name);
        rig.cluster.kill(name);
        rig.history.add(new Event.Replaced(name, start, HistoryFile.now()));
        rig.launch(List.of(name));
        rig.release(List.of(name));
        return done;
    }

    private String pause(String name, Meanwhile meanwhile) throws IOException, InterruptedException {
        rig.cluster.pause(name);
        // The signal takes a moment to reach every thread.
        Thread.sleep(200);
        long start = HistoryFile.now();
        String more = meanwhile.run();
        rig.history.add(new Event.Pause(name, start, HistoryFile.now()));
        rig.cluster.resume(name);
        return "paused " + name + ". " + more;
    }

    String cut(List<String> from, List<String> to, boolean bothWays, Meanwhile meanwhile)
            throws IOException, InterruptedException {
        List<Cut> cuts = cuts(from, to, false);
        if (bothWays) cuts.addAll(cuts(to, from, false));
        return "cut %s %s %s. %s".formatted(from, bothWays ? "<->" : "->", to, withCuts(cuts, meanwhile));
    }

    String barCalls(List<String> from, List<String> to, Meanwhile meanwhile) throws IOException, InterruptedException {
        return "%s could not call %s. %s".formatted(from, to, withCuts(cuts(from, to, true), meanwhile));
    }

    private static List<Cut> cuts(List<String> senders, List<String> receivers, boolean answersPass) {
        List<Cut> cuts = new ArrayList<>();
        for (String sender : senders) {
            for (String receiver : receivers) {
                if (!sender.equals(receiver)) cuts.add(new Cut(sender, receiver, answersPass));
            }
        }
        return cuts;
    }

    private String withCuts(List<Cut> cuts, Meanwhile meanwhile) throws IOException, InterruptedException {
        rig.network.cut(cuts);
        String more = meanwhile.run();
        rig.network.mend(cuts);
        return more;
    }

    String withRule(String rule, Meanwhile meanwhile) throws IOException, InterruptedException {
        rig.changeStoreRules(rules -> rules.add(rule));
        String more = meanwhile.run();
        rig.changeStoreRules(rules -> rules.remove(rule));
        return rule + ". " + more;
    }

    static String rule(String client, String method, String keys, String effect) {
        return "{\"clients\": [\"%s\"], \"methods\": [\"%s\"], \"keyPattern\": \"%s\", %s}"
                .formatted(client, method, keys, effect);
    }
}
