package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.id.CheckpointId;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LRUQueryCache;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryCachingPolicy;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;

class ServingTest extends ShardTestBase {
    private static Object coreOfFirstSegment(LuceneStorage storage) {
        try (ShardView view = Shards.view(storage)) {
            return view.reader()
                    .leaves()
                    .getFirst()
                    .reader()
                    .getCoreCacheHelper()
                    .getKey();
        }
    }

    @Test
    void anEmptyShardIsServed() throws IOException {
        assertThat(replica.acquire()).isNull();
        assertThat(replica.oldestInUse()).isEqualTo(CheckpointId.NONE);
        assertThat(refresh().files()).isEmpty();
        assertThat(Shards.documents(replica)).isEmpty();
    }

    @Test
    void aViewKeepsItsCheckpointAndFilesUntilItCloses() throws IOException {
        putRange(0, 10, "old");
        CommitPoint first = refresh();
        ShardView held = Shards.view(replica);
        putRange(0, 10, "new");
        CommitPoint second = refresh();

        assertThat(Shards.documents(held).values()).containsOnly("old");
        assertThat(replica.oldestInUse()).isEqualTo(new CheckpointId(1, 1));
        assertThat(Shards.filesIn(root.resolve("replica"))).containsAll(Bucket.namesOf(first.files()));
        held.close();
        assertThat(replica.oldestInUse()).isEqualTo(new CheckpointId(1, 2));
        Shards.eventually(
                () -> assertThat(Shards.filesIn(root.resolve("replica"))).isEqualTo(Bucket.namesOf(second.files())));
    }

    @Test
    void aSearchOutlivesItsShardWithoutHarmingTheNextOne() throws IOException {
        putRange(0, 10, "old");
        CommitPoint commitPoint = refresh();
        try (ShardView held = Shards.view(replica)) {
            replica.keepOnly(Set.of());
            replica.close();
            IOUtils.rm(root.resolve("replica"));
            assertThat(replica.acquire()).isNull();
            replica = LuceneStorage.open(root.resolve("replica"), resources, damage::add);
            bucket.follow(replica, latest, commitPoint);
            assertThat(Shards.documents(held)).hasSize(10);
        }
        assertThat(Shards.documents(replica)).hasSize(10);
        assertThat(Shards.filesIn(root.resolve("replica"))).isEqualTo(Bucket.namesOf(commitPoint.files()));
    }

    @Test
    void aCopyNeverGoesBackOrServesWithAFileMissing() throws IOException {
        putRange(0, 10, "old");
        CommitPoint first = refresh();
        putRange(10, 20, "new");
        CommitPoint unfetched = bucket.publish(primary, writer);
        assertThatThrownBy(() -> replica.serve(latest, first)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> replica.serve(new CheckpointId(1, 2), unfetched))
                .isInstanceOf(NoSuchFileException.class);
        assertThat(Shards.documents(replica)).hasSize(10);
    }

    @Test
    void searchesSeeWholeCheckpointsWhileReadersSwap() throws Exception {
        putRange(0, 20, "1");
        refresh();
        AtomicBoolean done = new AtomicBoolean();
        try (ExecutorService searchers = Executors.newFixedThreadPool(2)) {
            Callable<Long> search = () -> {
                long last = 0;
                do {
                    try (ShardView view = Shards.view(replica)) {
                        assertThat(view.checkpoint().number()).isGreaterThanOrEqualTo(last);
                        last = view.checkpoint().number();
                        assertThat(Shards.documents(view).values()).hasSize(20).containsOnly(Long.toString(last));
                    }
                } while (!done.get());
                return last;
            };
            List<Future<Long>> results = List.of(searchers.submit(search), searchers.submit(search));
            try {
                for (int number = 2; number <= 100; number++) {
                    putRange(0, 20, Integer.toString(number));
                    refresh();
                }
            } finally {
                done.set(true);
            }
            for (Future<Long> result : results) assertThat(result.get()).isPositive();
        }
    }

    @Test
    void theQueryCacheOutlivesDeletesAndCountsStayRight() throws IOException {
        putRange(0, 1000, "red");
        refresh();
        LRUQueryCache cache = new LRUQueryCache(10, 1 << 20, _ -> true, Float.POSITIVE_INFINITY);
        Query range = LongPoint.newRangeQuery("version", 0, 499);
        for (int deleted = 0; deleted < 5; deleted++) {
            try (ShardView view = Shards.view(replica)) {
                IndexSearcher searcher = new IndexSearcher(view.reader());
                searcher.setQueryCache(cache);
                searcher.setQueryCachingPolicy(new QueryCachingPolicy() {
                    @Override
                    public void onUse(Query query) {}

                    @Override
                    public boolean shouldCache(Query query) {
                        return query.equals(range);
                    }
                });
                assertThat(searcher.search(new ConstantScoreQuery(range), 1000).scoreDocs)
                        .hasSize(500 - deleted);
                assertThat(searcher.count(range)).isEqualTo(500 - deleted);
                assertThat(searcher.count(new TermQuery(new Term("text", "red"))))
                        .isEqualTo(1000 - deleted);
                assertThat(searcher.count(new FieldExistsQuery("version"))).isEqualTo(1000 - deleted);
            }
            writer.delete("item" + deleted);
            refresh();
        }
        assertThat(cache.getCacheCount()).isEqualTo(1);
        assertThat(cache.getHitCount()).isGreaterThanOrEqualTo(4);
    }

    @Test
    void theCopyBesideThePrimaryDownloadsNothingAndShowsOnlyWhatIsPublished() throws IOException {
        putRange(0, 10, "published");
        CommitPoint commitPoint = bucket.publish(primary, writer);
        putRange(0, 5, "unpublished");
        writer.forceMerge(1);
        writer.flush();
        bucket.follow(primary, new CheckpointId(1, 1), commitPoint);
        assertThat(bucket.bytesFetched()).isZero();
        assertThat(Shards.documents(primary).values()).hasSize(10).containsOnly("published");
        writer.close();
        assertThat(Shards.documents(primary).values()).hasSize(10).containsOnly("published");
        assertThat(Shards.filesIn(root.resolve("primary"))).isEqualTo(Bucket.namesOf(commitPoint.files()));
    }

    @Test
    void aSegmentKeepsItsCoreThroughDeletes() throws IOException {
        putRange(0, 100, "red");
        refresh();
        Object core = coreOfFirstSegment(replica);
        writer.delete("item1");
        refresh();
        assertThat(coreOfFirstSegment(replica)).isSameAs(core);
    }

    @Test
    void damageWithdrawsTheCopyUntilTheFileIsFetchedAgain() throws IOException {
        putRange(0, 100, "red");
        CommitPoint commitPoint = refresh();
        IndexFile data = commitPoint.files().getFirst();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        Shards.flipBit(root.resolve("replica").resolve(data.name()), data.length() / 2);
        Shards.eventually(() -> assertThat(damage).hasSize(1));
        assertThat(replica.acquire()).isNull();

        long fetched = bucket.bytesFetched();
        bucket.follow(replica, latest, commitPoint);
        assertThat(bucket.bytesFetched() - fetched).isEqualTo(data.length());
        assertThat(Shards.documents(replica).values()).hasSize(100).containsOnly("red");
    }
}
