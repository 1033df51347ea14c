package io.sluice.rest.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditFileTest {
    private static final AuditSender ANN = new AuditSender("ann", "ann");

    @TempDir
    Path folder;

    @Test
    void itKeepsOnlyTheNewestFiles() throws IOException {
        for (int run = 0; run < 20; run++) {
            try (AuditFile file = new AuditFile(folder.resolve("log"), 10, AuditFileTest::loss)) {
                file.add(ANN, line("run %03d".formatted(run)));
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
            for (int i = 0; i < 100_000; i++) file.add(ANN, line);
        }
        List<String> lines = Files.readAllLines(folder.resolve("log"));
        assertThat(lines).hasSizeLessThan(10_000);
        assertThat(accountedFor(lines)).isEqualTo(100_000);
    }

    @Test
    void aTeamPushesOutOnlyItsOwnLinesHoweverManyKeysItMakes() throws IOException {
        List<String> others = List.of("{'user':'admin'}", "{'user':'toys','key_maker':'admin'}", "{'user':'jwt:bob'}");
        for (String line : others) write(line);
        for (int key = 0; key < 300; key++)
            write(
                    key % 2 == 0
                            ? "{'user':'books','key_maker':'admin'}"
                            : "{'user':'k" + key + "','key_maker':'books'}");

        List<String> kept = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                assertThat(Files.size(file)).isLessThanOrEqualTo(500);
                Files.readAllLines(file).forEach(line -> kept.add(line.replace('"', '\'')));
            }
        }
        assertThat(kept)
                .containsAll(others)
                .anyMatch(line -> line.contains("k299"))
                .hasSizeLessThan(120);
    }

    private void write(String text) {
        byte[] line = line(text.replace('\'', '"'));
        try (AuditFile file = new AuditFile(folder.resolve("log"), 500, AuditFileTest::loss)) {
            file.add(AuditSender.of(line), line);
        }
    }

    @Test
    void aHugeLineIsWrittenAndLeavesRoomForOthers() throws IOException {
        byte[] huge = line("x".repeat(3 << 20));
        try (AuditFile file = new AuditFile(folder.resolve("log"), Long.MAX_VALUE, AuditFileTest::loss)) {
            // Its writer takes none of them meanwhile.
            synchronized (file) {
                for (int i = 0; i < 10; i++) file.add(new AuditSender("admin", "books"), huge);
                file.add(new AuditSender("admin", "admin"), line("admin's"));
            }
        }

        assertThat(Files.readAllLines(folder.resolve("log")).stream().map(line -> line.substring(0, 1)))
                .containsExactly("x", "x", "a", "8");
    }

    @Test
    void linesThatTheDiskRefusedAreCountedOnceItWorks() throws Exception {
        Path log = Files.createFile(folder.resolve("no-folder")).resolve("log");
        Semaphore retried = new Semaphore(0);
        try (AuditFile file = new AuditFile(log, Long.MAX_VALUE, lost -> {
            retried.release();
            return loss(lost);
        })) {
            file.add(ANN, line("x"));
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
