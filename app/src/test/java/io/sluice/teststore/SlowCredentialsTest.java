package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.S3Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** A source of credentials that does not answer, as a helper program or a token service may not. */
final class SlowCredentialsTest {
    @Test
    void aRequestIsGivenUpAndIsNotSentLater(@TempDir Path directory) throws Exception {
        CompletableFuture<AwsCredentials> credentials = new CompletableFuture<>();
        CompletableFuture<Thread> sender = new CompletableFuture<>();
        try (TestStore store = new TestStore(TestStore.localSettings(directory));
                S3BlobStore client = new S3BlobStore(
                        new S3Settings(
                                store.urls(),
                                "us-east-1",
                                "sluice",
                                credentials::join,
                                "slow",
                                null,
                                4,
                                Duration.ofMillis(500)),
                        request -> sender.complete(Thread.startVirtualThread(request)),
                        _ -> {})) {
            BlobStore healthy = store.client("healthy");
            assertThat(TestStore.failureOf(healthy.get("a"))).isEqualTo(Kind.NOT_FOUND);

            CompletableFuture<String> put = client.put("a", BlobStore.Body.of(new byte[1]), BlobStore.Condition.NONE);
            assertThat(put)
                    .failsWithin(Duration.ofSeconds(20))
                    .withThrowableThat()
                    .withMessageContaining("credentials");

            credentials.complete(AwsBasicCredentials.create("key", "secret"));
            sender.join().join();
            assertThat(TestStore.failureOf(healthy.get("a"))).isEqualTo(Kind.NOT_FOUND);
        }
    }
}
