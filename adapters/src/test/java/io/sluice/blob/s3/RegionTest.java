package io.sluice.blob.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobStore;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RegionTest {
    private static final List<URI> OWN_STORE = List.of(URI.create("http://127.0.0.1:1"));

    @Test
    void amazonsRegionComesFromTheEnvironmentUnlessOneIsGiven(@TempDir Path folder) throws IOException {
        Path keys = Files.writeString(
                folder.resolve("keys"), StoreCredentials.ACCESS_KEY + "=a\n" + StoreCredentials.SECRET_KEY + "=b\n");
        System.setProperty("aws.region", "eu-west-1");
        try {
            assertThat(regionOf(List.of(), null, keys)).isEqualTo("eu-west-1");
            assertThat(regionOf(List.of(), "us-west-2", keys)).isEqualTo("us-west-2");
            assertThat(regionOf(OWN_STORE, null, keys)).isEqualTo("us-east-1");
        } finally {
            System.clearProperty("aws.region");
        }
    }

    @Test
    void aRedirectNamesTheBucketsRegion() {
        Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(1));
        int port = vertx.createHttpServer()
                .requestHandler(request -> request.response()
                        .setStatusCode(301)
                        .putHeader("x-amz-bucket-region", "eu-west-1")
                        .end("<Error><Code>PermanentRedirect</Code></Error>"))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        try (S3BlobStore store =
                new S3BlobStore(TestSettings.unsecured(List.of(URI.create("http://127.0.0.1:" + port)), "test"))) {
            assertThatThrownBy(() -> store.put("key", BlobStore.Body.of(new byte[1]), BlobStore.Condition.ABSENT)
                            .join())
                    .hasMessageContaining("The bucket is in eu-west-1, which --region must name");
        } finally {
            vertx.close().await();
        }
    }

    private static String regionOf(List<URI> endpoints, String region, Path keys) {
        return new S3Options(endpoints, "shop", region, keys, false, null)
                .toSettings("test", null)
                .region();
    }
}
