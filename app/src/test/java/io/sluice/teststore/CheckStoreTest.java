package io.sluice.teststore;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.tool.store.CheckStoreCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class CheckStoreTest {
    private final StringWriter printed = new StringWriter();

    @AutoClose
    private TestStore store;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        store = new TestStore(TestStore.localSettings(directory));
    }

    @Test
    void aSoundStorePassesAndKeepsOnlyWhatItHad() {
        BlobStore client = store.client("shop");
        client.put("head", BlobStore.Body.of("mine".getBytes(StandardCharsets.UTF_8)), BlobStore.Condition.NONE)
                .join();

        assertThat(check()).isZero();

        assertThat(printed.toString())
                .contains("This store passed", "every replica shows it")
                .doesNotContain("FAILED");
        assertThat(TestStore.text(client, "head")).isEqualTo("mine");
        assertThat(store.stats().path("objects").asInt()).isOne();
        assertThat(store.stats().path("uploads").asInt()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"ignoredConditions, ignores conditional writes", "ignoredChecksums, ignores checksums"})
    void anUnfitStoreIsToldWhyAndLeftEmpty(String quirk, String reason) {
        store.inject("{'quirks': ['" + quirk + "']}");

        assertThat(check()).isEqualTo(3);

        assertThat(printed.toString()).contains(reason, "not fit").doesNotContain("To expect");
        assertThat(store.stats().path("objects").asInt()).isZero();
        assertThat(store.stats().path("uploads").asInt()).isZero();
    }

    private int check() {
        return new CommandLine(new CheckStoreCommand())
                .setOut(new PrintWriter(printed))
                .execute("--store-url", store.urls().getFirst().toString(), "--samples", "20");
    }
}
