package io.sluice.replication.publish;

import io.sluice.format.Keys;
import io.sluice.id.CheckpointId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which of a shard's checkpoints must still be whole in the bucket (P5), and so which objects may go. A checkpoint is
 * let go once its successor has been published for the grace period and every copy has moved past it.
 */
final class Retention {
    static final long NO_PACK = Long.MAX_VALUE;

    /** {@code oldestPack} is of this writer. {@code inherited} means that it uses a pack of an earlier term. */
    private record Held(CheckpointId id, long publishedAt, long oldestPack, boolean inherited) {}

    private final long term;
    private final long graceMillis;
    private final Deque<Held> held = new ArrayDeque<>();

    /** The shard's own objects that are known to exist, each with the last checkpoint of this term that used it. */
    private final Map<String, CheckpointId> lastUse = new TreeMap<>();

    Retention(long term, long graceMillis) {
        this.term = term;
        this.graceMillis = graceMillis;
        // Stands for every checkpoint of earlier terms. Their objects are not known, so it holds all of them.
        held.add(new Held(CheckpointId.NONE, 0, NO_PACK, true));
    }

    /** Notes an object that this term wrote or found. */
    void onFound(String key) {
        lastUse.putIfAbsent(key, CheckpointId.NONE);
    }

    void onDeleted(List<String> keys) {
        keys.forEach(lastUse::remove);
    }

    /** Only for a head write that is known to have won. */
    void onPublished(CheckpointId id, Set<String> keys, String writer, boolean inherited, long now) {
        long oldestPack = NO_PACK;
        for (String key : keys) {
            Keys.WriterKey pack = Keys.parseWriterKey(key);
            if (pack == null) lastUse.put(key, id);
            else if (pack.writer().equals(writer)) oldestPack = Math.min(oldestPack, pack.number());
        }
        held.add(new Held(id, now, oldestPack, inherited));
    }

    /** {@code oldestInUse} is the oldest checkpoint that any copy may still use. */
    void advance(CheckpointId oldestInUse, long now) {
        while (held.size() > 1) {
            Held first = held.removeFirst();
            Held next = held.getFirst();
            if (next.id().isAfter(oldestInUse) || now - next.publishedAt() < graceMillis) {
                held.addFirst(first);
                return;
            }
        }
    }

    /** Whether checkpoints of earlier terms are all let go. Until then nothing is garbage. */
    boolean pastEarlierTerms() {
        return held.getFirst().id().term() == term;
    }

    Set<String> known() {
        return lastUse.keySet();
    }

    int heldCheckpoints() {
        return held.size();
    }

    boolean settled() {
        return held.stream().noneMatch(Held::inherited);
    }

    long oldestPack() {
        return held.stream().mapToLong(Held::oldestPack).min().orElse(NO_PACK);
    }

    /** {@code upcoming} are the objects that a checkpoint still to be published may use. */
    List<String> garbage(Set<String> upcoming) {
        CheckpointId oldest = held.getFirst().id();
        return lastUse.entrySet().stream()
                .filter(object -> oldest.isAfter(object.getValue()) && !upcoming.contains(object.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
