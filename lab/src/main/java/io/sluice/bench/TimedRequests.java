package io.sluice.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** Sends one side a series of requests, and measures their latency and its nodes' whole CPU. A request that fails ends the run. */
final class TimedRequests {
    interface Check {
        void accept(Reply reply) throws IOException;
    }

    /** @param check runs once the answer has been timed */
    record Call(Request request, Check check) {}

    final Histogram micros = new SynchronizedHistogram(3);
    private final BenchSide side;
    private final long startNanos;

    TimedRequests(BenchSide side) {
        this.side = side;
        var _ = side.sampler().growth();
        this.startNanos = System.nanoTime();
    }

    /** Each client waits for its last answer. They stop after that many calls or that long. */
    ObjectNode backToBack(int clients, int count, Duration longest, IntFunction<Call> calls)
            throws InterruptedException, ExecutionException {
        AtomicInteger next = new AtomicInteger();
        Callable<Boolean> client = () -> {
            for (int i; System.nanoTime() - startNanos < longest.toNanos() && (i = next.getAndIncrement()) < count; ) {
                Call call = calls.apply(i);
                make(call, System.nanoTime());
            }
            return true;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(clients)) {
            return figures(threads.invokeAll(Collections.nCopies(clients, client)));
        }
    }

    /** Calls are due at random instants, whatever became of earlier ones, and latency runs from then. */
    ObjectNode atRandom(double perSecond, RandomGenerator random, List<Call> calls)
            throws InterruptedException, ExecutionException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> made = new ArrayList<>();
            long next = startNanos;
            for (Call call : calls) {
                next += (long) (random.nextExponential() * 1e9 / perSecond);
                long due = next;
                Pacer.sleepUntil(due);
                made.add(threads.submit(() -> make(call, due)));
            }
            return figures(made);
        }
    }

    private boolean make(Call call, long dueNanos) throws IOException {
        Reply reply = side.client().call(call.request());
        micros.recordValue((System.nanoTime() - dueNanos) / 1_000);
        try {
            call.check().accept(reply);
        } catch (IOException e) {
            String body = call.request().body();
            throw new IOException(
                    "%s: %s, for %s %.2000s"
                            .formatted(
                                    side.name(), e.getMessage(), call.request().path(), body),
                    e);
        }
        return true;
    }

    private ObjectNode figures(List<Future<Boolean>> work) throws InterruptedException, ExecutionException {
        for (Future<Boolean> finished : work) finished.get();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        Map<String, Long> growth = side.sampler().growth();
        double count = (double) micros.getTotalCount();
        return ShopPhase.percentiles(micros)
                .put("per_second", ShopReport.round(count / seconds))
                .put("cpu_ms", ShopReport.round(ServerSampler.cpuMillis(growth, "node") / count))
                .put("store_requests_each", ShopReport.round(ServerSampler.ofStore(growth, "requests") / count));
    }
}
