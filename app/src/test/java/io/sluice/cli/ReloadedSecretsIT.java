package io.sluice.cli;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import io.sluice.security.Security;
import io.sluice.security.SecurityFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/operate/security.md, on a node that keeps running. */
final class ReloadedSecretsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.secured("--nodes=1");

    private final Security folder = CLUSTER.security();

    @Test
    void twoPasswordsOverlapUntilTheOldOneIsDropped() throws IOException {
        String old = folder.authorization("write");
        assertThat(write(folder, old)).isEqualTo(201);
        user("--role", "write", "--keep-old").succeeded();
        String next = folder.authorization("write");
        eventually(() -> assertThat(write(folder, next)).isEqualTo(201));
        assertThat(write(folder, old)).isEqualTo(201);
        assertThat(user("--role", "write", "--keep-old").failure()).contains("two passwords already");

        user("--drop-old").succeeded();
        eventually(() -> assertThat(write(folder, old)).isEqualTo(401));
        assertThat(write(folder, next)).isEqualTo(201);

        Files.writeString(folder.directory().resolve("users"), "");
        awaitLog("has no users");
        assertThat(write(folder, next)).isEqualTo(201);
    }

    @Test
    void theAuthorityAndTheCertificateAreReplaced(@TempDir Path directory) throws IOException {
        String admin = folder.authorization("admin");
        Security next = SecurityFiles.generate(directory, List.of());
        Files.writeString(folder.identityFile(), "half written");
        awaitLog("cannot use the key");
        assertThat(write(folder, admin)).isEqualTo(201);
        assertThat(write(next, admin)).isZero();

        Files.writeString(
                folder.authorityFile(),
                Files.readString(folder.authorityFile()) + Files.readString(next.authorityFile()));
        Files.writeString(folder.identityFile(), Files.readString(next.identityFile()));
        CLUSTER.kill("store");
        CLUSTER.start("store");
        eventually(() -> assertThat(write(next, admin)).isEqualTo(201));
    }

    private static void awaitLog(String text) {
        eventually(() ->
                assertThat(CLUSTER.launcher().member("node-1").logTail(20)).contains(text));
    }

    private Script user(String... options) {
        return Script.run(
                Stream.concat(Stream.of("user", "write", "--security=" + folder.directory()), Stream.of(options))
                        .toArray(String[]::new));
    }

    /** The status, on a new connection, or 0 if that fails. */
    private static int write(Security trusted, String authorization) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(CLUSTER.url() + "/items/_doc"))
                .headers("Authorization", authorization, "Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().sslContext(trusted.clientContext()).build()) {
            return client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .handle((answer, failure) -> failure == null ? answer.statusCode() : 0)
                    .join();
        }
    }
}
