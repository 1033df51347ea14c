package io.sluice.store;

import static io.sluice.store.TestStore.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3Settings;
import io.sluice.blob.s3.StoreCredentials;
import io.sluice.blob.s3.TrustedCertificates;
import io.sluice.store.fault.Latency;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With TLS and credentials the store keeps its contract, and serves nobody else. */
class SecuredStoreTest extends BlobStoreContract {
    private static final StoreCredentials CREDENTIALS = new StoreCredentials("access", "a secret/with+signs=");
    private static StoreSettings.Tls tls;
    private static TestStore store;
    private static BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        tls = selfSigned(directory);
        store = new TestStore(settings(directory.resolve("store"), "127.0.0.1", CREDENTIALS, tls));
        client = client(CREDENTIALS, tls.certificate());
    }

    @AfterAll
    static void stop() throws IOException {
        store.close();
    }

    @Override
    protected BlobStore store() {
        return client;
    }

    @Test
    void wrongKeysChangeNothing() {
        for (var wrong : List.of(
                new StoreCredentials("access", "guess"), new StoreCredentials("other", CREDENTIALS.secretKey()))) {
            assertThat(failureOf(client(wrong, tls.certificate()).put("forged", body("x"), Condition.NONE)))
                    .isEqualTo(Kind.REFUSED);
        }
        assertThat(failureOf(client.get("forged"))).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void clientRejectsACertificateThatItWasNotGiven() {
        assertThatThrownBy(() -> client(CREDENTIALS, null).get("a").join()).hasMessageContaining("PKIX");
    }

    @Test
    void onlyHealthIsOpenWithoutTheSecret() throws Exception {
        String wrong = new StoreCredentials("access", "guess").basicAuthorization();
        assertThat(status("GET", "/_admin/health", "none")).isEqualTo(200);
        assertThat(status("GET", "/sluice/a", "none")).isEqualTo(403);
        assertThat(status("GET", "/_admin/stats", "none")).isEqualTo(401);
        assertThat(status("GET", "/_admin/member/stats", wrong)).isEqualTo(401);
        assertThat(status("PUT", "/_admin/faults", wrong)).isEqualTo(401);
        assertThat(status("GET", "/_admin/stats", CREDENTIALS.basicAuthorization()))
                .isEqualTo(200);
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutBothTlsAndCredentials(@TempDir Path directory) {
        assertThatThrownBy(() -> settings(directory, "0.0.0.0", CREDENTIALS, null))
                .hasMessageContaining("--tls-cert");
        assertThatThrownBy(() -> settings(directory, "0.0.0.0", null, tls))
                .hasMessageContaining(StoreCredentials.SECRET_KEY);
    }

    @Test
    void credentialsComeFromAFileAsPeopleSaveItOrTheEnvironment(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("keys"),
                "\uFEFFSLUICE_STORE_ACCESS_KEY=access\r\n\r\n# a comment\r\nSLUICE_STORE_SECRET_KEY = a secret/with+signs=\r\n");
        assertThat(StoreCredentials.load(file, Map.of())).contains(CREDENTIALS);
        assertThat(StoreCredentials.load(null, Map.of())).isEmpty();
        assertThatThrownBy(() -> StoreCredentials.load(null, Map.of(StoreCredentials.ACCESS_KEY, "a")))
                .hasMessageContaining("must set both");
        assertThat(CREDENTIALS.toString()).doesNotContain(CREDENTIALS.secretKey());
    }

    private static StoreSettings settings(
            Path directory, String host, StoreCredentials credentials, StoreSettings.Tls files) {
        return new StoreSettings(
                directory,
                new InetSocketAddress(host, 0),
                0,
                Latency.NONE,
                0,
                null,
                credentials,
                files,
                StoreSettings.Group.ALONE);
    }

    private static BlobStore client(StoreCredentials credentials, Path trustedCa) {
        return store.client(new S3Settings(
                store.urls(),
                "eu-west-1",
                "sluice",
                credentials.provider(),
                "test",
                trustedCa,
                64,
                Duration.ofSeconds(30)));
    }

    private static int status(String method, String path, String authorization) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, TrustedCertificates.read(tls.certificate()), null);
        try (HttpClient http = HttpClient.newBuilder().sslContext(context).build()) {
            HttpRequest request = HttpRequest.newBuilder(store.urls().getFirst().resolve(path))
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .header("Authorization", authorization)
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static StoreSettings.Tls selfSigned(Path directory) throws Exception {
        Path keys = directory.resolve("keys.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-alias",
                        "store",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=store",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        "password")
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore pair = KeyStore.getInstance(keys.toFile(), "password".toCharArray());
        return new StoreSettings.Tls(
                pem(
                        directory.resolve("cert.pem"),
                        "CERTIFICATE",
                        pair.getCertificate("store").getEncoded()),
                pem(
                        directory.resolve("key.pem"),
                        "PRIVATE KEY",
                        pair.getKey("store", "password".toCharArray()).getEncoded()));
    }

    private static Path pem(Path file, String label, byte[] der) throws IOException {
        return Files.writeString(
                file,
                "-----BEGIN " + label + "-----\n" + Base64.getMimeEncoder().encodeToString(der) + "\n-----END " + label
                        + "-----\n");
    }
}
