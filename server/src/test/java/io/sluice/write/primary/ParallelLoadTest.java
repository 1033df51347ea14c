package io.sluice.write.primary;

import static io.sluice.Waiting.eventually;
import static io.sluice.write.Operations.delete;
import static io.sluice.write.Operations.index;
import static io.sluice.write.Operations.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.shard.CommitPoint;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.ScoreDoc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that is loaded on several threads must behave exactly as one that has a single thread. */
final class ParallelLoadTest {
    private static final String MAPPING =
            "{'dynamic':false,'properties':{'price':{'type':'long'},'title':{'type':'text'}}}";
    private static final int IDS = 1_500;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void outcomesCheckpointsAndReplayAreThoseOfOneThread(long seed) throws Exception {
        try (ShardRig one = new ShardRig(folder.resolve("one"), MAPPING, 1 << 30, 1);
                ShardRig many = new ShardRig(folder.resolve("many"), MAPPING, 1 << 30, 4)) {
            Random random = new Random(seed);
            List<Operation[]> batches =
                    Stream.generate(() -> batch(random)).limit(25).toList();
            Map<Long, Set<String>> contentAt = new HashMap<>();
            List<List<String>> expected = new ArrayList<>();
            for (ShardRig rig : List.of(one, many)) startLoad(rig);
            contentAt.put(one.publish().maxSeqNo(), content(one));
            for (Operation[] batch : batches) {
                expected.add(one.write(batch));
                contentAt.put(one.publish().maxSeqNo(), content(one));
            }
            assertThat(expected.stream().flatMap(List::stream)).contains("failed 400", "conflict");

            int captured = 20;
            CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
                for (int i = 0; i < captured; i++)
                    assertThat(many.write(batches.get(i))).isEqualTo(expected.get(i));
            });
            do {
                long cut = many.publish().maxSeqNo();
                assertThat(content(many)).as("the checkpoint at %d", cut).isEqualTo(contentAt.get(cut));
            } while (!writing.isDone());
            writing.join();

            for (int i = captured; i < batches.size(); i++)
                assertThat(many.write(batches.get(i))).isEqualTo(expected.get(i));
            many.failOver();
            assertThat(content(many)).isEqualTo(content(one));
            for (int id = 0; id < IDS; id++) assertThat(many.get("id" + id)).isEqualTo(one.get("id" + id));
        }
    }

    @Test
    void onlyALoadFillsSeveralSegmentsAtOnce() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            assertThat(segmentsOfABulk(rig, "before")).isOne();
            startLoad(rig);
            // A helper that comes late finds nothing left to do.
            AtomicInteger tries = new AtomicInteger();
            eventually(() -> assertThat(segmentsOfABulk(rig, "during" + tries.incrementAndGet()))
                    .isGreaterThan(1));
            rig.pass(LoadPace.PERIOD_MILLIS);
            rig.pass(LoadPace.PERIOD_MILLIS);
            assertThat(segmentsOfABulk(rig, "after")).isOne();
        }
    }

    @Test
    void documentsThatGrowWhenParsedAreRefusedFromWhereMemoryEnds() throws IOException {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            rig.budget.open().force(rig.budget.limitBytes() * 13 / 16);
            String values = "{'price':[" + "1,".repeat(80_000) + "1]}";
            assertThat(rig.write(index("a", values), index("b", values), index("c", values), index("d", "{}")))
                    .containsExactly("CREATED v1 s0 t1", "CREATED v1 s1 t1", "failed 429", "failed 429");
            assertThat(rig.write(index("c", values))).containsExactly("CREATED v1 s2 t1");
        }
    }

    @Test
    void aWriteDoesNotWaitWhileWhatALoadHasPiledUpIsFlushed() throws Exception {
        try (ShardRig rig = new ShardRig(folder, MAPPING, 1 << 30)) {
            startLoad(rig);
            rig.write(IntStream.range(0, 2_000)
                    .mapToObj(i -> index("id" + i, "{'price':1}"))
                    .toArray(Operation[]::new));
            rig.pass(3_000);
            FutureTask<CommitPoint> publishing = new FutureTask<>(rig::publish);
            // A flush needs the writer's monitor, so this one lasts for as long as the test likes.
            synchronized (rig.primary.requests().writer()) {
                Thread flusher = Thread.ofPlatform().start(publishing);
                eventually(() -> assertThat(
                                Thread.getAllStackTraces().values().stream().flatMap(Arrays::stream))
                        .anyMatch(frame -> frame.getMethodName().equals("flushBuffers")));
                assertThat(CompletableFuture.supplyAsync(() -> rig.write(index("late", "{'price':2}"))))
                        .succeedsWithin(Duration.ofSeconds(20));
                assertThat(flusher.isAlive()).isTrue();
            }
            assertThat(publishing.get().maxSeqNo()).isEqualTo(rig.primary.maxSeqNo());
            assertThat(content(rig)).hasSize(2_001);
        }
    }

    private static void startLoad(ShardRig rig) throws IOException {
        for (int i = 0; i < 4; i++)
            rig.write(index("ballast", "{'text':'" + String.valueOf(i).repeat(7 << 20) + "'}"));
        rig.write(delete("ballast", WriteCondition.NONE));
        rig.publish();
    }

    private static long segmentsOfABulk(ShardRig rig, String prefix) throws IOException {
        rig.write(IntStream.range(0, 2_000)
                .mapToObj(i -> index(prefix + i, "{'title':'" + prefix + "'}"))
                .toArray(Operation[]::new));
        rig.publish();
        try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
            long segments = 0;
            for (LeafReaderContext leaf : view.reader().leaves())
                segments += Math.min(1, leaf.reader().docFreq(new Term("title", prefix)));
            return segments;
        }
    }

    private static Operation[] batch(Random random) {
        // Some batches have long runs of different ids, and others repeat an id every few writes.
        boolean distinct = random.nextBoolean();
        int first = random.nextInt(IDS);
        return IntStream.range(0, 300)
                .mapToObj(i -> operation(
                        random,
                        "id" + (distinct && random.nextInt(100) > 0 ? first + i : first + random.nextInt(300)) % IDS))
                .toArray(Operation[]::new);
    }

    private static Operation operation(Random random, String id) {
        String whole = "{'price':" + random.nextInt(100) + ",'title':'"
                + ("w" + random.nextInt(1_000) + " ").repeat(200) + "'}";
        int kind = random.nextInt(100);
        // Only Lucene refuses a routing key this long.
        if (kind == 0)
            return new Operation(
                    id, "r".repeat(40_000), WriteCondition.NONE, new Operation.Index(Operations.json(whole)));
        if (kind < 10) return delete(id, WriteCondition.NONE);
        if (kind < 25) return update(id, "{'price':" + random.nextInt(100) + "}");
        return index(id, whole, kind < 30 ? Operations.external(2) : WriteCondition.NONE);
    }

    private static Set<String> content(ShardRig rig) throws IOException {
        Set<String> documents = new HashSet<>();
        try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
            StoredDocuments stored = new StoredDocuments(view.reader());
            for (ScoreDoc hit :
                    new IndexSearcher(view.reader()).search(MatchAllDocsQuery.INSTANCE, 2 * IDS).scoreDocs) {
                StoredDocument document = stored.read(hit.doc, true);
                assertThat(documents.add(document.id() + " v" + document.version() + " s" + document.seqNo() + " "
                                + Arrays.hashCode(document.source())))
                        .isTrue();
            }
        }
        return documents;
    }
}
