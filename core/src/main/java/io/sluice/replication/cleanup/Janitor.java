package io.sluice.replication.cleanup;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Deletions;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreRequest;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.Seals;
import io.sluice.replication.takeover.TermExpiry;
import io.sluice.runtime.Fibers;
import io.sluice.schema.OneField;
import io.sluice.snapshot.Pins;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Removes the packs and logs of dead writers, and the objects of deleted shards, unless they are pinned. Heads, seals and owners stay. */
public final class Janitor {
    private static final int CHAPTER_PAGES_PER_ROUND = 10;

    private final NodeContext node;
    private final Requests requests;
    private final Seals seals;

    /** The slot of the log's seal, for each writer that nobody needs any more. */
    private final Map<String, Long> finished = new HashMap<>();

    /** A tombstone is final, and a snapshot may keep its shard's objects for months. */
    private final Set<ShardId> retired = new HashSet<>();

    /** Dead writers whose heads were unreadable in the last sweep. */
    private final Set<String> headless = new TreeSet<>();

    private final Pins pins;
    private final PeriodicSteps<String> steps;
    private final PeriodicSteps<String> items;
    private final Deletions deletions;

    private Set<String> suspects = Set.of();
    private @Nullable String nextChapters;

    public Janitor(NodeContext node) {
        this.node = node;
        this.requests = node.bucket().requests(Priority.CLEANUP, () -> true);
        this.seals = new Seals(node.fibers(), requests);
        this.pins = new Pins(node.fibers(), requests, node.host(), node.cleanupGraceMillis(), node.memory());
        this.steps = requests.steps(node.cleanupGraceMillis(), node.cleanupGraceMillis());
        this.items = requests.steps(PeriodicSteps.SHORT_MILLIS, node.cleanupGraceMillis());
        this.deletions = requests.deletions();
    }

    /** So that the cleanup of attachments need not read each snapshot again. */
    public Pins pins() {
        return pins;
    }

    /** {@code inCatalog} only saves requests: a shard's objects go only if its owner record is the tombstone. */
    public void sweep(Predicate<ShardId> inCatalog) {
        steps.run("dead writers", this::sweepWriters);
        steps.run("deleted shards", () -> sweepDeletedShards(inCatalog));
        steps.run("chapters", () -> sweepChapters(inCatalog));
        steps.run("unfinished uploads", () -> abortUploads(ofDeletedShards(inCatalog)));
    }

    /**
     * Only its head says which shards need a dead writer. If that is damaged, it gets an empty one once none of all the shards can.
     *
     * @param live every shard in the catalog
     */
    public void replaceDamagedHeads(Supplier<List<ShardId>> live) {
        for (String writer : List.copyOf(headless)) {
            steps.run(Keys.head(writer), () -> {
                BlobStore.Blob damaged = requests.get(Keys.head(writer));
                TermExpiry termExpiry = new TermExpiry(requests);
                if (!live.get().stream().allMatch(shard -> termExpiry.isFreeOf(shard, writer))) return;
                requests.write(
                        Keys.head(writer),
                        Head.empty(writer).seal(Head.LOG_OPEN).encode(),
                        damaged == null ? BlobStore.Condition.ABSENT : new BlobStore.Condition.Matches(damaged.etag()));
            });
        }
        headless.clear();
    }

    private void sweepWriters() {
        SortedMap<String, List<String>> keysByWriter = listRemovable();
        finished.keySet().retainAll(keysByWriter.keySet());
        Set<String> notRunning = notRunning(keysByWriter.keySet().stream()
                .filter(writer -> !finished.containsKey(writer))
                .toList());
        TermExpiry termExpiry = new TermExpiry(requests);
        List<String> garbage = new ArrayList<>();
        keysByWriter.forEach((writer, keys) -> {
            if (notRunning.contains(writer)) items.run(Keys.head(writer), () -> finishIfUnneeded(writer, termExpiry));
            Long sealSlot = finished.get(writer);
            if (sealSlot == null) return;
            keys.stream().filter(key -> !key.equals(Keys.log(writer, sealSlot))).forEach(garbage::add);
        });
        suspects = notRunning;
        deletions.delete(pins.unpinned(garbage));
    }

    /**
     * Every writer that ever ran has left a head and a seal, so the listing alone must tell them from what is worth a look. Only its
     * last seal is sure to stay: a slow takeover may have put another in a slot that cleanup had freed.
     */
    private SortedMap<String, List<String>> listRemovable() {
        SortedMap<String, List<String>> keysByWriter = new TreeMap<>();
        Map<String, Long> lastSeals = new HashMap<>();
        for (BlobStore.Entry object : requests.entries(Keys.WRITERS)) {
            Keys.WriterKey key = Keys.parseWriterKey(object.key());
            if (key == null || key.kind() == Keys.Kind.HEAD) continue;
            keysByWriter.computeIfAbsent(key.writer(), _ -> new ArrayList<>()).add(object.key());
            if (key.kind() == Keys.Kind.LOG && LogSlot.hasLengthOfSeal(object.key(), object.length()))
                lastSeals.merge(key.writer(), key.number(), Math::max);
        }
        lastSeals.forEach((writer, slot) ->
                Objects.requireNonNull(keysByWriter.get(writer)).remove(Keys.log(writer, slot)));
        keysByWriter.values().removeIf(List::isEmpty);
        return keysByWriter;
    }

