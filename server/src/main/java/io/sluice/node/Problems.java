package io.sluice.node;

import io.sluice.blob.StoreHealth;
import io.sluice.blob.StoreRequest;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.NodeStatus.Problem;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.DiskRoom;
import io.sluice.index.reader.SegmentMemory;
import io.sluice.index.writer.DocumentLimit;
import io.sluice.mapping.Schemas;
import io.sluice.replication.Replication;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers what keeps this node from part of its work, for health to show. For fibers only. */
record Problems(
        StoreHealth store,
        DiskRoom room,
        DiskHeadroom headroom,
        DiskWatchdog diskWatchdog,
        SegmentMemory segments,
        CatalogService catalogs,
        Schemas schemas,
        Supplier<@Nullable String> lag,
        Supplier<Map<ShardId, Long>> nearDocumentLimit,
        Supplier<List<String>> ofRegions) {
    /** Cleanup alone needs the others. */
    private static final Set<StoreRequest.Verb> FOR_FILES =
            EnumSet.of(StoreRequest.Verb.GET, StoreRequest.Verb.PUT, StoreRequest.Verb.UPLOAD);

    /** Those of its primaries, which take a pass over all of them. */
    List<Problem> ofPrimaries(Replication replication) {
        List<Problem> problems = new ArrayList<>();
        String writeRefusal = replication.writeRefusal();
        if (writeRefusal != null) problems.add(new Problem(writeRefusal, false, false));
        nearDocumentLimit.get().forEach((shard, docs) -> {
            String name = namesOf(List.of(shard));
            if (!name.isEmpty())
                problems.add(new Problem(
                        "%s has %,d documents, counting nested objects and deleted documents, and takes none past %,d. Split the index"
                                .formatted(name, docs, DocumentLimit.forWrites()),
                        false,
                        false));
        });
        return problems;
    }

    List<Problem> of(Replication replication, List<Problem> ofPrimaries) {
        List<Problem> problems = new ArrayList<>();
        String unsafe = store.unsafe();
        if (unsafe != null) problems.add(new Problem(unsafe, true, true));
        // A writer that cannot publish refuses writes after this long.
        boolean stopsWrites = store.hasStuckWriteUnder(Keys.WRITERS, Freshness.LIMIT_MILLIS);
        store.lastingTroubles()
                .forEach((verb, reason) -> problems.add(new Problem(reason, stopsWrites, FOR_FILES.contains(verb))));
        String slowness = store.slowness();
        if (slowness != null) problems.add(Problem.slowness(slowness));
        String lagging = lag.get();
        if (lagging != null) problems.add(Problem.slowness(lagging));
        store.damage().forEach(cause -> problems.add(new Problem(cause, false, false)));
        catalogs.current().damage().forEach(cause -> problems.add(new Problem(cause, false, false)));
        schemas.refused()
                .forEach((index, reason) -> problems.add(new Problem(
                        "this release cannot use the settings and mapping of [" + index.name() + "]: " + reason,
                        false,
                        false,
                        index.shardIds())));
        schemas.synonyms().problems().forEach(cause -> problems.add(new Problem(cause, false, false)));
        ofRegions.get().forEach(cause -> problems.add(new Problem(cause, false, false)));
        problems.addAll(ofPrimaries);
        String hung = diskWatchdog.problem();
        if (hung != null) problems.add(Problem.hungDisk(hung));
        String filling = headroom.problem();
        if (filling != null) problems.add(new Problem(filling, false, false));
        String noRoom = room.problem();
        if (noRoom != null) problems.add(new Problem(noRoom, false, false));
        String noHeap = segments.problem();
        if (noHeap != null) problems.add(new Problem(noHeap, false, false));
        Map<String, List<ShardId>> byCause = new TreeMap<>();
        replication
                .damagedShards()
                .forEach((shard, cause) ->
                        byCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(shard));
        byCause.forEach((cause, shards) -> {
            String names = namesOf(shards);
            if (!names.isEmpty())
                problems.add(new Problem("no primary can start for " + names + ": " + cause, false, false, shards));
        });
        return problems;
    }

    private String namesOf(List<ShardId> shards) {
        StringJoiner names = new StringJoiner(", ");
        for (ShardId shard : shards) {
            IndexMetadata index = catalogs.current().byUuid(shard.indexUuid());
            if (index != null) names.add("[" + index.name() + "][" + shard.number() + "]");
        }
        return names.toString();
    }
}
