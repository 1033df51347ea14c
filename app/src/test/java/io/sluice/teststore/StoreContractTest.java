package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreContractTest extends BlobStoreContract {
    private static TestStore store;
    private static BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        store = new TestStore(TestStore.localSettings(directory));
        client = store.client("test");
    }

    @AfterAll
    static void stop() throws IOException {
        store.close();
    }

    @Test
    void readsNeverSeeTheNextUseOfTheirFile() {
        List<byte[]> versions = IntStream.range(0, 8)
                .mapToObj(i -> randomBytes(1 + i * 60_000, i))
                .toList();
        IntFunction<Runnable> writeThenRead = id -> () -> {
            for (int i = 0; i < 100; i++) {
                client.put("reused" + id % 2, BlobStore.Body.of(versions.get((id + i) % 8)), BlobStore.Condition.NONE)
                        .join();
                byte[] seen = client.get("reused" + id % 2).join().bytes();
                assertThat(Arrays.mismatch(seen, versions.get(seen.length / 60_000)))
                        .isEqualTo(-1);
            }
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 12)
                    .mapToObj(id -> CompletableFuture.runAsync(writeThenRead.apply(id), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Override
    protected BlobStore store() {
        return client;
    }
}
