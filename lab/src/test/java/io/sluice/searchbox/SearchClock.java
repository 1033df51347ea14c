package io.sluice.searchbox;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.Objects;

/** The CPU time of the threads whose names start with {@code search}. */
final class SearchClock {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private long[] watched = {};
    private long started = -1;

    long nanos() {
        if (started != THREADS.getTotalStartedThreadCount()) {
            started = THREADS.getTotalStartedThreadCount();
            watched = Arrays.stream(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
                    .filter(Objects::nonNull)
                    .filter(thread -> thread.getThreadName().startsWith("search"))
                    .mapToLong(ThreadInfo::getThreadId)
                    .toArray();
        }
        long nanos = 0;
        for (long thread : THREADS.getThreadCpuTime(watched)) nanos += Math.max(0, thread);
        return nanos;
    }

    static long ownNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
