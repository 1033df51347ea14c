package io.sluice.store;

import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class StoreContractTest extends BlobStoreContract {
    private static TestStore store;
    private static BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        store = new TestStore(StoreSettings.local(directory));
        client = store.client("test");
    }

    @AfterAll
    static void stop() throws IOException {
        store.close();
    }

    @Override
    protected BlobStore store() {
        return client;
    }
}
