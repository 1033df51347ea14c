package io.sluice.replication.publish;

import io.sluice.format.Owner;
import io.sluice.id.CheckpointId;
import io.sluice.replication.message.CopyReport;
import io.sluice.replication.message.MergeReport;
import io.sluice.runtime.SafetyTimes;
import io.sluice.shard.Crowding;
import io.sluice.shard.Freshness;
import io.sluice.shard.ReplicaDisk;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copies, as its writer knows them. A copy may serve only on the strength of a head that lists it, so the
 * writer knows every copy that may be serving without asking the controller: those listed, and those dropped less
 * than a proof's lifetime ago.
 */
final class TrackedCopies {
    private static final long SILENCE_MILLIS = 3_000;
    /** A node can be alive to the controller and cut off from this writer for good. It must not pin objects for ever. */
    static final long ABANDON_MILLIS = 10 * 60_000;

    private static final long UNTIL_PUBLISHED = Long.MAX_VALUE;

    private record Heard(CopyReport report, CheckpointId oldestInUse, long at) {}

    /** One stay off the list. */
    private static final class Absence {
        boolean excused;
    }

    private final Map<String, Heard> heard = new HashMap<>();
    private final Map<String, Long> leavingUntil = new TreeMap<>();
    private final Map<String, Long> assignedAt = new TreeMap<>();
    private final Map<String, Absence> absences = new HashMap<>();

    /** When each last said that it serves. */
    private final Map<String, Long> servedAt = new HashMap<>();

    /** Those that have said farewell since their last report. */
    private final Set<String> stopping = new HashSet<>();

    private List<String> held = List.of();
    private List<String> wanted;
    private List<String> listed;

    TrackedCopies(Owner.Base base) {
        listed = base.copies();
        wanted = listed;
        base.leaving().forEach(node -> leavingUntil.put(node, UNTIL_PUBLISHED));
    }

    /** An absent node is dropped from the list, so that nobody waits for it, but its files are still kept. */
    void assign(List<String> copies, Predicate<String> alive, long now) {
        assignedAt.keySet().retainAll(copies);
        copies.forEach(node -> assignedAt.putIfAbsent(node, now));
        held = copies.stream()
                .filter(node -> now - assignedAt.getOrDefault(node, now) < ABANDON_MILLIS
                        || heardWithin(node, ABANDON_MILLIS, now))
                .toList();
        wanted = held.stream()
                .filter(node ->
                        alive.test(node) || (heardWithin(node, SILENCE_MILLIS, now) && !stopping.contains(node)))
                .sorted()
                .toList();
        leavingUntil.values().removeIf(until -> until <= now);
        heard.keySet().retainAll(followers());
        stopping.retainAll(heard.keySet());
        servedAt.keySet().retainAll(heard.keySet());
        absences.keySet().retainAll(leavingUntil.keySet());
    }

    boolean needsPublishing() {
        return !wanted.equals(listed);
    }

    /** The list for the next head. Those that it adds may serve from the moment that it lands. */
    List<String> propose() {
        for (String node : listed) {
            if (!wanted.contains(node)) leavingUntil.put(node, UNTIL_PUBLISHED);
        }
        wanted.forEach(leavingUntil::remove);
        wanted.forEach(absences::remove);
        listed = wanted;
        return listed;
    }

    List<String> leaving() {
        return List.copyOf(leavingUntil.keySet());
    }

    /** The proposed list is stored, so no proof that names a dropped copy can be newer than this. */
    void onPublished(long now) {
        leavingUntil.replaceAll((_, until) -> Math.min(until, now + SafetyTimes.DROPPED_COPY_SERVES));
    }

    void onReport(String node, CopyReport report, long now) {
        stopping.remove(node);
        if (report.serving()) servedAt.put(node, now);
        // A late report must not undo a newer one. A copy that restarts serves nothing older than it reported.
        Heard before = heard.get(node);
        boolean late = before != null && before.oldestInUse().isAfter(report.oldestInUse());
        heard.put(node, new Heard(report, before != null && late ? before.oldestInUse() : report.oldestInUse(), now));
    }

    void onStopping(String node) {
        stopping.add(node);
    }

    /** Whether a read of the head that is sent now could prove something for the node. */
    boolean mayBeInHead(String node) {
        return listed.contains(node) || leavingUntil.getOrDefault(node, 0L) == UNTIL_PUBLISHED;
    }

