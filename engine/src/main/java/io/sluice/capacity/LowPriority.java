package io.sluice.capacity;

import io.sluice.os.Libc;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/**
 * Makes a thread yield to the others when processors are short, so that searches and merges cannot starve replication
 * or the garbage collector. The JVM ignores {@link Thread#setPriority} on Linux, where each thread has a nice
 * value of its own. Elsewhere that value is the whole process's, and is left alone.
 */
public final class LowPriority {
    static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    /** Whether a core or two can prepare for searches while the others serve. See journal/first-minute.md. */
    public static final boolean HAS_CORES_TO_SPARE = Runtime.getRuntime().availableProcessors() > 2;

    private static final int PRIO_PROCESS = 0;
    private static final int THIS_THREAD = 0;

    /** It leaves a thread a third of the usual share. */
    private static final int NICER_BY = 5;

    private LowPriority() {}

    public static void forThisThread() {
        lower(THIS_THREAD, NICER_BY);
    }

    /** Below searches too, as {@link #backgroundThreads} are. */
    public static void inBackgroundForThisThread() {
        lower(THIS_THREAD, 2 * NICER_BY);
    }

    /** A thread for each task, with the priority of {@link #forThisThread}. */
    public static Executor threads(String name) {
        return Executors.newCachedThreadPool(factory(name, NICER_BY));
    }

    /** A thread for each task. They yield even to those of {@link #threads}. */
    public static Executor backgroundThreads(String name) {
        return Executors.newCachedThreadPool(inBackground(name));
    }

    /**
     * The optimizing compiler takes half a core or more whenever a node does something new, as in a takeover, and a small machine
     * cannot spare that. On any other it keeps its priority: cold searches fill every core, and would starve what makes them cheap.
     */
    public static void forOptimizingCompiler() {
        if (!LINUX || HAS_CORES_TO_SPARE) return;
        for (int thread : threadsNamed("C2 Compiler")) lower(thread, 2 * NICER_BY);
    }

    /** Linux's ids of this process's threads whose names begin so. */
    static List<Integer> threadsNamed(String start) {
        List<Integer> found = new ArrayList<>();
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                if (Files.readString(thread.toPath().resolve("comm")).startsWith(start))
                    found.add(Integer.parseInt(thread.getName()));
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        return found;
    }

    /** Threads with the priority of {@link #backgroundThreads}. */
    static ThreadFactory inBackground(String name) {
        return factory(name, 2 * NICER_BY);
    }

    /** For work that makes searches cheaper. It goes before them as the {@linkplain #forOptimizingCompiler compiler} does, and after replication. */
    static ThreadFactory preparingSearches(String name) {
        return HAS_CORES_TO_SPARE ? factory(name, NICER_BY / 2) : inBackground(name);
    }

    private static ThreadFactory factory(String name, int nicerBy) {
        ThreadFactory factory = Thread.ofPlatform().daemon().name(name, 0).factory();
        return work -> factory.newThread(() -> {
            lower(THIS_THREAD, nicerBy);
            work.run();
        });
    }

    private static void lower(int thread, int nicerBy) {
        if (!LINUX) return;
        try {
            // Measured from the first thread, since a new thread starts with the value of the one that made it.
            int usual = (int) Libc.GET_PRIORITY.invokeExact(
                    PRIO_PROCESS, (int) ProcessHandle.current().pid());
            Libc.SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, usual + nicerBy);
        } catch (Throwable e) {
            LoggerFactory.getLogger(LowPriority.class).warn("cannot lower the priority of a thread", e);
        }
    }
}
