package io.sluice.check.judge;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Delete;
import io.sluice.check.history.Event.Entry;
import io.sluice.check.history.Event.Head;
import io.sluice.check.history.Event.Manifest;
import io.sluice.check.history.Event.Owner;
import io.sluice.check.history.Event.Slot;
import io.sluice.check.history.Event.Stored;
import io.sluice.id.CheckpointId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays what the store did, and on the way judges what needs no client: P4, and P5 up to the grace period. */
final class BucketReplay {
    private record Name(String shard, CheckpointId checkpoint) {}

    private record Located(Name name, Event.Place place) {}

    private record Use(Timeline timeline, Timeline.Published checkpoint) {}

    /** The first owner of a restored shard is a writer that never ran, and so has no log. */
    private static final String RESTORE = "restore-";

    private final Verdict verdict;
    private final Limits limits;
    private final Map<Located, Manifest> manifests = new HashMap<>();
    private final Map<Name, Event.Place> firstNamedAt = new HashMap<>();
    private final Map<String, Stored> objects = new TreeMap<>();
    private final Map<String, Head> heads = new HashMap<>();
    private final Map<String, NavigableMap<Long, Slot>> logs = new HashMap<>();
    private final Map<String, Slot> seals = new HashMap<>();
    private final Map<String, Timeline> timelines = new TreeMap<>();
    private final Map<String, List<Use>> uses = new HashMap<>();
    private long lastDeletion;

    /** @param stored in the order of the store's commits */
    BucketReplay(List<Stored> stored, List<Manifest> manifests, Verdict verdict, Limits limits) {
        this.verdict = verdict;
        this.limits = limits;
        manifests.forEach(manifest -> this.manifests.put(
                new Located(new Name(manifest.shard(), manifest.checkpoint()), manifest.place()), manifest));
        for (Stored event : stored) {
            switch (event) {
                case Head head -> store(head);
                case Owner owner -> store(owner);
                case Slot slot -> store(slot);
                case Delete delete -> delete(delete);
                case Event.Put put ->
                    verdict.count(put.key().contains("/segments/") ? "shard_objects" : "other_objects");
            }
            if (!(event instanceof Delete)) objects.put(event.key(), event);
        }
        logs.forEach(this::noteDurable);
    }

    Timeline timeline(String shard) {
        return timelines.computeIfAbsent(shard, _ -> new Timeline());
    }

    @Nullable
    Slot sealOf(String writer) {
        return seals.get(writer);
    }

    /** When an operation of that index last became durable, or 0. */
    long lastLoggedIn(String indexUuid) {
        return timelines.entrySet().stream()
                .filter(shard -> shard.getKey().startsWith(indexUuid + "."))
                .mapToLong(shard -> shard.getValue().lastLoggedAt())
                .max()
                .orElse(0);
    }

    long lastDeletion() {
        return lastDeletion;
    }

    /** The objects that a clean bucket would not hold. */
    List<String> garbage() {
        Set<String> used = new HashSet<>();
        timelines.values().stream()
                .filter(timeline -> !timeline.published.isEmpty() && !timeline.deleted())
                .forEach(timeline -> used.addAll(
                        timeline.published.lastEntry().getValue().manifest().keys()));
        used.addAll(newestDefinitions());
        return objects.values().stream()
                .filter(object -> !isPermanent(object) && !object.probesTheStore() && !used.contains(object.key()))
                .map(Stored::key)
                .toList();
    }

    /** For each index that is not deleted. Their keys are {@code definitions/<uuid>/<version>-<tag>}. */
    private Collection<String> newestDefinitions() {
        Comparator<String> byVersion = Comparator.comparingLong(
                key -> Long.parseLong(key.split("[/]", -1)[2].split("-", -1)[0]));
        return objects.keySet().stream()
                .filter(key -> key.startsWith("definitions/"))
                .filter(key -> timelines.containsKey(indexOf(key) + ".0")
                        && !timeline(indexOf(key) + ".0").deleted())
                .collect(Collectors.toMap(BucketReplay::indexOf, key -> key, BinaryOperator.maxBy(byVersion)))
                .values();
    }

    private static String indexOf(String definition) {
        return definition.split("/", -1)[1];
    }

    private boolean isPermanent(Stored object) {
        return object instanceof Head
                || object instanceof Owner
                || (object instanceof Slot slot && slot.equals(seals.get(slot.writer())))
                || (object.key().endsWith("/borrowed") && !object.probesTheStore())
                || object.key().startsWith("begun/")
                // A job's result is kept for longer than any run.
                || object.key().startsWith("jobs/records/")
                || object.key().equals("catalog")
                || object.key().matches("members|roster|attendance");
    }

    private void store(Head head) {
        Head previous = heads.put(head.writer(), head);
        boolean legal = previous == null
                || (previous.sealed()
                        ? head.sealed() && checkpoints(head).equals(checkpoints(previous))
                        : head.counter() >= previous.counter());
        verdict.check(Rule.SEALS_ARE_FINAL, legal, head, previous);
        for (Entry entry : head.entries()) {
            Timeline timeline = timeline(entry.shard());
            Event.Place first = firstNamedAt.putIfAbsent(new Name(entry.shard(), entry.checkpoint()), entry.manifest());
            // A checkpoint is judged once, so no later head may give it another manifest.
            if (first != null && !first.equals(entry.manifest()))
                verdict.check(Rule.PUBLISHED_OBJECTS_EXIST, false, head, entry, first);
            if (!timeline.published.containsKey(entry.checkpoint())) publish(head, entry, timeline);
            Owner owner = timeline.owner();
            if (owner != null && owner.term() == entry.checkpoint().term()) timeline.list(head.time(), entry.copies());
        }
    }

