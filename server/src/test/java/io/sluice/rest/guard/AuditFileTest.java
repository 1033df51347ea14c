package io.sluice.rest.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditFileTest {
    @TempDir
    Path folder;

    @Test
    void itKeepsOnlyTheNewestFiles() throws IOException {
        for (int run = 0; run < 20; run++) {
            try (AuditFile file = new AuditFile(folder.resolve("log"), 10, AuditFileTest::loss)) {
                file.add(line("run %03d".formatted(run)));
            }
        }
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files).hasSize(AuditFile.FILES);
        }
        assertThat(folder.resolve("log")).hasContent("run 019");
        assertThat(folder.resolve("log.7")).hasContent("run 012");
    }

    @Test
    void everyLineOfAFloodIsWrittenOrCounted() throws IOException {
        byte[] line = line("x".repeat(10_000));
        try (AuditFile file = new AuditFile(folder.resolve("log"), Long.MAX_VALUE, AuditFileTest::loss)) {
            for (int i = 0; i < 100_000; i++) file.add(line);
        }
        List<String> lines = Files.readAllLines(folder.resolve("log"));
        assertThat(lines).hasSizeLessThan(10_000);
        assertThat(accountedFor(lines)).isEqualTo(100_000);
    }

    @Test
    void linesThatTheDiskRefusedAreCountedOnceItWorks() throws Exception {
        Path log = Files.createFile(folder.resolve("no-folder")).resolve("log");
        Semaphore retried = new Semaphore(0);
        try (AuditFile file = new AuditFile(log, Long.MAX_VALUE, lost -> {
            retried.release();
            return loss(lost);
        })) {
            file.add(line("x"));
            retried.acquire();
            Files.delete(log.getParent());
        }
        assertThat(log).hasContent("1");
    }

    private static long accountedFor(List<String> lines) {
        return lines.stream()
                .mapToLong(line -> line.startsWith("x") ? 1 : Long.parseLong(line))
                .sum();
    }

    private static byte[] loss(long lines) {
        return line(String.valueOf(lines));
    }

    private static byte[] line(String text) {
        return (text + "\n").getBytes(StandardCharsets.UTF_8);
    }
}
