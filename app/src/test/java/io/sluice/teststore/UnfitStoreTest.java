package io.sluice.teststore;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.Crc32c;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.Bucket;
import io.sluice.blob.Concatenation;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.RetryLimit;
import io.sluice.format.Keys;
import io.sluice.probe.StartCheck;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.teststore.protocol.S3Operation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node makes of a store that does not do all that it should. */
final class UnfitStoreTest {
    private static final int PART_BYTES = 5 << 20;

    /** The latency lies partly between a write's test and its effect, so that racers meet there even on starved cores. */
    private static final String RACY = "{'quirks': ['racyConditions'], 'methods': ['PUT'], 'latencyMs': 450}";

    private final Fibers fibers = new ThreadFibers();

    @AutoClose
    private TestStore store;

    private BlobStore client;
    private Bucket bucket;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        store = new TestStore(TestStore.localSettings(directory));
        client = store.client("node");
        bucket = new Bucket(fibers, _ -> client, PART_BYTES);
    }

    @Test
    void aSoundStorePassesAndKeepsNothing() {
        check();
        assertThat(store.stats().path("objects").asInt()).isZero();
        assertThat(store.stats().path("uploads").asInt()).isZero();
        assertThat(store.stats().path("requests").asInt()).isLessThan(100);
    }

    @Test
    void nodesThatStartTogetherShareTheirRaces() {
        // The racer cannot end before all have met its marker, however unevenly they run.
        store.inject("{'operations': ['DELETE_OBJECTS'], 'hold': true}");
        Set<Integer> met = ConcurrentHashMap.newKeySet();
        AtomicInteger polls = new AtomicInteger();
        Fibers patient = new StoppedClock(fibers);
        long start = fibers.millis();
        List<CompletableFuture<Void>> starts = IntStream.range(0, 10)
                .mapToObj(node -> watched((key, answer) -> {
                    if (!key.equals(Keys.raceMarker("address"))) return;
                    if (met.contains(node)) polls.incrementAndGet();
                    var _ = answer.thenRun(() -> met.add(node));
                }))
                .map(own ->
                        fibers.run(() -> StartCheck.run(patient, new Bucket(patient, _ -> own, PART_BYTES), "address")))
                .toList();
        eventually(() -> assertThat(met).hasSize(10));
        store.inject("{}");
        starts.forEach(CompletableFuture::join);
        assertThat(store.stats().path("objects").asInt()).isZero();
        assertThat(store.stats().path("requests").asInt() - polls.get()).isLessThan(10 * 35);
        assertThat(polls.longValue()).isLessThan(10 * (2 + (fibers.millis() - start) / 250));
    }

    @Test
    void noneOfThemStartsIfTheRacesFailAndARepairedStorePassesAgain() {
        check();
        store.inject("{'quirks': ['racyConditions']}");
        assertThat(startTogether(3))
                .allSatisfy(start -> assertThatThrownBy(start::join).hasMessageContaining("not atomic"));
        store.inject("{}");
        check();
        assertThat(client.list(Keys.RACE_MARKERS, null).join().entries()).isEmpty();
    }

    @Test
    void aStoreThatHasFailedOnceMustPassManyMoreRaces() {
        int usual = requestsOfACheck();
        store.inject(RACY);
        assertThatThrownBy(this::check).hasMessageContaining("not atomic").hasMessageContaining("will not start");
        store.inject("{}");
        assertThat(requestsOfACheck()).isGreaterThan(2 * usual);
        assertThat(requestsOfACheck()).isLessThan(2 * usual);
    }

    @Test
    void aHostileStoreIsNotTakenForAnUnfitOne() {
        store.inject(
                "{'errorRate': 0.1, 'lostReplyRate': 0.1, 'lateWriteRate': 0.1, 'lateWriteMs': 100, 'flipBitRate': 0.05, 'cutBodyRate': 0.1, 'rps': 100}");
        for (int i = 0; i < 3; i++) assertThatCode(this::check).doesNotThrowAnyException();
    }

    @Test
    void aMissingKeyWhoseAnswerIsCutIsNotTakenForARefusal() {
        store.inject("{'cutBodyRate': 1}");
        assertThatThrownBy(client.get("missing")::join)
                .cause()
                .isInstanceOfSatisfying(
                        BlobException.class, e -> assertThat(e.kind()).isEqualTo(BlobException.Kind.UNKNOWN));
    }

    @ParameterizedTest
    @CsvSource({
        "racyConditions, not atomic",
        "ignoredConditions, conditional writes",
        "bareEtags, If-Match gives its current ETag",
        "ignoredChecksums, ignores checksums",
        "versions, versioning"
    })
    void aQuirkIsRefusedByName(String quirk, String message) {
        store.inject("{'quirks': ['" + quirk + "']}");
        assertThatThrownBy(this::check).hasMessageContaining(message).hasMessageContaining("will not start");
    }

    @ParameterizedTest
    @CsvSource({
        "GET_OBJECT, s3:GetObject",
        "PUT_OBJECT, s3:PutObject",
        "DELETE_OBJECTS, s3:DeleteObject",
        "LIST_OBJECTS, s3:ListBucket",
        "START_UPLOAD, s3:PutObject",
        "UPLOAD_PART, s3:PutObject",
        "COMPLETE_UPLOAD, s3:PutObject",
        "ABORT_UPLOAD, s3:AbortMultipartUpload",
        "LIST_UPLOADS, s3:ListBucketMultipartUploads"
    })
    void aMissingPermissionIsRefusedByName(S3Operation operation, String permission) {
        store.inject("{'operations': ['" + operation + "'], 'errorRate': 1, 'errorStatus': 403}");
        assertThatThrownBy(this::check)
                .hasMessageContaining("(" + permission + ")")
                .hasMessageContaining("403");
    }

    @Test
    void bitsFlippedInTransitAreNeverStored() {
        store.inject("{'flipBitRate': 0.5}");
        byte[] large = BlobStoreContract.randomBytes(3 * PART_BYTES + 17, 1);
        for (int i = 0; i < 10; i++) {
            String key = "slot" + i;
            byte[] small = BlobStoreContract.randomBytes(100, i);
            urgently(requests -> requests.write(key, small, BlobStore.Condition.ABSENT))
                    .join();
            assertThat(client.get(key).join().bytes()).isEqualTo(small);
        }
        urgently(requests -> requests.put("large", contentOf(large, Crc32c.of(large))))
                .join();
        assertThat(Arrays.mismatch(client.get("large").join().bytes(), large)).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 2 * PART_BYTES + 1})
    void aFileThatRottedOnTheDiskIsNeverStored(int length) {
        byte[] bytes = BlobStoreContract.randomBytes(length, 1);
        int asWritten = Crc32c.of(bytes);
        bytes[length / 2] ^= 1;
        assertThatThrownBy(() -> urgently(requests ->
                                requests.givingUp(RetryLimit.AT_ONCE).put("rotten", contentOf(bytes, asWritten)))
                        .join())
                .hasCauseInstanceOf(BlobException.class);
        assertThat(store.stats().path("objects").asInt()).isZero();
    }

    @Test
    void anUploadThatCannotCompleteStartsAgain() {
        store.inject(
                "{'operations': ['COMPLETE_UPLOAD'], 'errorRate': 1, 'errorStatus': 400, 'errorCode': 'InvalidPart'}");
        byte[] bytes = BlobStoreContract.randomBytes(PART_BYTES + 1, 1);
        CompletableFuture<Void> upload =
                urgently(requests -> requests.put("large", contentOf(bytes, Crc32c.of(bytes))));
        eventually(() -> assertThat(store.stats().path("uploads").asInt()).isGreaterThan(1));
        eventually(() -> assertThat(troubles()).singleElement().asString().contains("multipart upload"));
        store.inject("{}");
        upload.join();
        assertThat(Arrays.mismatch(client.get("large").join().bytes(), bytes)).isEqualTo(-1);
        assertThat(troubles()).isEmpty();
    }

    @Test
    void aConditionThatIsWronglyRefusedIsShownAndRetriedSlowly() {
        String etag = client.put("head", BlobStoreContract.body("1"), BlobStore.Condition.NONE)
                .join();
        store.inject("{'quirks': ['bareEtags']}");
        long start = fibers.millis();
        CompletableFuture<Void> write =
                urgently(requests -> requests.write("head", new byte[] {2}, new BlobStore.Condition.Matches(etag)));
        eventually(() -> assertThat(troubles()).singleElement().asString().contains("412"));
        assertThat(store.stats().path("requests").asLong()).isLessThan(5 + (fibers.millis() - start) / 100);
        store.inject("{}");
        write.join();
    }

    private void check() {
        startCheck().join();
    }

    /** As one more node would. */
    private CompletableFuture<Void> startCheck() {
        return fibers.run(() -> StartCheck.run(fibers, new Bucket(fibers, _ -> client, PART_BYTES), "address"));
    }

    private List<CompletableFuture<Void>> startTogether(int nodes) {
        return Stream.generate(this::startCheck).limit(nodes).toList();
    }

    private int requestsOfACheck() {
        int before = store.stats().path("requests").asInt();
        check();
        return store.stats().path("requests").asInt() - before;
    }

    /** The client, which tells of each request for a key. */
    private BlobStore watched(BiConsumer<String, CompletableFuture<?>> watcher) {
        return (BlobStore) Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(), new Class<?>[] {BlobStore.class}, (_, method, arguments) -> {
                    Object answer = method.invoke(client, arguments);
                    if (arguments != null && arguments[0] instanceof String key)
                        watcher.accept(key, (CompletableFuture<?>) answer);
                    return answer;
                });
    }

    /** Under it, no node takes a slow racer for dead. */
    private record StoppedClock(Fibers real) implements Fibers {
        @Override
        public long millis() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }

        @Override
        public void start(Runnable body) {
            real.start(body);
        }

        @Override
        public boolean waitFor(CompletableFuture<?> future, long millis) {
            return real.waitFor(future, millis);
        }

        @Override
        public void offload(Runnable work) {
            real.offload(work);
        }

        @Override
        public RandomGenerator random() {
            return real.random();
        }
    }

    private List<String> troubles() {
        return List.copyOf(
                fibers.supply(bucket.health()::lastingTroubles).join().values());
    }

    private CompletableFuture<Void> urgently(Consumer<Requests> work) {
        return fibers.run(() -> work.accept(bucket.requests(Priority.URGENT, () -> true)));
    }

    private static Concatenation contentOf(byte[] file, int checksum) {
        Concatenation content = new Concatenation();
        content.add(
                (offset, length) -> new ByteArrayInputStream(file, (int) offset, (int) length), file.length, checksum);
        return content;
    }
}
