package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import io.sluice.index.Bucket;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.reader.LiveSegment;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LRUQueryCache;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryCachingPolicy;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A shard that amends, against a {@link Reindexer}, through a seeded history. The hard cases: amendments while merges wait,
 * failovers, a copy that skips checkpoints, views that stay open, and documents that older mappings indexed.
 */
class AmendmentHistoryTest {
    private static final int IDS = 2_500;
    private static final int STEPS = 160;

    private final Bucket bucket = new Bucket();
    private final Queue<CompletableFuture<Void>> heldMerges = new ConcurrentLinkedQueue<>();
    private final List<Moment> open = new ArrayList<>();
    private Random random;
    private RandomListings listings;
    private ShardRig rig;
    private Reindexer oracle;
    private LuceneStorage replica;
    private int mapping;
    private long checkpoint;
    private int mostAmended;

    private record Moment(ShardView view, DirectoryReader expected, Schema schema) {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nobodyCanTellAnAmendedDocumentFromOneIndexedAgain(long seed, @TempDir Path root) throws IOException {
        random = new Random(seed);
        listings = new RandomListings(random);
        // Every third seed flushes between checkpoints, and runs out of room for amendments.
        long heap = seed % 3 == 0 ? 1 << 20 : 1 << 30;
        try (var resources = new IndexResources();
                var primary = new ShardRig(root.resolve("primary"), RandomListings.MAPPINGS.getFirst(), heap);
                var plain = new Reindexer()) {
            rig = primary;
            replica = LuceneStorage.open(root.resolve("replica"), resources, _ -> {});
            oracle = plain;
            holdMerges();
            for (int id = 0; id < IDS; id += 500) {
                write(LongStream.range(id, id + 500)
                        .mapToObj(n -> index("" + n))
                        .toList());
            }
            for (int step = 0; step < STEPS; step++) step();
            publish(true);
            for (Moment moment : open) close(moment);
            replica.close();
            assertThat(rig.link.failures).isEmpty();
        }
        assertThat(mostAmended).as("documents amended at once").isGreaterThan(300);
    }

    private void step() throws IOException {
        for (int batches = random.nextInt(4); batches > 0; batches--) {
            List<Operation> batch = new ArrayList<>();
            for (int left = random.nextInt(1, 80); left > 0; left--) batch.add(operation());
            write(batch);
        }
        for (int i = 0; i < 5; i++) {
            String id = id();
            assertThat(rig.get(id)).isEqualTo(oracle.get(id));
        }
        int action = random.nextInt(100);
        if (action < 6) {
            rig.failOver();
            holdMerges();
        } else if (action < 9 && mapping + 1 < RandomListings.MAPPINGS.size()) {
            rig.catalog.replaceMappings(RandomListings.MAPPINGS.get(++mapping).replace('\'', '"'));
        } else if (action < 25) {
            for (var merge = heldMerges.poll(); merge != null; merge = heldMerges.poll()) merge.complete(null);
        } else if (action < 32 && !open.isEmpty()) {
            close(open.remove(random.nextInt(open.size())));
        } else {
            publish(random.nextInt(6) == 0);
        }
    }

    private void holdMerges() {
        rig.link.onMerge = _ -> {
            CompletableFuture<Void> admitted = new CompletableFuture<>();
            heldMerges.add(admitted);
            return admitted;
        };
    }

    private String id() {
        return "" + random.nextInt(random.nextInt(3) == 0 ? 30 : IDS);
    }

    private Operation index(String id) {
        return new Operation(
                id, routing(), WriteCondition.NONE, new Operation.Index(Operations.json(listings.source())));
    }

    private String routing() {
        return "seller" + random.nextInt(9);
    }

    private Operation operation() {
        String id = id();
        StoredDocument old = oracle.find(id);
        int kind = random.nextInt(100);
        if (old == null || kind < 4) return index(id);
        if (kind < 6) return Operations.delete(id, WriteCondition.NONE);
        WriteCondition condition = random.nextInt(8) > 0
                ? WriteCondition.NONE
                : new WriteCondition(WriteCondition.Kind.SEQ_NO, old.seqNo() - random.nextInt(2), old.primaryTerm());
        if (kind < 25) {
            String source = listings.resent(new String(old.source(), StandardCharsets.UTF_8).replace('"', '\''));
            return new Operation(
                    id, kind == 6 ? routing() : old.routing(), condition, new Operation.Index(Operations.json(source)));
        }
        byte[] changes = Operations.json(listings.changes());
        return new Operation(id, null, condition, new Operation.Update(changes, null, random.nextBoolean(), false));
    }

    private Schema schema() {
        return Schema.of(Json.object(), rig.catalog.index().mappings());
    }

