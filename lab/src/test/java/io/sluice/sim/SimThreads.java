package io.sluice.sim;

import io.sluice.runtime.Scheduler;
import java.lang.reflect.Constructor;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Threads that run as events of a {@link World}. They are virtual threads with the world as their scheduler, so code may
 * block on futures, locks and queues as it always does, and the seed still decides who runs next.
 */
final class SimThreads {
    private static final long MONITOR_WAIT_MILLIS = 200;

    /** Pools are sized by it, and each thread that starts draws a number. So it must not be the machine's. */
    private static final int PROCESSORS = 32;

    /** The JDK has no public way to give a virtual thread a scheduler. */
    private static final Constructor<?> BUILDER = builder();

    private final SegmentIds segmentIds = new SegmentIds();
    private final Thread carrier = Thread.currentThread();
    private final Set<Task> runnable = Collections.synchronizedSet(new LinkedHashSet<>());
    private final Set<Task> onMonitors = new LinkedHashSet<>();
    private final Queue<Task> wokenFromOutside = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Thread running;
    private volatile boolean released;

    /** One process's timers and threads. */
    Scheduler schedulerOf(SimFibers process) {
        return new Scheduler() {
            @Override
            public Timer after(long millis, Runnable task) {
                AtomicBoolean cancelled = new AtomicBoolean();
                process.deliver(millis, () -> {
                    if (!cancelled.get()) task.run();
                });
                return () -> cancelled.set(true);
            }

            @Override
            public ThreadFactory threads(String name) {
                return body -> new Task(process, name, body).thread;
            }

            @Override
            public int processors() {
                return PROCESSORS;
            }

            @Override
            public long uniqueNumber() {
                return process.random().nextLong();
            }

            @Override
            public long millis() {
                return process.millis();
            }

            @Override
            public long wallMillis() {
                return process.wallMillis();
            }
        };
    }

    /** Lets every thread run free once the world has ended, those of dead processes too, so that files can be closed. */
    void release() {
        released = true;
        List.copyOf(runnable).forEach(Task::runFree);
    }

    /** The JVM hands back a thread that gets a monitor from a thread of its own, so it is waited for, and runs at once. */
    private void resumeFromMonitors() {
        for (Task task; (task = wokenFromOutside.poll()) != null; ) {
            if (task.step.get() != null) onMonitors.add(task);
        }
        for (Task task : List.copyOf(onMonitors)) {
            if (!task.process.responsive()) continue;
            long deadline = System.nanoTime() + MONITOR_WAIT_MILLIS * 1_000_000;
            while (task.step.get() == null && task.mayBeComing() && System.nanoTime() < deadline)
                LockSupport.parkNanos(50_000);
            task.run();
        }
    }

    private static Constructor<?> builder() {
        try {
            Constructor<?> constructor = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no virtual threads with a scheduler of their own", e);
        }
    }

    private final class Task implements Executor {
        final SimFibers process;
        final Thread thread;
        final AtomicReference<@Nullable Runnable> step = new AtomicReference<>();

        Task(SimFibers process, String name, Runnable body) {
            this.process = process;
            try {
                thread = ((Thread.Builder) BUILDER.newInstance(this)).name(name).unstarted(segmentIds.usedBy(body));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot make a thread", e);
            }
        }

        @Override
        public void execute(Runnable next) {
            step.set(next);
            runnable.add(this);
            Thread waker = Thread.currentThread();
            if (released) runFree();
            else if (!waker.equals(carrier) && !waker.equals(running)) wokenFromOutside.add(this);
            // One that is handed back as it leaves had only met a real thread at a monitor, which must draw no number.
            else if (!thread.equals(running)) process.deliver(0, this::run);
        }

        boolean mayBeComing() {
            return thread.getState() == Thread.State.BLOCKED || thread.getState() == Thread.State.RUNNABLE;
        }

        void run() {
            Runnable next = take();
            if (next == null) return;
            onMonitors.remove(this);
            running = thread;
            next.run();
            running = null;
            if (mayBeComing() || thread.getState() == Thread.State.TIMED_WAITING) onMonitors.add(this);
            resumeFromMonitors();
        }

        void runFree() {
            Runnable next = take();
            if (next != null) FREE.execute(next);
        }

        private @Nullable Runnable take() {
            Runnable next = step.getAndSet(null);
            if (next != null) runnable.remove(this);
            return next;
        }
    }

    private static final Executor FREE =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
}
