package io.sluice.search.serve;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.RigShard;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HeldViewsTest {
    private static final ShardId SHARD = new ShardId("u", 0);

    private static final IndexMetadata INDEX = new FakeCatalog(1, "{}").index();

    private boolean mappingsAreScarce;
    private final HeldViews held =
            new HeldViews(new MemoryLedger(1 << 30).account("views", 100_000), () -> mappingsAreScarce);

    @Test
    void viewsOfAChangingShardAreRefusedAtTheLimitUntilSomeEnd(@TempDir Path folder) throws IOException {
        Schema schema = Schema.of(Json.object(), (ObjectNode)
                Json.parse("{\"properties\":{\"n\":{\"type\":\"long\"}}}".getBytes(StandardCharsets.UTF_8)));
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, schema)) {
            for (int id = 0; id < 500; id++) shard.put("id" + id, "{\"n\":0}");
            shard.publish();
            for (int lease = 0; lease < 1_000; lease++)
                assertThat(tryHold(shard, "same" + lease))
                        .as("one checkpoint counts once")
                        .isTrue();

            int leases = 0;
            do {
                leases++;
                for (int id = 0; id < 500; id++) shard.amend("id" + id, "{\"n\":" + leases + "}");
                shard.publish();
            } while (tryHold(shard, "later" + leases) && leases < 100);
            assertThat(leases).isBetween(3, 20);

            for (int lease = 1; lease < leases; lease++) held.release("later" + lease);
            held.closeExpired(_ -> true);
            assertThat(tryHold(shard, "last")).isTrue();
            held.close();
        }
    }

    @Test
    void aNodeThatIsShortOfMappingsHoldsNoFurtherCheckpoint(@TempDir Path folder) throws IOException {
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, Schema.of(Json.object(), Json.object()))) {
            shard.put("first", "{}");
            shard.publish();
            mappingsAreScarce = true;
            assertThat(tryHold(shard, "only")).isTrue();
            assertThat(tryHold(shard, "same checkpoint")).isTrue();
            shard.put("second", "{}");
            shard.publish();
            assertThat(tryHold(shard, "later checkpoint")).isFalse();
            mappingsAreScarce = false;
            assertThat(tryHold(shard, "later checkpoint")).isTrue();
            held.close();
        }
    }

    @Test
    void theHoldForAFetchStartsWhenTheHitsAreFoundAndACancelledSearchLeavesNone(@TempDir Path folder) throws Exception {
        Schema schema = Schema.of(Json.object(), Json.object());
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, schema)) {
            shard.put("first", "{}");
            shard.publish();
            holdForFetch(shard, schema, new CompletableFuture<>()).cancel(false);
            assertThat(shard.openViews()).isZero();

            CompletableFuture<CheckpointId> slow = new CompletableFuture<>();
            CompletableFuture<CheckpointId> found = holdForFetch(shard, schema, slow);
            Thread.sleep(3_100);
            held.closeExpired(_ -> true);
            try (ShardView view = shard.acquire()) {
                slow.complete(view.checkpoint());
            }
            held.take(null, SHARD, found.join()).release();
            held.close();
            assertThat(shard.openViews()).isZero();
        }
    }

    @Test
    void aSearchThatOutlastsItsNodeLeavesNoViewOpen(@TempDir Path folder) throws IOException {
        Schema schema = Schema.of(Json.object(), Json.object());
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(folder, resources, schema)) {
            CompletableFuture<String> late = new CompletableFuture<>();
            CompletableFuture<String> found = holdForFetch(shard, schema, late);
            held.close();

            late.complete("hits");
            assertThat(found).isCompletedWithValue("hits");
            assertThat(shard.openViews()).isZero();
            assertThat(tryHold(shard, "scroll")).isFalse();
            assertThat(shard.openViews()).isZero();
        }
    }

    private <T> CompletableFuture<T> holdForFetch(RigShard shard, Schema schema, CompletableFuture<T> search) {
        IndexRef index = new IndexRef(INDEX.name(), SHARD.indexUuid(), 0, null);
        ShardView view = shard.acquire();
        TakenViews taken = new TakenViews(() -> {}, Map.of());
        taken.add(
                new ShardRef(index, 0, 0, -1, null),
                new SharedView(view),
                INDEX,
                () -> 0,
                new OpenShard(0, index, schema, view.reader()));
        CompletableFuture<T> found = taken.holdForFetch(search, held);
        taken.release();
        return found;
    }

    private boolean tryHold(RigShard shard, String lease) {
        SharedView view = new SharedView(shard.acquire());
        try {
            held.hold(new SearchContext.Lease(lease, 600_000), SHARD, view, INDEX);
            return true;
        } catch (SluiceException refused) {
            assertThat(refused.status()).isEqualTo(429);
            return false;
        } finally {
            view.release();
        }
    }
}
