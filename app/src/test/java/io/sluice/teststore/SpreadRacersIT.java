package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.probe.StartCheck;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** On busy cores, small PUTs that are sent together may reach the store one after another. Here they always do. */
final class SpreadRacersIT {
    private static final int SMALL_BYTES = 1_000;

    @RegisterExtension
    static final Minio MINIO = new Minio(4);

    @Test
    void minioPassesWithOnePoolAndNotWithTwo() throws Exception {
        try (var client = new S3BlobStore(MINIO.settings())) {
            assertThatCode(() -> check(client)).doesNotThrowAnyException();
        }
        MINIO.addPool();
        try (var client = new S3BlobStore(MINIO.settings())) {
            assertThatThrownBy(() -> check(client)).hasMessageContaining("not atomic");
        }
    }

    @Test
    void aStoreThatTestsConditionsOnlyOnArrivalIsRefused(@TempDir Path directory) throws IOException {
        try (var store = new TestStore(TestStore.localSettings(directory))) {
            store.inject("{'quirks': ['racyConditions']}");
            assertThatThrownBy(() -> check(store.client("node"))).hasMessageContaining("not atomic");
        }
    }

    private void check(BlobStore client) {
        AtomicBoolean throttles = new AtomicBoolean(true);
        BlobStore spread = (BlobStore) Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(), new Class<?>[] {BlobStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("completeUploadIfAbsent") && throttles.getAndSet(false))
                        return CompletableFuture.failedFuture(
                                new BlobException(BlobException.Kind.THROTTLED, "503", null));
                    if (method.getName().equals("put")
                            && arguments[1] instanceof BlobStore.Body body
                            && body.length() < SMALL_BYTES
                            && !arguments[2].equals(BlobStore.Condition.NONE))
                        return CompletableFuture.supplyAsync(
                                () -> putAlone(
                                        client, (String) arguments[0], whole(body), (BlobStore.Condition) arguments[2]),
                                Thread::startVirtualThread);
                    return method.invoke(client, arguments);
                });
        Fibers fibers = new ThreadFibers();
        fibers.run(() -> StartCheck.run(fibers, new Bucket(fibers, _ -> spread, 5 << 20), "address"))
                .join();
    }

    private synchronized String putAlone(
            BlobStore client, String key, BlobStore.Body body, BlobStore.Condition condition) {
        return client.put(key, body, condition).join();
    }

    private static BlobStore.Body whole(BlobStore.Body body) {
        try (InputStream in = body.open()) {
            return BlobStore.Body.of(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
