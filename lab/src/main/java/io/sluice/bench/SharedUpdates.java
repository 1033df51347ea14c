package io.sluice.bench;

import io.sluice.bench.shop.Merchants;
import io.sluice.bench.shop.ShopWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Sends the same updates to several indices at a steady rate, from when it is made until it is stopped. */
final class SharedUpdates {
    private static final int BULK = 20;

    private final FutureTask<Long> sending;
    private volatile boolean stopped;

    SharedUpdates(Merchants merchants, List<PatientBulks<ShopWrite>> indices, double perSecond) {
        sending = new FutureTask<>(() -> send(merchants, indices, perSecond));
        Thread.ofPlatform().daemon().name("updates").start(sending);
    }

    private long send(Merchants merchants, List<PatientBulks<ShopWrite>> indices, double perSecond)
            throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        long sent = 0;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (; !stopped && perSecond > 0; sent += BULK) {
                List<ShopWrite> writes = merchants.next(BULK);
                List<Callable<Boolean>> bulks = new ArrayList<>();
                for (PatientBulks<ShopWrite> index : indices) {
                    bulks.add(() -> {
                        index.send(writes, false);
                        return true;
                    });
                }
                for (Future<Boolean> taken : threads.invokeAll(bulks)) taken.get();
                Pacer.sleepUntil(start + (long) ((sent + BULK) * 1e9 / perSecond));
            }
        }
        return sent;
    }

    /** Returns how many were sent. Every index has then taken them all. */
    long stop() throws InterruptedException, ExecutionException {
        stopped = true;
        return sending.get();
    }
}
