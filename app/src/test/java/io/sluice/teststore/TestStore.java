package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.S3Settings;
import io.sluice.blob.s3.TestSettings;
import io.sluice.json.Json;
import io.sluice.launch.PortBlock;
import io.sluice.teststore.fault.LatencyModel;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A store, or a group of them, in this JVM, with its clients and admin calls. */
public final class TestStore implements Closeable {
    static final StoreSettings.Group ALONE = new StoreSettings.Group(List.of(), 0, null);

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final List<StoreServer> servers = new ArrayList<>();
    private final List<S3BlobStore> clients = new ArrayList<>();

    TestStore(StoreSettings... members) throws IOException {
        for (StoreSettings member : members) servers.add(StoreServer.start(member));
    }

    static TestStore group(Path directory, int size) throws IOException {
        try (PortBlock ports = PortBlock.reserve()) {
            return group(directory, size, ports.first());
        }
    }

    /** Once its first port is bound, nobody else takes that block. */
    private static TestStore group(Path directory, int size, int firstPort) throws IOException {
        List<URI> urls = IntStream.range(firstPort, firstPort + size)
                .mapToObj(port -> URI.create("http://127.0.0.1:" + port))
                .toList();
        return new TestStore(IntStream.range(0, size)
                .mapToObj(i -> new StoreSettings(
                        directory.resolve("member" + i),
                        new InetSocketAddress(
                                InetAddress.getLoopbackAddress(), urls.get(i).getPort()),
                        0,
                        LatencyModel.NONE,
                        i,
                        null,
                        null,
                        null,
                        new StoreSettings.Group(urls, i, null)))
                .toArray(StoreSettings[]::new));
    }

    static StoreSettings withJournal(Path directory, Path journal) {
        return new StoreSettings(
                directory,
                localSettings(directory).address(),
                0,
                LatencyModel.NONE,
                0,
                new StoreSettings.JournalSettings(journal, true),
                null,
                null,
                ALONE);
    }

    static Kind failureOf(CompletableFuture<?> request) {
        Throwable failure = request.handle((_, thrown) -> thrown)
                .orTimeout(1, TimeUnit.MINUTES)
                .join();
        assertThat(failure).isInstanceOf(BlobException.class);
        return ((BlobException) failure).kind();
    }

    static String text(BlobStore client, String key) {
        return new String(client.get(key).join().bytes(), StandardCharsets.UTF_8);
    }

    static void eventually(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
            LockSupport.parkNanos(20_000_000);
        }
    }

    static List<JsonNode> readJournal(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> Json.parse(line.getBytes(StandardCharsets.UTF_8)))
                .toList();
    }

    List<URI> urls() {
        return servers.stream().map(StoreServer::url).toList();
    }

    S3BlobStore client(String name) {
        return client(TestSettings.unsecured(urls(), name));
    }

    S3BlobStore client(S3Settings settings) {
        clients.add(new S3BlobStore(settings));
        return clients.getLast();
    }

    /** Takes JSON with single quotes. */
    void inject(String faults) {
        HttpResponse<String> reply = send("PUT", "/_admin/faults", faults.replace('\'', '"'));
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    }

    JsonNode stats() {
        return Json.parse(send("GET", "/_admin/stats", "").body().getBytes(StandardCharsets.UTF_8));
    }

    HttpResponse<String> send(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(urls().getFirst() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) request.headers(headers);
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    @Override
    public void close() throws IOException {
        clients.forEach(S3BlobStore::close);
        for (StoreServer server : servers) server.close();
    }

    /** A fast, uncapped store on a free loopback port. */
    public static StoreSettings localSettings(Path directory) {
        return new StoreSettings(
                directory,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                LatencyModel.NONE,
                0,
                null,
                null,
                null,
                ALONE);
    }
}
