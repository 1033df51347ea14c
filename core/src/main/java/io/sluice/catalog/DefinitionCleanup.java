package io.sluice.catalog;

import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Deletions;
import io.sluice.blob.PeriodicSteps;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.format.Pin;
import io.sluice.format.PinnedObjects;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.history.HistoryEntry;
import io.sluice.history.HistoryManifest;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the definitions that neither the catalog nor a log can name again. A shard's records never use an older version
 * than its latest checkpoint, so the checkpoints tell which are past, along with any history. Any number may run at once. For fibers only.
 */
public final class DefinitionCleanup {
    /** A change of a set that is still under way by then only has to upload it again. */
    static final long LONGEST_STAGED_MILLIS = 300_000;

    private final Fibers fibers;
    private final Requests requests;
    private final CatalogService catalogs;
    private final Function<Catalog, PinnedObjects.Lists> lists;
    private final PeriodicSteps<String> reads;
    private final Deletions deletions;

    /** For each index, a version that all its shards have published. An old one is only lower. */
    private final Map<String, Long> published = new HashMap<>();
    /** What was unused at the last sweep. Waiting one more spares a node that has only just read the catalog, or a change under way. */
    private Set<String> suspects = Set.of();

    /** When each staged set of synonyms was first seen, by its tag. */
    private Map<Long, Long> stagedSince = Map.of();

    /** @param lists those of a catalog's snapshots, which pin attachments */
    public DefinitionCleanup(
            Fibers fibers, Bucket bucket, CatalogService catalogs, Function<Catalog, PinnedObjects.Lists> lists) {
        this.lists = lists;
        this.fibers = fibers;
        this.requests = bucket.requests(Priority.CLEANUP, () -> true);
        this.catalogs = catalogs;
        this.reads = requests.steps(PeriodicSteps.SHORT_MILLIS, 0);
        this.deletions = requests.deletions();
    }

    public void sweep() {
        unstageAbandoned();
        published.keySet().removeIf(uuid -> catalogs.current().byUuid(uuid) == null);
        List<String> unused = unused(requests.list(Keys.DEFINITIONS), catalogs.current());
        List<String> due = unused.stream().filter(suspects::contains).toList();
        suspects = Set.copyOf(unused);
        if (due.isEmpty()) return;
        // An upload that the catalog does not name yet could still enter it, until the fence has risen.
        fibers.await(catalogs.update(Catalog::withFenceRaised));
        deletions.delete(unused(due, catalogs.current()));
    }

    /** The node that was changing such a set has died. */
    private void unstageAbandoned() {
        long now = fibers.millis();
        Map<Long, Long> since = catalogs.current().extensions().attachments().stream()
                .filter(each -> each.kind().equals(SynonymSets.STAGED))
                .collect(Collectors.toMap(Attachment::tag, each -> stagedSince.getOrDefault(each.tag(), now)));
        stagedSince = since;
        if (since.values().stream().allMatch(millis -> now - millis < LONGEST_STAGED_MILLIS)) return;
        fibers.await(catalogs.update(catalog -> catalog.with(catalog.extensions()
                .detaching(each -> each.kind().equals(SynonymSets.STAGED)
                        && now - since.getOrDefault(each.tag(), now) >= LONGEST_STAGED_MILLIS))));
    }

    private List<String> unused(List<String> keys, Catalog catalog) {
        Map<String, Long> lowest = keys.stream()
                .map(Keys::parseDefinitionKey)
                .filter(Objects::nonNull)
                .collect(Collectors.toMap(Keys.DefinitionKey::indexUuid, Keys.DefinitionKey::version, Math::min));
        List<String> garbage = Pin.unpinned(
                keys.stream().filter(key -> isSuperseded(key, catalog)).toList(),
                CatalogPins.of(catalog),
                lists.apply(catalog));
        Map<String, Head> heads = new HashMap<>();
        Map<String, Pin> ofLogs = new LinkedHashMap<>();
        for (String key : garbage) {
            Keys.DefinitionKey stored = Objects.requireNonNull(Keys.parseDefinitionKey(key));
            IndexMetadata index = catalog.byUuid(stored.indexUuid());
            if (index != null && stored.version() < index.mappingVersion())
                ofLogs.computeIfAbsent(index.uuid(), uuid -> pinOfLogs(index, lowest.getOrDefault(uuid, 0L), heads));
        }
        return Pin.unpinned(garbage, List.copyOf(ofLogs.values()));
    }

    /** Whether the key is of a definition other than the one that the catalog names for its index. */
    private static boolean isSuperseded(String key, Catalog catalog) {
        Keys.DefinitionKey stored = Keys.parseDefinitionKey(key);
        if (stored == null) return false;
        IndexMetadata index = catalog.byUuid(stored.indexUuid());
        return index == null
                || !new Definition.Id(stored.version(), stored.tag())
                        .equals(index.definition().id());
    }

    /** Keeps the earlier versions that the index's logs and histories may name, and all of them until those have been read. */
    private Pin pinOfLogs(IndexMetadata index, long lowestStored, Map<String, Head> heads) {
        boolean hasHistory = index.definition().damage() != null || index.retentionMillis() > 0;
        reads.run(index.uuid(), () -> {
            long oldest = Long.MAX_VALUE;
            // A history keeps an old version for days, and one shard that needs it spares the reads of the rest.
            for (int i = 0; i < index.shards() && oldest > lowestStored; i++) {
                if (hasHistory) oldest = Math.min(oldest, oldestInHistory(index.shard(i)));
                if (oldest > lowestStored) oldest = Math.min(oldest, publishedVersion(index.shard(i), heads));
            }
            published.put(index.uuid(), oldest > lowestStored ? oldest : 0);
        });
        long from = published.getOrDefault(index.uuid(), 0L);
        return Pin.of(
                "logs/" + index.uuid(),
                new PinnedObjects.Range(Keys.DEFINITIONS + index.uuid() + "/", from, index.mappingVersion()));
    }

    /** With no waypoint yet, the first may be on its way. A lost start may be put back. */
    private long oldestInHistory(ShardId shard) {
        return Stream.ofNullable(HistoryManifest.read(fibers, requests, shard))
                .filter(history -> !history.lacksStart())
                .flatMap(history -> history.each(HistoryEntry.Waypoint.class))
                .mapToLong(HistoryEntry.Waypoint::oldestMapping)
                .findFirst()
                .orElse(0);
    }

    /** A head that was read earlier can only give a lower version. So does 0, for a manifest that is gone by now. */
    private long publishedVersion(ShardId shard, Map<String, Head> heads) {
        Stored<Owner> stored = Stored.owner(requests, shard);
        if (stored == null || stored.value().isTombstone()) return 0;
        Owner owner = stored.value();
        Head head = heads.get(owner.writer());
        if (head == null) {
            head = Stored.head(requests, owner.writer()).value();
            heads.put(owner.writer(), head);
        }
        Head.Entry entry = head.entry(shard, owner.term());
        Pointer checkpoint = entry == null ? owner.base().checkpoint() : entry.checkpoint();
        if (checkpoint == null) return 0;
        Extent place = checkpoint.manifest();
        try {
            return Manifest.decode(requests.read(place.key(), place.offset(), checkpoint.manifestLength()))
                    .mappingVersion();
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return 0;
            throw e;
        }
    }
}
