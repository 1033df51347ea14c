package io.sluice.check.judge;

import io.sluice.check.history.Event.Delete;
import io.sluice.check.history.Event.Logged;
import io.sluice.check.history.Event.Manifest;
import io.sluice.check.history.Event.Owner;
import io.sluice.check.history.Event.Revision;
import io.sluice.id.CheckpointId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One shard in the bucket: its owners, checkpoints, log records and listed copies, with their times. */
final class Timeline {
    static final long NEVER = Long.MAX_VALUE / 2;

    record Published(long time, Manifest manifest) {}

    private record Position(long term, long seqNo) {}

    private record Durable(Logged record, long time) {}

    final NavigableMap<Long, Owner> owners = new TreeMap<>();
    final NavigableMap<CheckpointId, Published> published = new TreeMap<>();
    private final NavigableMap<Long, Long> firstPublishedBySeqNo = new TreeMap<>();
    private final TreeSet<Long> publicationTimes = new TreeSet<>();
    private final Map<Position, Long> logged = new HashMap<>();

    /** Indexed only when asked about, since no recorder writes to most shards of a large run. */
    private final List<Durable> unindexed = new ArrayList<>();

    private final NavigableMap<Long, List<String>> lists = new TreeMap<>();
    private final NavigableMap<CheckpointId, Delete> losses = new TreeMap<>();
    private long lastLoggedAt;

    @Nullable
    Owner owner() {
        return owners.isEmpty() ? null : owners.lastEntry().getValue();
    }

    /** The checkpoint that it was restored from, if any. */
    CheckpointId origin() {
        return owners.firstEntry().getValue().base();
    }

    boolean deleted() {
        Owner owner = owner();
        return owner != null && owner.tombstone();
    }

    Published publish(long time, Manifest manifest) {
        Published checkpoint = new Published(time, manifest);
        published.put(manifest.checkpoint(), checkpoint);
        firstPublishedBySeqNo.putIfAbsent(manifest.maxSeqNo(), time);
        publicationTimes.add(time);
        return checkpoint;
    }

    void log(Logged record, long time) {
        unindexed.add(new Durable(record, time));
        if (!record.seqNos().isEmpty()) lastLoggedAt = Math.max(lastLoggedAt, time);
    }

    long lastLoggedAt() {
        return lastLoggedAt;
    }

    void list(long time, List<String> copies) {
        if (lists.isEmpty() || !lists.lastEntry().getValue().equals(copies)) lists.put(time, copies);
    }

    /** Notes that an object of a checkpoint was deleted. Calls come in the order of time. */
    void lose(CheckpointId checkpoint, Delete delete) {
        if (losses.ceilingKey(checkpoint) == null) losses.put(checkpoint, delete);
    }

    /** The first deletion of an object of this checkpoint or a later one. */
    @Nullable
    Delete firstLoss(CheckpointId checkpoint) {
        var loss = losses.ceilingEntry(checkpoint);
        return loss == null ? null : loss.getValue();
    }

    long supersededAt(CheckpointId checkpoint) {
        var next = published.higherEntry(checkpoint);
        return next == null ? NEVER : next.getValue().time;
    }

    long firstPublicationAfter(long time) {
        return Objects.requireNonNullElse(publicationTimes.higher(time), NEVER);
    }

    long publishedAt(long seqNo) {
        var first = firstPublishedBySeqNo.ceilingEntry(seqNo);
        return first == null ? NEVER : first.getValue();
    }

    long loggedAt(Revision revision) {
        for (Durable durable : unindexed) {
            for (long seqNo : durable.record().seqNos())
                logged.merge(new Position(durable.record().term(), seqNo), durable.time(), Math::min);
        }
        unindexed.clear();
        return logged.getOrDefault(new Position(revision.term(), revision.seqNo()), NEVER);
    }

    /** The first checkpoint of this term or a later one. */
    @Nullable
    Published firstFrom(long term) {
        var first = published.ceilingEntry(new CheckpointId(term, 0));
        return first == null ? null : first.getValue();
    }

    /** Whether every head in a span listed a copy. */
    boolean wasListed(String node, long from, long to) {
        Long first = lists.floorKey(from);
        return first != null
                && lists.subMap(first, true, to, true).values().stream().allMatch(copies -> copies.contains(node));
    }

    /** Whether a copy was live all through a span: listed, or dropped from the list less than 10 s before. */
    boolean wasLive(String node, long from, long to) {
        long liveUntil = Long.MIN_VALUE;
        for (var list : lists.headMap(to, true).entrySet()) {
            if (!list.getValue().contains(node)) continue;
            if (list.getKey() > Math.max(from, liveUntil)) return false;
            liveUntil = Objects.requireNonNullElse(lists.higherKey(list.getKey()), NEVER) + Limits.STALENESS;
        }
        return liveUntil >= to;
    }
}
