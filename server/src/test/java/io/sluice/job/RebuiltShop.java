package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogVersions;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.job.rebuild.RebuildOrder;
import io.sluice.json.Json;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.Admission;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.transport.Transport;
import io.sluice.write.FakeCatalog;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.message.FeedState;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.primary.Chores;
import io.sluice.write.primary.Primaries;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.rebuild.RebuildIndices;
import io.sluice.write.rebuild.Switch;
import io.sluice.write.route.WriteRouter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IOUtils;

/**
 * The indices {@code items-1} and so on behind the alias {@code items}, on real primaries with no log or bucket. An index's uuid is its
 * name. One thread drives it.
 */
final class RebuiltShop implements Transport, Closeable {
    static final String ALIAS = "items";
    /** An index with one shard that is never rebuilt. */
    static final String OUTSIDE = "outside";

    static final int MOST_INDICES = 4;
    static final int MOST_SHARDS = 3;

    final FakeCatalog catalog = new FakeCatalog(1, "{}");
    final Schemas schemas = new Schemas(catalog);
    final FakeView view = new FakeView("router");

    private final Map<Action, Handler> handlers = new ConcurrentHashMap<>();
    private final Deque<Closeable> parts = new ArrayDeque<>();
    private final IndexResources resources = new IndexResources();
    private final Path folder;
    private final String gcDeletes;
    private final Primaries primaries;
    private final WriteRouter router;
    private final Feeds.Means feeds;
    private int indices;

    RebuiltShop(Path folder, int shards) throws IOException {
        this(folder, shards, "0ms");
    }

    RebuiltShop(Path folder, int shards, String gcDeletes) throws IOException {
        this.folder = folder;
        this.gcDeletes = gcDeletes;
        view.accept(layout());
        primaries = new Primaries(
                catalog, schemas, new FakeView("writer"), this, Scheduler.system(), new MemoryLedger(1 << 30));
        router = new WriteRouter(catalog, view, this, Scheduler.system(), MemoryBudget.UNLIMITED);
        feeds = new Feeds.Means(catalog, router, Scheduler.system(), new MemoryBudget(256 << 20));
        primaries.feedWith(new Feeds(feeds));
        parts.addAll(List.of(router::close, primaries::close, resources::close));
        IndexMetadata first = nextIndex(shards);
        edit(old -> old.without(catalog.index()).with(aliased(first)));
        openShardsOf(first);
    }

    /** Each of an index's shards is on another node, so that each gets a message of its own. */
    private static Layout layout() {
        SortedMap<String, Layout.Member> nodes = new TreeMap<>();
        SortedMap<ShardId, Layout.Assignment> shards = new TreeMap<>();
        for (int shard = 0; shard < MOST_SHARDS; shard++) {
            String node = "node" + shard;
            nodes.put(node, new Layout.Member(node, "", "", "", true, false));
            for (int index = 1; index <= MOST_INDICES; index++)
                shards.put(
                        new ShardId(ALIAS + "-" + index, shard),
                        new Layout.Assignment(node, 0, false, List.of(), List.of()));
        }
        shards.put(new ShardId(OUTSIDE, 0), shards.get(shards.firstKey()));
        return new Layout(1, 1, nodes.firstKey(), nodes, shards);
    }

    private IndexMetadata nextIndex(int shards) {
        return newIndex(ALIAS + "-" + ++indices, shards);
    }

    void addOutsideIndex() throws IOException {
        IndexMetadata outside = newIndex(OUTSIDE, 1);
        edit(old -> old.with(outside));
        openShardsOf(outside);
    }

    private IndexMetadata newIndex(String name, int shards) {
        ObjectNode mappings = Json.object();
        mappings.withObject("/properties/n").put("type", "long");
        return new IndexMetadata(
                name, name, 0, shards, 0, -1, Json.object().put("gc_deletes", gcDeletes), mappings, 1, Json.object());
    }

    private static IndexMetadata aliased(IndexMetadata index) {
        return index.withAliases(Json.object().set(ALIAS, Json.object()));
    }

    private void openShardsOf(IndexMetadata index) throws IOException {
        for (ShardId shard : index.shardIds()) parts.push(new Shard(shard));
    }

    private void edit(UnaryOperator<Catalog> change) {
        catalog.update(old -> CatalogVersions.next(change.apply(old))).join();
    }

    void change(String index, UnaryOperator<IndexMetadata> change) {
        edit(old -> old.with(change.apply(old.byUuid(index))));
    }

    /** Where the alias leads. */
    IndexMetadata present() {
        return catalog.current().writeIndexOf(ALIAS);
    }

    Outcome send(String index, Operation operation) {
        var item = WriteRouter.Item.of(catalog.current().byUuid(index), operation);
        return router.execute(List.of(item), WriteRouter.Refresh.NO, WriteRouter.MAX_WAIT)
                .join()
                .outcomes()
                .getFirst();
    }

    void forgetDeletes() {
        for (Closeable part : parts) {
            if (part instanceof Shard shard) Chores.expire(shard.primary);
        }
    }

    /** Its primaries lose the matches that they hold for jobs, as in a failover. */
    void failOver() throws IOException {
        for (Closeable part : parts) {
            if (part instanceof Shard shard) shard.failOver();
        }
    }

