package io.sluice.teststore;

import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3BlobStore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The client against a store that we did not write. */
class MinioContractIT extends BlobStoreContract {
    @RegisterExtension
    static final Minio MINIO = new Minio(1);

    @AutoClose
    private static S3BlobStore client;

    @BeforeAll
    static void connect() {
        client = new S3BlobStore(MINIO.settings());
    }

    @Override
    protected BlobStore store() {
        return client;
    }

    @Override
    protected boolean refusesIfMatchOnMissingKey() {
        return false;
    }

    @Override
    protected boolean acceptsAnyKey() {
        return false;
    }
}