    /**
     * For a node that the stored head does not list. Run the result on learning that it has had no proof at some time after this call.
     * That has no effect if it was listed again meanwhile.
     */
    Runnable excuseFor(String node) {
        Absence absence = absences.computeIfAbsent(node, _ -> new Absence());
        return () -> absence.excused = true;
    }

    boolean mayServe(String node, long now) {
        Absence absence = absences.get(node);
        if (absence != null && absence.excused) return false;
        return listed.contains(node) || leavingUntil.getOrDefault(node, now) > now;
    }

    /** Every node that has or is getting a copy. One that was abandoned is still sent hints, and rejoins by answering. */
    SortedSet<String> followers() {
        SortedSet<String> nodes = new TreeSet<>();
        addFollowersTo(nodes);
        return nodes;
    }

    void addFollowersTo(Set<String> nodes) {
        nodes.addAll(assignedAt.keySet());
        nodes.addAll(listed);
        nodes.addAll(leavingUntil.keySet());
    }

    /** The nodes for which objects are kept. */
    private SortedSet<String> holders() {
        SortedSet<String> nodes = new TreeSet<>(held);
        nodes.addAll(listed);
        nodes.addAll(leavingUntil.keySet());
        return nodes;
    }

    /** A copy that has not reported holds everything. */
    CheckpointId oldestInUse() {
        return holders().stream()
                .map(node -> heard.containsKey(node) ? heard.get(node).oldestInUse() : CheckpointId.NONE)
                .min(Comparator.naturalOrder())
                .orElse(CheckpointId.NONE);
    }

    /** The other nodes that are serving and in touch. */
    Set<String> healthyReplicas(String self, long now) {
        return listed.stream()
                .filter(node -> !node.equals(self) && heardWithin(node, Freshness.LIMIT_MILLIS, now))
                .filter(node -> Objects.requireNonNull(heard.get(node)).report().serving())
                .collect(Collectors.toSet());
    }

    /** The worst among the copies that are in touch. One that has stopped serving needs merges most. */
    Crowding crowding(long now) {
        return heard.values().stream()
                .filter(last -> now - last.at() < Freshness.LIMIT_MILLIS)
                .map(last -> last.report().crowding())
                .max(Comparator.naturalOrder())
                .orElse(Crowding.NONE);
    }

    /**
     * Of the healthy replicas that may take over, the one with the least disk to spare. Null if none has said. One that is silent or
     * does not serve holds no write back, as a dead one does not.
     */
    @Nullable
    ReplicaDisk tightestReplica(String self, Predicate<String> searchOnly, long now) {
        ReplicaDisk tightest = null;
        for (String node : new TreeSet<>(healthyReplicas(self, now))) {
            CopyReport report = Objects.requireNonNull(heard.get(node)).report();
            Long spare = report.spareDiskBytes();
            if (spare != null && !searchOnly.test(node) && (tightest == null || spare < tightest.spareBytes()))
                tightest = new ReplicaDisk(node, spare, Objects.requireNonNullElse(report.diskFloorBytes(), 0L));
        }
        return tightest;
    }

    /** How the other nodes with a copy stand with a pending merge, but for those whose disks something else has filled. */
    List<MergeWait.Replica> replicasFor(String key, String self, long now) {
        Set<String> healthy = healthyReplicas(self, now);
        return Stream.concat(held.stream(), listed.stream())
                .distinct()
                .filter(node -> !node.equals(self) && !hasExhaustedDisk(node))
                .map(node -> new MergeWait.Replica(
                        node,
                        healthy.contains(node)
                                ? MergeWait.Standing.SERVING
                                : listed.contains(node) ? MergeWait.Standing.ALIVE : MergeWait.Standing.ABSENT,
                        servedAt.containsKey(node) ? now - servedAt.get(node) : Long.MAX_VALUE,
                        merge(node, key)))
                .toList();
    }

    private boolean hasExhaustedDisk(String node) {
        Heard last = heard.get(node);
        return last != null && last.report().hasExhaustedDisk();
    }

    /** What the node last said of a pending merge. */
    private MergeReport merge(String node, String key) {
        Heard last = heard.get(node);
        return Stream.ofNullable(last)
                .flatMap(it -> it.report().merges().stream())
                .filter(merge -> merge.key().equals(key))
                .findFirst()
                .orElse(new MergeReport(key, MergeReport.State.FETCHING, 0));
    }

    private boolean heardWithin(String node, long millis, long now) {
        Heard last = heard.get(node);
        return last != null && now - last.at() < millis;
    }
}