    private static List<Name> checkpoints(Head head) {
        return head.entries().stream()
                .map(entry -> new Name(entry.shard(), entry.checkpoint()))
                .toList();
    }

    private void publish(Head head, Entry entry, Timeline timeline) {
        Owner owner = timeline.owner();
        Manifest manifest = manifests.get(new Located(new Name(entry.shard(), entry.checkpoint()), entry.manifest()));
        List<String> missing = manifest == null
                ? List.of("its manifest")
                : manifest.keys().stream()
                        .filter(key -> !objects.containsKey(key))
                        .toList();
        verdict.check(Rule.PUBLISHED_OBJECTS_EXIST, missing.isEmpty(), head, entry, missing);
        if (manifest == null) return;
        var latest = timeline.published.lastEntry();
        boolean byOwner = owner != null
                && owner.writer().equals(head.writer())
                && owner.term() == entry.checkpoint().term();
        boolean forward = latest == null
                || (entry.checkpoint().isAfter(latest.getKey())
                        && manifest.maxSeqNo() >= latest.getValue().manifest().maxSeqNo());
        if (!verdict.check(Rule.ONLY_OWNER_PUBLISHES, byOwner && forward, head, manifest, owner, latest)) return;
        Timeline.Published published = timeline.publish(head.time(), manifest);
        for (String key : manifest.keys())
            uses.computeIfAbsent(key, _ -> new ArrayList<>()).add(new Use(timeline, published));
    }

    private void store(Owner owner) {
        Timeline timeline = timeline(owner.shard());
        Owner previous = timeline.owner();
        timeline.owners.put(owner.term(), owner);
        if (previous == null) return;
        verdict.count("takeovers");
        Head head = heads.get(previous.writer());
        boolean released = head != null
                && head.entries().stream()
                        .anyMatch(entry -> entry.shard().equals(owner.shard())
                                && entry.checkpoint().term() == previous.term()
                                && entry.released());
        // A term that has published must be released as well, or copies would go on trusting its entry.
        released |= head != null
                && head.forfeits().contains(new Event.Forfeit(owner.shard(), previous.term()))
                && (timeline.published.isEmpty() || timeline.published.lastKey().term() < previous.term());
        boolean sealed = head != null
                && head.sealed()
                && (seals.containsKey(previous.writer()) || previous.writer().startsWith(RESTORE));
        CheckpointId latest = timeline.published.isEmpty() ? timeline.origin() : timeline.published.lastKey();
        // A term that has published nothing has taken no write, so its own node may end it without a seal.
        boolean fenced = owner.tombstone()
                ? released || sealed || latest.term() < previous.term()
                : (released || sealed) && owner.base().equals(latest);
        verdict.check(
                Rule.FENCED_BEFORE_TAKEOVER,
                owner.term() > previous.term() && !previous.tombstone() && fenced,
                owner,
                previous,
                head,
                "log seal: " + seals.get(previous.writer()),
                "latest: " + latest);
    }

    private void store(Slot slot) {
        Slot seal = seals.get(slot.writer());
        verdict.check(Rule.SEALS_ARE_FINAL, seal == null || seal.number() != slot.number(), slot, seal);
        logs.computeIfAbsent(slot.writer(), _ -> new TreeMap<>()).putIfAbsent(slot.number(), slot);
        if (slot.seal()) seals.putIfAbsent(slot.writer(), slot);
    }

    private void delete(Delete delete) {
        Stored object = objects.remove(delete.key());
        if (object == null) return;
        if (!delete.probesTheStore()) lastDeletion = delete.time();
        verdict.check(Rule.SEALS_ARE_FINAL, !isPermanent(object), delete);
        for (Use use : Objects.requireNonNullElse(uses.remove(delete.key()), List.<Use>of())) {
            if (use.timeline.deleted()) continue;
            long supersededAt =
                    use.timeline.supersededAt(use.checkpoint.manifest().checkpoint());
            // The nodes' clocks may run 1% fast.
            verdict.check(
                    Rule.KEPT_FOR_GRACE,
                    supersededAt <= delete.time() + limits.clocks() - limits.grace() * 99 / 100,
                    delete,
                    use.checkpoint,
                    "superseded at " + supersededAt);
            use.timeline.lose(use.checkpoint.manifest().checkpoint(), delete);
        }
    }

    /** A slot counts once it and all before it are stored, and only below the seal. */
    private void noteDurable(String writer, NavigableMap<Long, Slot> log) {
        long time = 0;
        long next = 0;
        for (Slot slot : log.values()) {
            if (slot.number() != next++ || slot.equals(seals.get(writer))) return;
            time = Math.max(time, slot.time());
            for (Event.Logged record : slot.records()) timeline(record.shard()).log(record, time);
        }
    }
}