    private Set<String> notRunning(List<String> writers) {
        Map<String, CompletableFuture<byte[]>> asked = new HashMap<>();
        writers.forEach(writer -> asked.computeIfAbsent(
                Keys.nodeOf(writer),
                name -> node.transport().call(name, Messages.WRITER_ID, Messages.EMPTY, Messages.TIMEOUT)));
        Set<String> dead = new HashSet<>();
        for (String writer : writers) {
            CompletableFuture<byte[]> reply = Objects.requireNonNull(asked.get(Keys.nodeOf(writer)));
            node.fibers().waitFor(reply, Fibers.FOREVER);
            if (reply.isCompletedExceptionally()
                    || !OneField.string(reply.join()).equals(writer)) dead.add(writer);
        }
        return dead;
    }

    private void finishIfUnneeded(String writer, TermExpiry termExpiry) {
        Stored<Head> head;
        try {
            head = Stored.head(requests, writer);
        } catch (CorruptDataException e) {
            if (suspects.contains(writer)) headless.add(writer);
            throw e;
        }
        if (!head.value().sealed()) {
            // It died holding no shard, so no takeover will seal it. A mistake here only costs it a new id.
            if (!suspects.contains(writer) || !termExpiry.isUnneeded(head.value())) return;
            head = seals.sealHead(head);
        }
        // Judged on the sealed head, since the writer may have taken a shard just before the seal.
        if (termExpiry.isUnneeded(head.value()))
            finished.put(writer, seals.recordLogEnd(head).logEnd());
    }

    private void sweepDeletedShards(Predicate<ShardId> inCatalog) {
        List<String> garbage = requests.list(Keys.SHARDS).stream()
                .filter(ofDeletedShards(inCatalog))
                .toList();
        retired.retainAll(garbage.stream().map(Janitor::shardOf).collect(Collectors.toSet()));
        // The histories' lists go first and apart, since they need no read of the catalog.
        Map<Boolean, List<String>> bySegment =
                garbage.stream().collect(Collectors.partitioningBy(key -> Keys.parseSegmentKey(key) != null));
        deletions.delete(pins.unpinned(bySegment.getOrDefault(false, List.of())));
        new UploadNotes(requests, items, deletions)
                .deleteWithTheirUploads(pins.unpinned(bySegment.getOrDefault(true, List.of())));
    }

    /** A month's history of a large index has millions of chapters, so each round lists only some more of them. */
    private void sweepChapters(Predicate<ShardId> inCatalog) {
        Predicate<String> ofDeletedShard = ofDeletedShards(inCatalog);
        int pages = 0;
        do {
            String from = nextChapters;
            // A place that the store no longer knows must not be asked for again.
            nextChapters = null;
            BlobStore.Page page = requests.send(
                    new StoreRequest(StoreRequest.Verb.LIST, Keys.CHAPTERS, 0),
                    store -> store.list(Keys.CHAPTERS, from));
            nextChapters = page.continuation();
            deletions.delete(pins.unpinned(page.entries().stream()
                    .map(BlobStore.Entry::key)
                    .filter(ofDeletedShard)
                    .toList()));
        } while (nextChapters != null && ++pages < CHAPTER_PAGES_PER_ROUND);
    }

    /** Null for a key that stays when its shard is deleted. */
    private static @Nullable ShardId shardOf(String key) {
        Keys.SegmentKey segment = Keys.parseSegmentKey(key);
        return segment == null ? Keys.parseHistoryKey(key) : segment.shard();
    }

    private Predicate<String> ofDeletedShards(Predicate<ShardId> inCatalog) {
        Set<ShardId> seen = new HashSet<>();
        return key -> {
            ShardId shard = shardOf(key);
            if (shard == null || inCatalog.test(shard)) return false;
            if (!retired.contains(shard) && seen.add(shard))
                items.run(Keys.owner(shard), () -> {
                    if (isRetired(shard)) retired.add(shard);
                });
            return retired.contains(shard);
        };
    }

    private void abortUploads(Predicate<String> ofDeletedShard) {
        requests.unfinishedUploads().stream()
                .filter(upload -> ofDeletedShard.test(upload.key()))
                .forEach(upload -> items.run(upload.id(), () -> requests.abort(upload)));
    }

    private boolean isRetired(ShardId shard) {
        Stored<Owner> owner = Stored.owner(requests, shard);
        return owner != null && owner.value().isTombstone();
    }
}
