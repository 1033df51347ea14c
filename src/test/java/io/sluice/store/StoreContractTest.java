package io.sluice.store;

import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.S3Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class StoreContractTest extends BlobStoreContract {
    private static StoreServer server;
    private static S3BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        server = StoreServer.start(StoreSettings.local(directory));
        client = new S3BlobStore(S3Settings.unsecured(List.of(server.url()), "test"));
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        server.close();
    }

    @Override
    protected BlobStore store() {
        return client;
    }
}
