package io.sluice.transport.tcp;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;

/** Gets work onto an event loop with no hand-off when it is already there. */
final class EventLoops {
    private EventLoops() {}

    /** Returns false if the loop has shut down. */
    static boolean run(EventLoop loop, Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
            return true;
        }
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }
}
