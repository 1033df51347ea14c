package io.sluice.teststore;

import static io.sluice.teststore.TestStore.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3Options;
import io.sluice.blob.s3.S3Settings;
import io.sluice.blob.s3.StoreCredentials;
import io.sluice.launch.PortBlock;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import io.sluice.teststore.fault.LatencyModel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** With TLS and credentials the store keeps its contract, and serves nobody else. */
class SecuredStoreTest extends BlobStoreContract {
    private static final StoreCredentials CREDENTIALS = new StoreCredentials("access", "a secret/with+signs=");
    private static Security security;
    private static StoreSettings.Tls tls;
    private static TestStore store;
    private static BlobStore client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        security = SecurityFiles.generate(directory.resolve("security"), List.of());
        tls = new StoreSettings.Tls(security.identityFile(), security.identityFile());
        store = new TestStore(settings(directory.resolve("store"), "127.0.0.1", CREDENTIALS, tls));
        client = client(CREDENTIALS, security.authorityFile());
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
    void theSecurityFolderAloneSecuresAGroupAndItsClients(@TempDir Path directory) throws IOException {
        PortBlock block = PortBlock.reserve();
        List<Integer> ports = List.of(block.first(), block.first() + 1);
        String urls = "https://127.0.0.1:" + ports.getFirst() + ",https://127.0.0.1:" + ports.getLast();
        StoreSettings[] members = IntStream.range(0, 2)
                .mapToObj(i -> CommandLine.populateCommand(
                                new StoreCommand(),
                                "--dir=" + directory.resolve("member" + i),
                                "--latency=NONE",
                                "--port=" + ports.get(i),
                                "--group=" + urls,
                                "--member=" + i,
                                "--security=" + security.directory())
                        .settings())
                .toArray(StoreSettings[]::new);
        try (block;
                TestStore group = new TestStore(members)) {
            BlobStore member = group.client(CommandLine.populateCommand(new S3Options(), "--store-url=" + urls)
                    .toSettings("node", security));
            member.put("a", body("x"), Condition.NONE).join();
            assertThat(member.list("", null).join().entries()).hasSize(1);
            assertThat(status(group, "GET", "/_admin/stats", "none")).isEqualTo(401);
            assertThat(status(
                            group,
                            "GET",
                            "/_admin/stats",
                            StoreCredentials.of(security).basicAuthorization()))
                    .isEqualTo(200);
        }
    }

    @Test
    void wrongKeysChangeNothing() {
        for (var wrong : List.of(
                new StoreCredentials("access", "guess"), new StoreCredentials("other", CREDENTIALS.secretKey()))) {
            assertThat(failureOf(client(wrong, security.authorityFile()).put("forged", body("x"), Condition.NONE)))
                    .isEqualTo(Kind.REFUSED);
        }
        assertThat(failureOf(client.get("forged"))).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void clientRejectsACertificateThatItWasNotGiven() {
        assertThatThrownBy(() -> client(CREDENTIALS, null).get("a").join()).hasMessageContaining("PKIX");
    }

    @Test
    void aHandshakeMayTakeLongerThanConnecting() throws IOException {
        assertThat(failureOf(getThrough("127.0.0.1", Duration.ofSeconds(2)))).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void clientRejectsACertificateForAnotherAddress() throws IOException {
        assertThatThrownBy(getThrough("127.0.0.2", Duration.ZERO)::join)
                .hasMessageContaining("<127.0.0.2> doesn't match");
    }

    /** By one connection, which is accepted at once and reaches the store only after the delay. */
    private static CompletableFuture<?> getThrough(String address, Duration delay) throws IOException {
        ServerSocket relay = new ServerSocket(0, 1, InetAddress.getByName(address));
        Thread.startVirtualThread(() -> {
            try (relay;
                    Socket near = relay.accept()) {
                Thread.sleep(delay);
                try (Socket far = new Socket(
                        InetAddress.getLoopbackAddress(),
                        store.urls().getFirst().getPort())) {
                    Thread.startVirtualThread(() -> pass(far, near));
                    pass(near, far);
                }
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        });
        return client(
                        List.of(URI.create("https://" + address + ":" + relay.getLocalPort())),
                        CREDENTIALS,
                        security.authorityFile())
                .get("absent");
    }

    private static void pass(Socket from, Socket to) {
        try {
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException _) {
            // One end has closed.
        }
    }

    @Test
    void onlyHealthIsOpenWithoutTheSecret() {
        String wrong = new StoreCredentials("access", "guess").basicAuthorization();
        assertThat(status(store, "GET", "/_admin/health", "none")).isEqualTo(200);
        assertThat(status(store, "GET", "/sluice/a", "none")).isEqualTo(403);
        assertThat(status(store, "GET", "/_admin/stats", "none")).isEqualTo(401);
        assertThat(status(store, "GET", "/_admin/member/stats", wrong)).isEqualTo(401);
        assertThat(status(store, "PUT", "/_admin/faults", wrong)).isEqualTo(401);
        assertThat(status(store, "GET", "/_admin/stats", CREDENTIALS.basicAuthorization()))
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
        Files.writeString(file, "SLUICE_STORE_ACCESS_KEY=\"access\"\nSLUICE_STORE_SECRET_KEY='a secret/with+signs='\n");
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
                LatencyModel.NONE,
                0,
                null,
                credentials,
                files,
                TestStore.ALONE);
    }

    private static BlobStore client(StoreCredentials credentials, Path trustedCa) {
        return client(store.urls(), credentials, trustedCa);
    }

    private static BlobStore client(List<URI> urls, StoreCredentials credentials, Path trustedCa) {
        return store.client(new S3Settings(
                urls, "eu-west-1", "sluice", credentials.provider(), "test", trustedCa, 64, Duration.ofSeconds(30)));
    }

    private static int status(TestStore target, String method, String path, String authorization) {
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(security.clientContext()).build()) {
            HttpRequest request = HttpRequest.newBuilder(
                            target.urls().getFirst().resolve(path))
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .header("Authorization", authorization)
                    .build();
            return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .join()
                    .statusCode();
        }
    }
}
