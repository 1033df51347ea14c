package io.sluice.search.count;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParallelTasksTest {
    @Test
    void longChoresRunAtOnceOrNotAtAll() throws IOException {
        Phaser together = new Phaser(3);
        AtomicInteger done = new AtomicInteger();
        List<ParallelTasks.Chore> chores = Collections.nCopies(3, _ -> {
            together.arriveAndAwaitAdvance();
            done.incrementAndGet();
        });
        assertThat(ParallelTasks.runIfHelped(chores, IdleThreads.NONE)).isFalse();
        assertThat(together.getArrivedParties()).isZero();

        IdleThreads plenty = step -> {
            Thread.ofPlatform().daemon().start(() -> {
                while (step.getAsBoolean()) Thread.onSpinWait();
            });
            return true;
        };
        assertThat(ParallelTasks.runIfHelped(chores, plenty)).isTrue();
        assertThat(done).hasValue(3);
    }

    /** When it does not inline the method that lends a task group out, JDK 25 believes that no other thread can see the task group. */
    @Test
    void eachChoreIsDoneOnceHoweverItIsCompiled(@TempDir Path folder) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:CompileCommand=dontinline,*Crew::recruit",
                        "-D" + Thresholds.EAGER + "=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ManyTaskGroups.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static final class ManyTaskGroups {
        private static final int HELPERS = 2;

        private ManyTaskGroups() {}

        public static void main(String[] args) throws IOException {
            Executor threads = Executors.newFixedThreadPool(
                    HELPERS,
                    Thread.ofPlatform()
                            .daemon()
                            .uncaughtExceptionHandler((_, _) -> System.exit(1))
                            .factory());
            Semaphore idle = new Semaphore(HELPERS);
            IdleThreads idleThreads = step -> {
                if (!idle.tryAcquire()) return false;
                threads.execute(() -> {
                    while (step.getAsBoolean()) Thread.onSpinWait();
                    idle.release();
                });
                return true;
            };
            for (int round = 0; round < 200_000; round++) {
                AtomicInteger done = new AtomicInteger();
                List<ParallelTasks.Chore> chores = Collections.nCopies(1 + round % 24, _ -> work(done));
                ParallelTasks.run(chores, idleThreads);
                if (done.get() != chores.size()) throw new AssertionError(done + " of " + chores.size() + " were done");
            }
        }

        private static void work(AtomicInteger done) {
            long start = System.nanoTime();
            while (System.nanoTime() - start < 1_500) Thread.onSpinWait();
            done.incrementAndGet();
        }
    }
}
