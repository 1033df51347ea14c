package io.sluice.search.serve;

import io.sluice.load.LoadMeter;
import io.sluice.search.count.IdleThreads;
import io.sluice.search.insight.CostRanking;
import io.sluice.search.insight.SearchCounts;
import io.sluice.search.insight.SlowLog;
import io.sluice.search.lucene.CancellationCheck;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.CallProfile;
import io.sluice.search.message.SearchContext;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures each call, and tells all who keep count. Its shards share one collector, so its time is divided by their numbers of
 * documents.
 */
public record CallAccounting(LoadMeter load, SearchCounts counts, CostRanking ranking) {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    <T> SearchThreads.Work<T> of(SearchThreads.Work<T> work, SearchContext task, TakenViews taken) {
        long queuedNanos = System.nanoTime();
        return cancellation -> {
            Bill bill = new Bill(this, cancellation, task, taken, queuedNanos);
            boolean finished = false;
            try {
                T result = work.run(bill);
                finished = true;
                return result;
            } finally {
                bill.settle(finished);
            }
        };
    }

    private static final class Bill implements CancellationCheck {
        private final CallAccounting books;
        private final CancellationCheck job;
        private final SearchContext task;
        private final TakenViews taken;
        private final long waitNanos;
        private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        private final double[] parts;
        private final long[] stepNanos = new long[CancellationCheck.Step.values().length];
        private final AtomicLong helpersNanos = new AtomicLong();
        private CancellationCheck.Step step = CancellationCheck.Step.COMPILE;
        private long stepBeganNanos = System.nanoTime();

        Bill(CallAccounting books, CancellationCheck job, SearchContext task, TakenViews taken, long queuedNanos) {
            this.books = books;
            this.job = job;
            this.task = task;
            this.taken = taken;
            this.waitNanos = stepBeganNanos - queuedNanos;
            // A helper may end after the job, when the views are closed.
            this.parts = new double[taken.open.size()];
            double documents = 0;
            for (OpenShard shard : taken.open) documents += 1.0 + shard.reader().maxDoc();
            for (int i = 0; i < parts.length; i++) {
                parts[i] = (1.0 + taken.open.get(i).reader().maxDoc()) / documents;
                books.counts.onStarted(taken.ids.get(i));
            }
        }

        void settle(boolean finished) {
            enter(step);
            long cpuNanos = chargeSince(startCpuNanos) + helpersNanos.get();
            CallProfile call = new CallProfile(
                    waitNanos,
                    cpuNanos,
                    nanosIn(CancellationCheck.Step.COMPILE),
                    nanosIn(CancellationCheck.Step.COUNT),
                    nanosIn(CancellationCheck.Step.FIND),
                    nanosIn(CancellationCheck.Step.FETCH));
            taken.profile = call;
            for (int i = 0; i < parts.length; i++) books.counts.onEnded(taken.ids.get(i), call, parts[i]);
            books.ranking.onEnded(
                    task, cpuNanos, stepBeganNanos, ThreadLocalRandom.current().nextDouble());
            SlowLog.consider(task, taken.ids, taken.indices, call, finished);
        }

        private long nanosIn(CancellationCheck.Step which) {
            return stepNanos[which.ordinal()];
        }

        private long chargeSince(long cpuNanosThen) {
            long nanos = THREADS.getCurrentThreadCpuTime() - cpuNanosThen;
            for (int i = 0; i < parts.length; i++)
                books.load.onSearched(taken.ids.get(i), (long) (parts[i] * (double) nanos));
            return nanos;
        }

        @Override
        public void enter(CancellationCheck.Step next) {
            long now = System.nanoTime();
            stepNanos[step.ordinal()] += now - stepBeganNanos;
            stepBeganNanos = now;
            step = next;
        }

        @Override
        public void check() {
            job.check();
        }

        @Override
        public void hold(long bytes) {
            job.hold(bytes);
        }

        @Override
        public void holdBriefly(long bytes) {
            job.holdBriefly(bytes);
        }

        @Override
        public IdleThreads idleThreads() {
            return chore -> job.idleThreads().lend(() -> {
                long cpuNanosThen = THREADS.getCurrentThreadCpuTime();
                boolean more = chore.getAsBoolean();
                helpersNanos.addAndGet(chargeSince(cpuNanosThen));
                return more;
            });
        }
    }
}
