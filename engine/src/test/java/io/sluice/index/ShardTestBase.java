package io.sluice.index;

import io.sluice.id.CheckpointId;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A primary and one replica, each with its own folder. */
abstract class ShardTestBase {
    @TempDir
    Path root;

    final IndexResources resources =
            new IndexResources(new IndexResources.Limits(1 << 20, 1 << 30, Duration.ofMillis(10)));
    final Bucket bucket = new Bucket();
    final FakeLink link = new FakeLink();
    final List<IOException> damage = new CopyOnWriteArrayList<>();
    LuceneStorage primary;
    LuceneStorage replica;
    ShardWriter writer;
    CheckpointId latest = CheckpointId.NONE;

    @BeforeEach
    void open() throws IOException {
        primary = LuceneStorage.open(root.resolve("primary"), resources, damage::add);
        replica = LuceneStorage.open(root.resolve("replica"), resources, damage::add);
        writer = primary.openWriter(1, null, Shards.ANALYZER, link);
    }

    @AfterEach
    void close() throws IOException {
        primary.close();
        replica.close();
        resources.close();
    }

    void putRange(int from, int to, String source) throws IOException {
        for (int i = from; i < to; i++) Shards.put(writer, "item" + i, i, source);
    }

    /** Publishes a checkpoint, and has the replica serve it. */
    CommitPoint refresh() throws IOException {
        CommitPoint commitPoint = bucket.publish(primary, writer);
        latest = new CheckpointId(1, latest.number() + 1);
        bucket.follow(replica, latest, commitPoint);
        return commitPoint;
    }
}
