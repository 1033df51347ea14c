package io.sluice.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LowPriorityTest {
    private static final int NICEST = 19;

    /** Counted from the field after the command's name. */
    private static final int NICE_FIELD = 16;

    @Test
    void threadsYieldToTheProcessAndBackgroundThreadsToThem() {
        int usual = niceOf("self");

        assertThat(niceIn(LowPriority.threads("low-"))).isEqualTo(Math.min(NICEST, usual + 5));
        assertThat(niceIn(LowPriority.backgroundThreads("lower-"))).isEqualTo(Math.min(NICEST, usual + 10));
        assertThat(niceOf("self")).isEqualTo(usual);
    }

    private static int niceIn(Executor threads) {
        return CompletableFuture.supplyAsync(() -> niceOf("thread-self"), threads)
                .join();
    }

    private static int niceOf(String task) {
        try {
            String stat = Files.readString(Path.of("/proc", task, "stat"));
            return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