    private void write(List<Operation> batch) throws IOException {
        Schema schema = schema();
        List<String> expected = new ArrayList<>();
        for (Operation operation : batch) expected.add(oracle.apply(operation, schema, rig.term));
        assertThat(rig.write(batch.toArray(Operation[]::new))).isEqualTo(expected);
    }

    private void publish(boolean followed) throws IOException {
        CommitPoint commitPoint = rig.publish();
        if (followed) {
            for (IndexFile file : commitPoint.files()) bucket.upload(rig.storage, file);
            bucket.follow(replica, new CheckpointId(rig.term, ++checkpoint), commitPoint);
            close(new Moment(Objects.requireNonNull(replica.acquire()), oracle.open(), schema()));
        }
        if (random.nextInt(5) > 0) return;
        Moment moment = new Moment(Objects.requireNonNull(rig.storage.acquire()), oracle.open(), schema());
        compare(moment);
        open.add(moment);
    }

    private void close(Moment moment) throws IOException {
        compare(moment);
        moment.view.close();
        moment.expected.close();
    }

    private void compare(Moment moment) throws IOException {
        IndexSearcher actual = new IndexSearcher(moment.view.reader());
        actual.setQueryCache(Caches.SHARED);
        actual.setQueryCachingPolicy(Caches.ALWAYS);
        IndexSearcher expected = new IndexSearcher(moment.expected);
        expected.setQueryCache(null);
        List<String> actualDocs = documents(moment.view.reader());
        List<String> expectedDocs = documents(moment.expected);
        assertThat(matches(actual, MatchAllDocsQuery.INSTANCE, actualDocs))
                .isEqualTo(matches(expected, MatchAllDocsQuery.INSTANCE, expectedDocs));
        assertThat(moment.view.reader().numDocs()).isEqualTo(moment.expected.numDocs());
        // The same few come back at every checkpoint, when a cache may hold their past.
        RandomListings queries = new RandomListings(new Random(random.nextInt(4)));
        for (int i = 0; i < 25; i++) {
            String text = queries.query();
            Query query = QueryCompiler.compile(moment.schema, Json.parse(Operations.json(text)), 0)
                    .query();
            Set<String> matches = matches(expected, query, expectedDocs);
            assertThat(matches(actual, query, actualDocs)).as(text).isEqualTo(matches);
            assertThat(actual.count(query)).as(text).isEqualTo(matches.size());
            String field = RandomListings.NUMBERS.get(random.nextInt(6));
            Sort sort = new Sort(new SortedNumericSortField(field, SortField.Type.LONG, random.nextBoolean()));
            assertThat(firstValues(actual, query, sort))
                    .as("%s by %s", text, sort)
                    .isEqualTo(firstValues(expected, query, sort));
        }
        int amended = 0;
        for (LeafReaderContext leaf : moment.view.reader().leaves())
            amended += LiveSegment.of(leaf.reader()).position().amendments().count();
        mostAmended = Math.max(mostAmended, amended);
    }

    /** By doc id, deleted ones included. */
    private static List<String> documents(DirectoryReader reader) throws IOException {
        StoredDocuments stored = new StoredDocuments(reader);
        List<String> found = new ArrayList<>();
        for (int doc = 0; doc < reader.maxDoc(); doc++) {
            StoredDocument document = stored.read(doc, true);
            found.add(document.id() + " " + document.routing() + " v" + document.version() + " s" + document.seqNo()
                    + " t" + document.primaryTerm() + " " + new String(document.source(), StandardCharsets.UTF_8));
        }
        return found;
    }

    private static Set<String> matches(IndexSearcher searcher, Query query, List<String> documents) throws IOException {
        return Arrays.stream(searcher.search(new ConstantScoreQuery(query), IDS).scoreDocs)
                .map(hit -> documents.get(hit.doc))
                .collect(Collectors.toSet());
    }

    /** It counts no further than it must, so that Lucene skips by the points. */
    private static List<Object> firstValues(IndexSearcher searcher, Query query, Sort sort) throws IOException {
        return Arrays.stream(searcher.search(query, new TopFieldCollectorManager(sort, 7, 7)).scoreDocs)
                .map(hit -> ((FieldDoc) hit).fields[0])
                .toList();
    }

    private static final class Caches {
        static final LRUQueryCache SHARED = new LRUQueryCache(1_000, 1 << 24, _ -> true, Float.MAX_VALUE);
        static final QueryCachingPolicy ALWAYS = new QueryCachingPolicy() {
            @Override
            public void onUse(Query query) {}

            @Override
            public boolean shouldCache(Query query) {
                return true;
            }
        };
    }
}
