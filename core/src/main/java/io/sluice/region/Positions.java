package io.sluice.region;

import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Manifest;
import io.sluice.id.ShardId;
import io.sluice.replication.Replication;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.message.NodeContext;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import io.sluice.shard.Freshness;
import io.sluice.shard.Imported;
import io.sluice.shard.LeaderProof;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks and answers for the {@link Position}s of an index's shards, with one call to each node. For fibers only. */
final class Positions {
    private static final Transport.Action ACTION = new Transport.Action("region.positions", Transport.Lane.CONTROL);
    private static final long POLL_MILLIS = 100;

    record Question(@Tag(1) List<String> uuids) {}

    record Answer(@Tag(1) List<Position> shards) {}

    private final NodeContext node;
    private final CatalogService catalogs;
    private final Replication replication;
    private final Importers importers;
    private final Leader leader;

    Positions(NodeContext node, CatalogService catalogs, Replication replication, Importers importers, Leader leader) {
        this.node = node;
        this.catalogs = catalogs;
        this.replication = replication;
        this.importers = importers;
        this.leader = leader;
        node.transport()
                .register(
                        ACTION,
                        (_, request) -> node.fibers()
                                .supply(() -> Records.toBytes(new Answer(here(Records.fromBytes(request, Question.class)
                                        .uuids())))));
    }

    /** In the order of shards. Those with no primary that answers are left out. */
    List<Position> of(List<IndexMetadata> indices) {
        List<String> nodes = indices.stream()
                .flatMap(index -> index.shardIds().stream())
                .flatMap(shard -> Stream.ofNullable(node.assignment(shard)))
                .flatMap(assignment -> Stream.ofNullable(assignment.primary()))
                .distinct()
                .toList();
        byte[] question = Records.toBytes(
                new Question(indices.stream().map(IndexMetadata::uuid).toList()));
        SortedMap<ShardId, Position> found = new TreeMap<>();
        for (byte[] reply : node.fibers()
                .await(Broadcast.call(node.transport(), nodes, ACTION, question))
                .values()) {
            for (Position each : Records.fromBytes(reply, Answer.class).shards())
                found.merge(
                        each.shard(),
                        each.byEarlierClock(node.fibers().wallMillis()),
                        BinaryOperator.maxBy(Comparator.comparingLong(Position::term)));
        }
        return List.copyOf(found.values());
    }

    /** Waits until each shard has once passed the test. Returns those positions, or null once they are no longer wanted. */
    @Nullable
    List<Position> awaitAll(IndexMetadata index, Predicate<Position> test, BooleanSupplier wanted) {
        SortedMap<ShardId, Position> passed = new TreeMap<>();
        while (wanted.getAsBoolean()) {
            of(List.of(index)).stream().filter(test).forEach(each -> passed.put(each.shard(), each));
            if (passed.size() == index.shards()) return List.copyOf(passed.values());
            node.fibers().sleep(POLL_MILLIS);
        }
        return null;
    }

    List<Position> here(List<String> uuids) {
        List<Position> found = new ArrayList<>();
        for (String uuid : uuids) {
            IndexMetadata index = catalogs.current().byUuid(uuid);
            if (index == null || index.region() == null) continue;
            for (ShardId shard : index.shardIds()) {
                Manifest published = replication.published(shard);
                if (published != null) found.add(describe(published, importers.of(shard, index.region())));
            }
        }
        return found;
    }

    private Position describe(Manifest published, @Nullable Importer importer) {
        Imported imported = published.imported();
        long term = published.id().term();
        if (imported == null || importer == null)
            return new Position(
                    published.shard(),
                    term,
                    published.maxSeqNo(),
                    imported,
                    imported == null
                                    || imported.completeAtMillis()
                                            > node.fibers().wallMillis()
                            ? 0
                            : imported.completeAtMillis(),
                    false,
                    published.maxSeqNo(),
                    -1,
                    0,
                    "",
                    0);
        Copy copy = importers.copyOf(importer);
        LeaderProof proof = importer.leaderProof();
        NodeStatus.CopyStatus status = copy == null ? null : copy.status();
        String trouble = Stream.of(
                        status == null ? null : status.failure(),
                        importers.mirror().trouble(),
                        leader.outage())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("");
        return new Position(
                published.shard(),
                term,
                published.maxSeqNo(),
                imported,
                importer.completeAtMillis(imported.origin(), imported.lastSeqNo(), imported.completeAtMillis()),
                copy != null && copy.hasRecentProof() && imported.hasOrigin(),
                Math.max(imported.lastSeqNo(), copy == null ? -1 : copy.knownSeqNo()),
                lagMillis(imported, proof),
                status == null ? 0 : status.bytesBehind(),
                trouble,
                Math.max(0, node.fibers().wallMillis()));
    }

    /** With no proof, as while it is paused, it goes by the wall clock. */
    private long lagMillis(Imported imported, @Nullable LeaderProof proof) {
        if (!imported.hasOrigin()) return -1;
        if (proof != null && !Freshness.isUnknown(proof.ageMillis())) return proof.ageMillis();
        return imported.completeAtMillis() == 0
                ? -1
                : Math.max(0, node.fibers().wallMillis() - imported.completeAtMillis());
    }
}
