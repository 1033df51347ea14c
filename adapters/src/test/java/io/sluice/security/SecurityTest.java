package io.sluice.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SecurityTest {
    @TempDir
    static Path folder;

    private static Security security;

    @BeforeAll
    static void generate() throws IOException {
        security = SecurityFiles.generate(folder.resolve("security"), List.of("*.search.example.com", "10.0.0.7"));
    }

    @Test
    void onlyTheOwnerCanReadWhatIsGeneratedAndTheUsersFileHoldsNoPassword() throws IOException {
        try (Stream<Path> files = Files.walk(security.directory())) {
            for (Path file : files.toList())
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .endsWith("------");
        }
        assertThat(security.directory().resolve(Security.USERS)).content().doesNotContain(security.password("admin"));
    }

    @Test
    void theOnlyPrivateKeyThatIsKeptIsTheNodes() throws IOException {
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.list(security.directory())) {
            for (Path file : files.toList()) all.append(Files.readString(file));
        }
        assertThat(all.toString()).containsOnlyOnce("BEGIN PRIVATE KEY");
    }

    @Test
    void existingKeysAreNeverReplaced() {
        String before = security.storeSecretKey();
        assertThatThrownBy(() -> SecurityFiles.generate(security.directory(), List.of()))
                .hasMessageContaining("is not empty");
        assertThat(security.storeSecretKey()).isEqualTo(before);
        assertThatThrownBy(() -> SecurityFiles.generate(folder.resolve("other"), List.of("https://a:9200")))
                .hasMessageContaining("[https://a:9200]");
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void rootLeavesTheUsersFileWithItsOwner() throws IOException {
        Path users = security.directory().resolve(Security.USERS);
        UserPrincipal service =
                users.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
        Files.setOwner(users, service);
        SecurityFiles.putUser(security, "auditor", Role.READ, false);
        assertThat(Files.getOwner(users)).isEqualTo(service);
    }

    @Test
    void aPasswordGivesItsOwnUsersRoleAndNothingElseGivesAny() throws IOException {
        SecurityFiles.putUser(security, "feed", Role.WRITE, false);
        try (Authenticator authenticator = new Authenticator(security.users())) {
            assertThat(authenticator
                            .userOf(security.authorization("feed"), "here")
                            .join()
                            .role())
                    .isEqualTo(Role.WRITE);
            assertThat(authenticator
                            .userOf(security.authorization("read"), "here")
                            .join()
                            .role())
                    .isEqualTo(Role.READ);
            for (String header : Arrays.asList(
                    null,
                    "Bearer x",
                    "Basic !!!",
                    basic("admin"),
                    basic("nobody:"),
                    basic("admin:" + security.password("read")))) {
                assertThat(statusOf(authenticator.userOf(header, "here")))
                        .as(header)
                        .isEqualTo(401);
            }
        }
    }

    @Test
    void aFloodOfWrongPasswordsIsRefusedWhileKnownUsersGoOn() {
        try (Authenticator authenticator = new Authenticator(security.users())) {
            authenticator.userOf(security.authorization("read"), "here").join();
            List<CompletableFuture<User>> flood = IntStream.range(0, 200)
                    .mapToObj(i -> authenticator.userOf(basic("admin:" + i), "here"))
                    .toList();
            assertThat(authenticator.userOf(security.authorization("read"), "here"))
                    .isCompletedWithValue(new User("read", Role.READ));
            assertThat(flood.stream().filter(CompletableFuture::isDone).map(SecurityTest::statusOf))
                    .contains(429)
                    .doesNotContain(200);
        }
    }

    @Test
    void filesSavedByAnEditorWorkAndAMistakeIsNotEchoed(@TempDir Path edited) throws IOException {
        Files.writeString(edited.resolve(Security.PASSWORDS), "\uFEFF# ours\r\n\r\nadmin:a:b\r\n");
        assertThat(new Security(edited).password("admin")).isEqualTo("a:b");
        Files.writeString(edited.resolve(Security.USERS), "\nhunter2\n");
        assertThatThrownBy(() -> new Security(edited).users())
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void listeningBeyondLoopbackNeedsTheOption() throws IOException {
        assertThat(new SecurityOption().securityToListenOn("127.0.0.1")).isNull();
        assertThatThrownBy(() -> new SecurityOption().securityToListenOn("0.0.0.0"))
                .hasMessageContaining("--security");
        SecurityOption given = CommandLine.populateCommand(new SecurityOption(), "--security=" + security.directory());
        assertThat(given.securityToListenOn("0.0.0.0")).isEqualTo(security);
    }

    private static String basic(String credentials) {
        return "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
    }

    private static int statusOf(CompletableFuture<User> verdict) {
        return verdict.handle(
                        (_, failure) -> failure == null ? 200 : ((SluiceException) Failures.unwrap(failure)).status())
                .join();
    }
}
