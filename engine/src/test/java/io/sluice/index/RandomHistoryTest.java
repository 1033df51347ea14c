package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.DocLocation;
import io.sluice.index.writer.Load;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;

/**
 * Three nodes and one shard through a seeded history. The hard cases: copies that skip checkpoints, deletes on both
 * sides of a bitmap, amendments on both sides of a merge, a primary deposed with captures that nobody published, a shard that returns to an earlier node,
 * and restarts on damaged disks. The seed fixes the operations; when merges finish still varies.
 */
class RandomHistoryTest {
    private static final int IDS = 4000;
    private static final int STEPS = 150;

    @TempDir
    Path root;

    private final Bucket bucket = new Bucket();
    private final FakeLink link = new FakeLink();
    private final List<Node> nodes = new ArrayList<>();
    private Map<String, String> written = new HashMap<>();
    /** Where some ids were found after their last write. Merges leave many of these places stale. */
    private final Map<String, DocLocation> places = new HashMap<>();

    private Map<String, String> published = Map.of();
    private @Nullable CommitPoint commitPoint;
    private CheckpointId latest = CheckpointId.NONE;
    private long term;
    private long version;

    private static final class Node {
        final Path folder;
        final IndexResources resources;
        LuceneStorage storage;
        CheckpointId served = CheckpointId.NONE;

        Node(Path folder, IndexResources resources) throws IOException {
            this.folder = folder;
            this.resources = resources;
            this.storage = LuceneStorage.open(folder, resources, _ -> {});
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @org.junit.jupiter.params.provider.MethodSource("seeds")
    void everyCopyShowsExactlyWhatWasPublished(long seed) throws IOException {
        Random random = new Random(seed);
        // A small limit has some segments paged in.
        var limits = new IndexResources.Limits(50_000, 1 << 30, Duration.ofMillis(20));
        link.onMerge = _ -> new CompletableFuture<Void>().completeOnTimeout(null, 10, TimeUnit.MILLISECONDS);
        try (IndexResources resources = new IndexResources(limits)) {
            for (int i = 0; i < 3; i++) nodes.add(new Node(root.resolve("node" + i), resources));
            Node primary = nodes.getFirst();
            ShardWriter writer = promote(primary);
            write(writer, random, IDS);
            for (int step = 0; step < STEPS; step++) {
                // A load keeps its documents in drafts.
                writer.setLoad(step % 30 >= 18 ? Load.FULL : Load.NONE);
                write(writer, random, random.nextInt(80));
                Node node = nodes.get(random.nextInt(nodes.size()));
                int action = random.nextInt(100);
                if (action < 4) {
                    bucket.publish(primary.storage, writer);
                    writer.close();
                    primary = node;
                    writer = promote(primary);
                } else if (action < 12 && !node.equals(primary)) {
                    restart(node, random);
                } else if (action < 20) {
                    checkLookups(writer, random);
                } else if (action == 20) {
                    writer.forceMerge(1 + random.nextInt(3));
                } else if (action == 21) {
                    writer.expungeDeletes(10);
                } else {
                    publish(primary, writer);
                    follow(node);
                }
            }
            publish(primary, writer);
            writer.close();
            checkNothingLeaks();
        }
        assertThat(link.failures).isEmpty();
    }

    private ShardWriter promote(Node node) throws IOException {
        if (commitPoint != null) bucket.fetch(node.storage, commitPoint.files());
        written = new HashMap<>(published);
        places.clear();
        return node.storage.openWriter(++term, commitPoint, Shards.ANALYZER, link);
    }

    private void write(ShardWriter writer, Random random, int operations) throws IOException {
        for (int i = 0; i < operations; i++) {
            String id = "item" + random.nextInt(random.nextInt(4) == 0 ? 20 : IDS);
            if (random.nextInt(8) == 0) {
                writer.delete(id);
                places.remove(id);
                written.remove(id);
            } else if (written.containsKey(id) && random.nextBoolean()) {
                Shards.amend(writer, id, ++version);
                written.put(id, written.get(id).replaceFirst("[0-9]+", "" + version));
            } else {
                String source = "{\"version\": %d, \"text\": \"%s\"}"
                        .formatted(++version, (" w" + Long.toHexString(random.nextLong())).repeat(random.nextInt(8)));
                Shards.put(writer, id, version, source, places.remove(id));
                written.put(id, source);
            }
        }
    }

    private void checkLookups(ShardWriter writer, Random random) throws IOException {
        writer.flush();
        for (int i = 0; i < 200; i++) {
            String id = "item" + random.nextInt(IDS);
            StoredDocument found = Unmapped.lookup(writer, id, true);
            assertThat(found == null ? null : new String(found.source(), StandardCharsets.UTF_8))
                    .isEqualTo(written.get(id));
        }
    }

    private void publish(Node primary, ShardWriter writer) throws IOException {
        commitPoint = bucket.publish(primary.storage, writer);
        published = new HashMap<>(written);
        for (int i = (int) latest.number() % 8; i < IDS; i += 8) {
            ShardWriter.Found found = writer.find("item" + i, false, List.of());
            if (found != null) places.put("item" + i, found.place());
        }
        latest = new CheckpointId(term, latest.number() + 1);
    }

    private void follow(Node node) throws IOException {
        if (commitPoint == null || !latest.isAfter(node.served)) return;
        bucket.follow(node.storage, latest, commitPoint);
        node.served = latest;
        assertThat(Shards.documents(node.storage).equals(published))
                .as("documents at %s", latest)
                .isTrue();
    }

    private void restart(Node node, Random random) throws IOException {
        node.storage.close();
        for (String name : Shards.filesIn(node.folder)) {
            Path file = node.folder.resolve(name);
            long size = Files.size(file);
            int damage = random.nextInt(12);
            if (damage == 0) Files.delete(file);
            if (damage == 1 && size > 0) Shards.flipBit(file, random.nextLong(size));
            if (damage == 2 && size > 0) Shards.truncate(file, random.nextLong(size));
            if (damage == 3) Files.write(file, new byte[9], StandardOpenOption.APPEND);
        }
        node.storage = LuceneStorage.open(node.folder, node.resources, _ -> {});
        node.served = CheckpointId.NONE;
        follow(node);
    }

    private void checkNothingLeaks() throws IOException {
        Set<String> needed = Bucket.namesOf(Objects.requireNonNull(commitPoint).files());
        for (Node node : nodes) {
            follow(node);
            Shards.eventually(() -> assertThat(Shards.filesIn(node.folder)).isEqualTo(needed));
            node.storage.close();
        }
    }
}
