package io.sluice.transport.tcp;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Gets work onto an event loop with no hand-off when it is already there. */
final class EventLoops {
    private EventLoops() {}

    /** Returns false if the loop has shut down. */
    static boolean run(EventLoop loop, Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
            return true;
        }
        return runLater(loop, task);
    }

    /** Behind the tasks that the loop has, also if this is its thread. Returns false if it has shut down. */
    static boolean runLater(EventExecutor loop, Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    /** Null unless this thread is an event loop. */
    static @Nullable EventExecutor ofThisThread() {
        return ThreadExecutorMap.currentExecutor();
    }
}
