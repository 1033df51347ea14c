package io.sluice.teststore;

import static io.sluice.blob.BlobStoreContract.body;
import static io.sluice.teststore.TestStore.failureOf;
import static io.sluice.teststore.TestStore.readJournal;
import static io.sluice.teststore.TestStore.text;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a store makes of its directory when it starts again. */
class StoreRecoveryTest {
    @TempDir
    Path directory;

    @Test
    void keepsObjectsAndUploadsAndDropsWhatACrashLeftHalfDone() throws IOException {
        Upload upload;
        String part;
        String etag;
        try (TestStore store = open()) {
            BlobStore client = store.client("a");
            client.put("kept", body("first"), Condition.NONE).join();
            etag = client.put("kept", body("second"), Condition.NONE).join();
            client.put("deleted", body("x"), Condition.NONE).join();
            client.delete(List.of("deleted")).join();
            upload = new Upload("big", client.startUpload("big").join());
            part = client.uploadPart(upload, 1, body("part")).join();
        }
        Files.writeString(
                directory.resolve("changes"), "0123abcd[{\"type\":\"delete\",\"path\":\"sluice/ke\0\0\0", APPEND);
        Files.writeString(directory.resolve("data/uncommitted.body"), "x");

        try (TestStore store = open()) {
            BlobStore client = store.client("a");
            assertThat(client.get("kept").join().etag()).isEqualTo(etag);
            assertThat(text(client, "kept")).isEqualTo("second");
            assertThat(failureOf(client.get("deleted"))).isEqualTo(Kind.NOT_FOUND);
            client.completeUpload(upload, List.of(part)).join();
            assertThat(text(client, "big")).isEqualTo("part");
        }
        assertThat(directory.resolve("data").toFile().list()).hasSize(2);
    }

    @Test
    void refusesADamagedOrMissingLogAndDeletesNothing() throws IOException {
        try (TestStore store = open()) {
            BlobStore client = store.client("a");
            for (String key : List.of("first", "second"))
                client.put(key, body("x"), Condition.NONE).join();
        }
        Path log = directory.resolve("changes");
        Files.writeString(log, Files.readString(log).replace("sluice/first", "sluice/frist"));
        assertThatThrownBy(this::open).hasMessageContaining("corrupt at line");
        Files.delete(log);
        assertThatThrownBy(this::open).hasMessageContaining("missing");
        assertThat(directory.resolve("data").toFile().list()).hasSize(2);
    }

    @Test
    void refusesADirectoryInUseOrFromAnotherGroup() throws IOException {
        try (TestStore _ = new TestStore(TestStore.localSettings(directory.resolve("member0")))) {
            assertThatThrownBy(() -> new TestStore(TestStore.localSettings(directory.resolve("member0"))))
                    .hasMessageContaining("another store");
        }
        assertThatThrownBy(() -> TestStore.group(directory, 2)).hasMessageContaining("cannot be resized");
    }

    @Test
    void journalHoldsExactlyWhatCommittedAcrossRestarts() throws IOException {
        Path journal = directory.resolve("journal.jsonl");
        String large = "x".repeat(1000);
        try (TestStore store = new TestStore(TestStore.withJournal(directory, journal))) {
            BlobStore client = store.client("a");
            client.put("writers/w/head", body(large), Condition.ABSENT).join();
            failureOf(client.put("writers/w/head", body("loser"), Condition.ABSENT));
            client.put("pack", body(large), Condition.NONE).join();
        }
        Files.writeString(journal, "{\"seq\":4,\"outcome\":\"synced, but its change never was\"}\n", APPEND);
        try (TestStore store = new TestStore(TestStore.withJournal(directory, journal))) {
            store.client("b").delete(List.of("pack")).join();
        }

        List<JsonNode> lines = readJournal(journal);
        assertThat(lines)
                .map(line -> Stream.of("seq", "client", "op", "key", "condition", "outcome")
                        .map(name -> line.get(name).asText())
                        .collect(Collectors.joining(" ")))
                .containsExactly(
                        "1 a put writers/w/head absent applied",
                        "2 a put writers/w/head absent precondition_failed",
                        "3 a put pack null applied",
                        "4 b delete pack null applied");
        assertThat(lines.getFirst().get("body").binaryValue()).asString().isEqualTo(large);
        assertThat(lines.get(2).has("body")).isFalse();
        assertThat(Path.of(lines.get(2).at("/bodyFiles/0").asText())).hasContent(large);
    }

    private TestStore open() throws IOException {
        return new TestStore(TestStore.localSettings(directory));
    }
}
