package io.sluice.teststore;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.s3.S3Settings;
import io.sluice.blob.s3.TestSettings;
import io.sluice.launch.PortBlock;
import io.sluice.launch.Tools;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A real MinIO for a test class. It starts with one pool. */
final class Minio implements BeforeAllCallback, AfterAllCallback {
    private static final Path BINARY = Path.of(".tools/minio/bin/minio");

    private final int drives;
    private PortBlock ports;
    private Path directory;
    private Process process;

    /** @param drives in each pool. A single drive is quicker, and cannot be expanded. */
    Minio(int drives) {
        this.drives = drives;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        if (!Files.isExecutable(BINARY)) Tools.missing("MinIO is not installed; .ci/run installs it");
        ports = PortBlock.reserve();
        directory = Files.createTempDirectory("sluice-minio-");
        start(1);
        try (S3Client admin = admin()) {
            admin.createBucket(request -> request.bucket(settings().bucket()));
        }
    }

    S3Client admin() {
        S3Settings settings = settings();
        return S3Client.builder()
                .endpointOverride(url())
                .forcePathStyle(true)
                .region(Region.of(settings.region()))
                .credentialsProvider(settings.credentials())
                .build();
    }

    /** As after a power cut. */
    void restart() throws IOException, InterruptedException {
        process.destroyForcibly().waitFor();
        start(1);
    }

    @Override
    public void afterAll(ExtensionContext context) throws Exception {
        if (process == null) return;
        process.destroyForcibly().waitFor();
        ports.close();
        IOUtils.rm(directory);
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + ports.first());
    }

    S3Settings settings() {
        return TestSettings.unsecured(List.of(url()), "test");
    }

    /** Expands it as its manual says: by a restart that names one more pool. */
    void addPool() throws IOException, InterruptedException {
        process.destroy();
        process.waitFor();
        start(2);
    }

    private void start(int pools) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                BINARY.toString(),
                "server",
                "--address",
                url().getAuthority(),
                "--console-address",
                "127.0.0.1:" + (ports.first() + 1),
                "--certs-dir",
                directory.resolve("certs").toString()));
        for (int pool = 0; pool < pools; pool++)
            arguments.add(directory.resolve("pool" + pool) + (drives == 1 ? "" : "/d{1..." + drives + "}"));
        ProcessBuilder command = new ProcessBuilder(arguments);
        AwsCredentials keys = settings().credentials().resolveCredentials();
        Map<String, String> environment = command.environment();
        environment.put("MINIO_ROOT_USER", keys.accessKeyId());
        environment.put("MINIO_ROOT_PASSWORD", keys.secretAccessKey());
        environment.put("MINIO_UPDATE", "off");
        environment.put("MINIO_BROWSER", "off");
        // Lets folders stand for drives.
        environment.put("MINIO_CI_CD", "on");
        process = command.redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile())
                .start();
        eventually(() -> assertThat(isReady()).isTrue());
    }

    private boolean isReady() {
        try {
            return ((HttpURLConnection) url().resolve("/minio/health/cluster")
                                    .toURL()
                                    .openConnection())
                            .getResponseCode()
                    == 200;
        } catch (IOException e) {
            return false;
        }
    }
}
