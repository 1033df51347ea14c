package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Entry;
import io.sluice.blob.BlobStore.Page;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.error.Failures;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What Sluice relies on in a store. Every {@link BlobStore} inherits it, so that no fake can drift from the real ones. */
public abstract class BlobStoreContract {
    /** Tests share a bucket, each under its own prefix. */
    private final String prefix = "t" + UUID.randomUUID() + "/";

    /** A store with no faults injected. */
    protected abstract BlobStore store();

    /** Waits for a request, and throws its failure inside a CompletionException. A simulated store runs its clock here. */
    protected <T> T await(CompletableFuture<T> request) {
        return request.orTimeout(2, TimeUnit.MINUTES).join();
    }

    protected boolean refusesIfMatchOnMissingKey() {
        return true;
    }

    /** Whether it takes keys that would be dangerous as paths. */
    protected boolean acceptsAnyKey() {
        return true;
    }

    public static byte[] randomBytes(int length, long seed) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    public static Body body(String text) {
        return Body.of(text.getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void returnsWhatWasPutWithTheSameEtag() {
        for (int length : new int[] {0, 1, 70_000, 5_000_000}) {
            byte[] bytes = randomBytes(length, length);
            String etag = await(store().put(prefix + "a", Body.of(bytes), Condition.NONE));
            Blob blob = await(store().get(prefix + "a"));
            assertThat(Arrays.mismatch(blob.bytes(), bytes)).isEqualTo(-1);
            assertThat(blob.etag()).isEqualTo(etag);
        }
    }

    @Test
    void missingKeyIsNotFound() {
        assertThat(failureOf(store().get(prefix + "none"))).isEqualTo(Kind.NOT_FOUND);
        assertThat(failureOf(store().read(prefix + "none", 0, 1, (_, _, _) -> {})))
                .isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void theStartOfAnObjectComesWithItsLength() {
        byte[] bytes = randomBytes(70_000, 1);
        await(store().put(prefix + "a", Body.of(bytes), Condition.NONE));
        for (int most : new int[] {1, 69_999, 70_000, 1_000_000}) {
            BlobStore.Start start = await(store().getStart(prefix + "a", most));
            assertThat(start.bytes()).isEqualTo(Arrays.copyOf(bytes, Math.min(most, bytes.length)));
            assertThat(start.length()).isEqualTo(bytes.length);
        }
        assertThat(failureOf(store().getStart(prefix + "none", 1))).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void readsExactlyTheRange() {
        byte[] bytes = randomBytes(600_000, 1);
        await(store().put(prefix + "a", Body.of(bytes), Condition.NONE));
        for (int[] range : new int[][] {{0, 1}, {17, 300_000}, {599_999, 1}, {0, 600_000}, {5, 0}}) {
            assertThat(read(prefix + "a", range[0], range[1]))
                    .isEqualTo(Arrays.copyOfRange(bytes, range[0], range[0] + range[1]));
        }
    }

    @Test
    void rangePastTheEndIsRefused() {
        put("a", "12345", Condition.NONE);
        assertThat(failureOf(store().read(prefix + "a", 5, 1, (_, _, _) -> {}))).isEqualTo(Kind.REFUSED);
        assertThat(failureOf(store().read(prefix + "a", 3, 3, (_, _, _) -> {}))).isEqualTo(Kind.REFUSED);
    }

    @Test
    void failureOfTheCallersDiskIsLocalAndStoresNothing() {
        put("a", "12345", Condition.NONE);
        BlobStore.Sink full = (_, _, _) -> {
            throw new IOException("disk full");
        };
        Body unreadable = new Body() {
            @Override
            public long length() {
                return 10;
            }

            @Override
            public InputStream open() throws IOException {
                throw new IOException("bad sector");
            }
        };
        assertThat(failureOf(store().read(prefix + "a", 0, 5, full))).isEqualTo(Kind.LOCAL);
        assertThat(failureOf(store().put(prefix + "a", unreadable, Condition.NONE)))
                .isEqualTo(Kind.LOCAL);
        assertThat(text("a")).isEqualTo("12345");
    }

    @Test
    void createsOnlyIfAbsent() {
        put("a", "first", Condition.ABSENT);
        assertThat(failureOf(store().put(prefix + "a", body("second"), Condition.ABSENT)))
                .isEqualTo(Kind.CONDITION_FAILED);
        assertThat(text("a")).isEqualTo("first");
        await(store().delete(List.of(prefix + "a")));
        put("a", "third", Condition.ABSENT);
        assertThat(text("a")).isEqualTo("third");
    }

    @Test
    void replacesOnlyTheVersionNamed() {
        Condition first = new Condition.Matches(put("a", "first", Condition.NONE));
        put("a", "second", first);
        assertThat(failureOf(store().put(prefix + "a", body("third"), first))).isEqualTo(Kind.CONDITION_FAILED);
        assertThat(text("a")).isEqualTo("second");
    }

    @Test
    void ifMatchOnAMissingKeyIsNotFound() {
        assumeTrue(refusesIfMatchOnMissingKey());
        Condition other = new Condition.Matches(put("other", "x", Condition.NONE));
        assertThat(failureOf(store().put(prefix + "a", body("x"), other))).isEqualTo(Kind.NOT_FOUND);
        assertThat(failureOf(store().get(prefix + "a"))).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void racesHaveOneWinner() {
        for (int round = 0; round < 5; round++) {
            String name = "race" + round;
            String created = race(name, "create", Condition.ABSENT);
            race(name, "replace", new Condition.Matches(created));
        }
    }

    @Test
    void deletesManyKeysAndIgnoresMissingOnes() {
        for (String name : List.of("a/1", "b/1", "c/1")) put(name, name, Condition.NONE);
        await(store().delete(List.of(prefix + "a/1", prefix + "none", prefix + "c/1")));
        assertThat(listAll(prefix)).containsExactly(new Entry(prefix + "b/1", 3));
    }

    @Test
    void listsInKeyOrderAcrossPages() {
        List<String> keys = IntStream.range(0, 1040)
                .mapToObj(i -> prefix + (i < 1010 ? "many/" : "z" + i + "/") + i)
                .sorted()
                .toList();
        for (int from = 0; from < keys.size(); from += 40) {
            keys.subList(from, from + 40).stream()
                    .map(key -> store().put(key, body("x"), Condition.NONE))
                    .toList()
                    .forEach(this::await);
        }
        assertThat(await(store().list(prefix, null)).continuation()).isNotNull();
        assertThat(listAll(prefix)).extracting(Entry::key).isEqualTo(keys);
        assertThat(listAll(prefix + "many/100")).hasSize(11);
        await(store().delete(keys.subList(0, 1000)));
        assertThat(listAll(prefix)).extracting(Entry::key).isEqualTo(keys.subList(1000, 1040));
    }

    @Test
    void keysAreJustText() {
        List<String> names = new ArrayList<>(List.of("a b+c", "100%25", "q?x=1&y#z", "<&>\"'", "é漢😀", "semi;colon"));
        if (acceptsAnyKey())
            names.addAll(List.of(
                    "../../../escape",
                    "a//b",
                    "a/./b",
                    "dir/",
                    "dir",
                    "back\\slash",
                    "line\r\nbreak",
                    "x".repeat(900)));
        for (String name : names) put(name, name, Condition.ABSENT);
        for (String name : names) assertThat(text(name)).isEqualTo(name);
        List<String> keys = names.stream().map(name -> prefix + name).toList();
        assertThat(listAll(prefix)).extracting(Entry::key).containsExactlyInAnyOrderElementsOf(keys);
        await(store().delete(keys));
        assertThat(listAll(prefix)).isEmpty();
    }

    @Test
    void uploadAppearsWholeOnceComplete() {
        int partBytes = 5 << 20;
        byte[] bytes = randomBytes(partBytes + 1000, 2);
        Upload upload = new Upload(prefix + "big", await(store().startUpload(prefix + "big")));
        String second =
                await(store().uploadPart(upload, 2, Body.of(Arrays.copyOfRange(bytes, partBytes, bytes.length))));
        await(store().uploadPart(upload, 1, body("an attempt that the next one replaces")));
        String first = await(store().uploadPart(upload, 1, Body.of(Arrays.copyOf(bytes, partBytes))));
        assertThat(failureOf(store().get(upload.key()))).isEqualTo(Kind.NOT_FOUND);

        await(store().completeUpload(upload, List.of(first, second)));

        assertThat(Arrays.mismatch(await(store().get(upload.key())).bytes(), bytes))
                .isEqualTo(-1);
        assertThat(read(upload.key(), partBytes - 10, 20))
                .isEqualTo(Arrays.copyOfRange(bytes, partBytes - 10, partBytes + 10));
        assertThat(read(upload.key(), partBytes + 10, 20))
                .isEqualTo(Arrays.copyOfRange(bytes, partBytes + 10, partBytes + 30));
        assertThat(await(store().listUploads())).extracting(Upload::key).doesNotContain(upload.key());
    }

    @Test
    void abortedUploadIsGone() {
        Upload upload = new Upload(prefix + "big", await(store().startUpload(prefix + "big")));
        String part = await(store().uploadPart(upload, 1, body("part")));
        assertThat(await(store().listUploads())).extracting(Upload::key).contains(upload.key());
        await(store().abortUpload(upload));
        assertThat(await(store().listUploads())).extracting(Upload::key).doesNotContain(upload.key());
        assertThat(failureOf(store().completeUpload(upload, List.of(part)))).isEqualTo(Kind.NOT_FOUND);
    }

    /** Returns the winner's ETag. */
    private String race(String name, String label, Condition condition) {
        var racers = IntStream.range(0, 16)
                .mapToObj(i -> store().put(prefix + name, body(label + i), condition))
                .toList();
        List<Integer> winners = new ArrayList<>();
        for (int i = 0; i < racers.size(); i++) {
            Kind failure = failureOf(racers.get(i));
            if (failure == null) winners.add(i);
            else assertThat(failure).isIn(Kind.CONDITION_FAILED, Kind.UNKNOWN);
        }
        assertThat(winners).hasSize(1);
        assertThat(text(name)).isEqualTo(label + winners.getFirst());
        return await(racers.get(winners.getFirst()));
    }

    private String put(String name, String text, Condition condition) {
        return await(store().put(prefix + name, body(text), condition));
    }

    private String text(String name) {
        return new String(await(store().get(prefix + name)).bytes(), StandardCharsets.UTF_8);
    }

    private byte[] read(String key, long offset, long length) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        await(store().read(key, offset, length, bytes::write));
        return bytes.toByteArray();
    }

    private List<Entry> listAll(String under) {
        List<Entry> entries = new ArrayList<>();
        String continuation = null;
        do {
            Page page = await(store().list(under, continuation));
            entries.addAll(page.entries());
            continuation = page.continuation();
        } while (continuation != null);
        return entries;
    }

    private @Nullable Kind failureOf(CompletableFuture<?> request) {
        try {
            await(request);
            return null;
        } catch (CompletionException e) {
            if (Failures.unwrap(e) instanceof BlobException failure) return failure.kind();
            throw e;
        }
    }
}
