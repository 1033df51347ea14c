package io.sluice.teststore;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.S3Settings;
import io.sluice.blob.s3.TestSettings;
import io.sluice.launch.PortBlock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** The client against a store that we did not write. */
class MinioContractIT extends BlobStoreContract {
    private static final Path MINIO = Path.of(".tools/minio/bin/minio");

    @AutoClose
    private static PortBlock ports;

    private static Process minio;
    private static S3BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        assumeTrue(
                Files.isExecutable(MINIO) || System.getenv("CI") != null,
                "MinIO is not installed; .ci/run installs it");
        ports = PortBlock.reserve();
        URI url = URI.create("http://127.0.0.1:" + ports.first());
        S3Settings settings = TestSettings.unsecured(List.of(url), "test");
        // MinIO takes each directory for a bucket.
        Files.createDirectories(directory.resolve("data").resolve(settings.bucket()));
        ProcessBuilder command = new ProcessBuilder(
                MINIO.toString(),
                "server",
                "--address",
                url.getAuthority(),
                "--console-address",
                "127.0.0.1:" + (ports.first() + 1),
                "--certs-dir",
                directory.resolve("certs").toString(),
                directory.resolve("data").toString());
        AwsCredentials keys = settings.credentials().resolveCredentials();
        command.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        keys.accessKeyId(),
                        "MINIO_ROOT_PASSWORD",
                        keys.secretAccessKey(),
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        minio = command.redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile())
                .start();
        TestStore.eventually(() -> isReady(url));
        client = new S3BlobStore(settings);
    }

    @AfterAll
    static void stop() throws InterruptedException {
        if (client != null) client.close();
        if (minio != null) minio.destroyForcibly().waitFor();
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

    private static boolean isReady(URI url) {
        try {
            return ((HttpURLConnection)
                                    url.resolve("/minio/health/cluster").toURL().openConnection())
                            .getResponseCode()
                    == 200;
        } catch (IOException e) {
            return false;
        }
    }
}