    void refresh() {
        refresh(present().name());
    }

    void refresh(String index) {
        router.refresh(List.of(catalog.current().byUuid(index))).join();
    }

    void setClosed(boolean closed) {
        if (present().closed() != closed) edit(old -> old.with(present().withClosed(closed)));
    }

    void moveAliasTo(String index) {
        edit(old -> old.with(present().withAliases(Json.object())).with(aliased(old.byUuid(index))));
    }

    void addAliases(int count) {
        ObjectNode aliases = present().aliases().deepCopy();
        for (int i = 0; i < count; i++) aliases.putObject(ALIAS + "-of-seller-" + i);
        edit(old -> old.with(present().withAliases(aliases)));
    }

    boolean isRebuilding() {
        return catalog.current().rebuilds().stream().anyMatch(Rebuild::isUnderWay);
    }

    /** Says whether one is under way. Its task's number is that of its target. */
    boolean beginRebuild(int shards) throws IOException {
        return beginRebuild(shards, Lineage::descend);
    }

    /** Its target does not say what it is made from. */
    boolean beginRebuildAsLevelOneDid(int shards) throws IOException {
        return beginRebuild(shards, (_, target) -> target);
    }

    private boolean beginRebuild(int shards, BinaryOperator<IndexMetadata> descent) throws IOException {
        if (isRebuilding() || indices == MOST_INDICES) return isRebuilding();
        IndexMetadata plain = FirstSeqNo.beyond(present(), nextIndex(shards));
        IndexMetadata target = descent.apply(present(), plain);
        edit(old -> old.with(target).with(Rebuild.begun(indices, present().uuid(), target.uuid(), "{}")));
        openShardsOf(target);
        return true;
    }

    /** Shows a split's target in the catalog. It has no shards. */
    void branchOff(String alias) {
        IndexMetadata target = Lineage.branch(present(), nextIndex(2));
        edit(old -> old.with(target.withAliases(Json.object().set(alias, Json.object()))));
    }

    RebuildIndices catchUp() {
        RebuildIndices rebuildIndices = RebuildIndices.of(catalog.current(), indices);
        int shards = rebuildIndices.source().shards();
        var request = new ShardRequest.Feed(
                indices, rebuildIndices.catalogVersion(), ShardRequest.Feed.Aim.CATCH_UP, FeedState.START, 0);
        do {
            var _ = rebuildIndices.drive(router, Collections.nCopies(shards, FeedState.START), -1);
        } while (rebuildIndices.ask(router, _ -> request).values().stream()
                        .filter(ShardReply.Fed::caughtUp)
                        .count()
                < shards);
        return rebuildIndices;
    }

    void switchOver() {
        switchOver(false);
    }

    void switchOver(boolean acceptsLoss) {
        var change = new Switch(
                feeds,
                indices,
                (old, rebuildIndices) -> RebuildOrder.finish(old, rebuildIndices, true),
                acceptsLoss,
                Switch.LONGEST_WAIT);
        do {
            var _ = catchUp();
        } while (change.attempt().result() != Switch.Result.SWITCHED);
        edit(old -> old.without(old.rebuild(indices)));
    }

    /** Points the alias at the target with no switch, cancels the rebuild and opens the target. */
    void useUnfinishedTarget() {
        moveAliasTo(catchUp().target().uuid());
        edit(old -> Rebuild.cancelled(old, indices));
        setClosed(false);
    }

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        return handlers.get(action).handle(node, request);
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.put(action, handler);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(parts);
    }

    /** It publishes when it is asked to. */
    private final class Shard implements PrimaryLink, Closeable {
        private final LuceneStorage storage;
        private final ShardId id;
        private volatile Primary primary;
        private long term;
        private final List<Primary.Capture> published = new ArrayList<>();

        Shard(ShardId id) throws IOException {
            storage = LuceneStorage.open(folder.resolve(id.toString()), resources, _ -> {});
            this.id = id;
            promote();
        }

        void failOver() throws IOException {
            awaitVisible(0, true).join();
            primary.close();
            promote();
        }

        private void promote() throws IOException {
            primary = primaries.promote(
                    id,
                    storage,
                    ++term,
                    published.isEmpty() ? null : published.getLast().commitPoint(),
                    this);
            primary.replay(List.of());
            awaitVisible(0, true).join();
            primary.start();
        }

        @Override
        public synchronized CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
            try {
                if (!primary.changed()) return confirm();
                published.add(primary.capture());
                primary.onPublishing();
                storage.serve(
                        new CheckpointId(term, published.size()),
                        published.getLast().commitPoint());
                return confirm();
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Void> append(byte[] record, long maxSeqNo) {
            return confirm();
        }

        @Override
        public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
            return confirm();
        }

        @Override
        public Admission admit(long bytes, boolean mayWait) {
            return new Admission.Granted(() -> {});
        }

        @Override
        public void fail(Throwable cause) {
            throw new AssertionError("the primary failed", cause);
        }

        @Override
        public synchronized void close() throws IOException {
            published.forEach(capture -> capture.release().run());
            IOUtils.close(primary::close, storage::close);
        }
    }
}
