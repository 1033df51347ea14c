package io.sluice.transport.tcp;

import io.sluice.transport.Transport;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the costly steps of TLS handshakes. In a large cluster, a node that starts or takes a new role has hundreds to do at
 * once, which on its event loops would hold up every connection that already works. The control lane goes first, and then the
 * oldest connection, so that each is finished as soon as it can be and not all of them at the end.
 */
final class Handshakes {
    private record Step(Transport.Lane lane, long connection, Runnable work) implements Runnable {
        @Override
        public void run() {
            work.run();
        }
    }

    private static final AtomicLong CONNECTIONS = new AtomicLong();
    private static final Executor THREADS = threads();

    private Handshakes() {}

    /** For one connection, which has one step waiting at most. */
    static Executor forConnectionIn(Transport.Lane lane) {
        long connection = CONNECTIONS.incrementAndGet();
        return work -> THREADS.execute(new Step(lane, connection, work));
    }

    private static Executor threads() {
        int count = Runtime.getRuntime().availableProcessors();
        Comparator<Runnable> order = Comparator.comparing(
                Step.class::cast, Comparator.comparing(Step::lane).thenComparingLong(Step::connection));
        var pool = new ThreadPoolExecutor(
                count,
                count,
                1,
                TimeUnit.MINUTES,
                new PriorityBlockingQueue<>(count, order),
                Thread.ofPlatform().name("tls-handshake-", 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
