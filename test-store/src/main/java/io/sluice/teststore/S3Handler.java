package io.sluice.teststore;

import io.sluice.blob.s3.S3Settings;
import io.sluice.teststore.fault.Fate;
import io.sluice.teststore.fault.Fate.Mishap;
import io.sluice.teststore.fault.FaultInjector;
import io.sluice.teststore.fault.Quirk;
import io.sluice.teststore.protocol.S3Error;
import io.sluice.teststore.protocol.S3Exchange;
import io.sluice.teststore.protocol.S3Reply;
import io.sluice.teststore.protocol.S3Request;
import io.sluice.teststore.protocol.SignatureVerifier;
import io.sluice.teststore.protocol.TransferPacer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one S3 request through its fate. */
final class S3Handler {
    private static final Logger LOG = LoggerFactory.getLogger(S3Handler.class);
    private static final int MAX_REQUESTS_UNDER_WAY = 10_000;

    private final Operations operations;
    private final FaultInjector faults;
    private final Statistics statistics;
    private final @Nullable SignatureVerifier authenticator;
    private final String partition;
    private final KeyLocks locks = new KeyLocks();
    private final Semaphore underWay = new Semaphore(MAX_REQUESTS_UNDER_WAY);

    S3Handler(
            Operations operations,
            FaultInjector faults,
            Statistics statistics,
            @Nullable SignatureVerifier authenticator,
            String partition) {
        this.operations = operations;
        this.faults = faults;
        this.statistics = statistics;
        this.authenticator = authenticator;
        this.partition = partition;
    }

    void handle(S3Exchange exchange) throws IOException, InterruptedException {
        S3Request request;
        List<String> keys;
        try {
            if (authenticator != null) authenticator.verify(exchange);
            requireRightPartition(exchange);
            request = S3Request.read(exchange);
            keys = request.keys();
        } catch (S3Error invalid) {
            statistics.countInvalid();
            exchange.send(S3Reply.of(invalid));
            return;
        }
        String method = request.operation().method();
        Statistics.Tally tally = statistics.count(request.client(), method, keys.getFirst(), exchange.contentLength());
        exchange.countBytesSent(tally.bytesOut()::add);
        if (!underWay.tryAcquire()) {
            throttle(exchange, tally);
            return;
        }
        try {
            Fate fate = faults.decide(request.client(), request.operation(), keys);
            switch (fate.mishap()) {
                case REFUSED -> exchange.hangUp();
                case BLACKHOLED -> {
                    awaitAny(fate.rulesReplaced(), exchange.connectionClosed());
                    exchange.hangUp();
                }
                case THROTTLED -> throttle(exchange, tally);
                default -> serve(request, fate);
            }
        } finally {
            underWay.release();
        }
    }

    private void serve(S3Request request, Fate fate) throws IOException, InterruptedException {
        S3Exchange exchange = request.exchange();
        try (S3Reply reply = executeInTurn(request, fate)) {
            switch (fate.mishap()) {
                case LOST_REPLY, LATE_WRITE -> exchange.hangUp();
                case CUT_BODY ->
                    exchange.send(
                            reply,
                            (long) (reply.length() * fate.keptFraction()),
                            new TransferPacer(fate.bytesPerSecond()));
                default -> exchange.send(reply, reply.length(), new TransferPacer(fate.bytesPerSecond()));
            }
        }
    }

    private S3Reply executeInTurn(S3Request request, Fate fate) throws IOException, InterruptedException {
        Runnable unlock = fate.quirks().contains(Quirk.LOCKED_KEYS) ? locks.enter(request) : () -> {};
        try {
            return execute(request, fate);
        } finally {
            unlock.run();
        }
    }

    private S3Reply execute(S3Request request, Fate fate) throws IOException, InterruptedException {
        Operations.Effect effect = prepare(request, fate);
        if (fate.held()) {
            Statistics.Held held = statistics.hold(request);
            awaitAny(fate.rulesReplaced());
            statistics.release(held);
        }
        if (fate.mishap() == Mishap.LATE_WRITE) {
            request.exchange().hangUp();
            Thread.sleep(fate.lateBy());
        }
        // The effect falls inside the latency, so that a reply can be overtaken and the disk's own time is not added.
        long replyAtNanos = System.nanoTime() + fate.latency().toNanos();
        Thread.sleep(fate.latency().dividedBy(3));
        S3Reply reply = apply(effect);
        Thread.sleep(Duration.ofNanos(replyAtNanos - System.nanoTime()));
        return reply;
    }

    private Operations.Effect prepare(S3Request request, Fate fate) throws S3Exchange.ClientGoneException {
        try {
            return fate.mishap() == Mishap.ERROR
                    ? operations.prepareFailure(request, fate)
                    : operations.prepare(request, fate);
        } catch (S3Exchange.ClientGoneException e) {
            throw e;
        } catch (IOException | S3Error e) {
            return () -> replyTo(e);
        }
    }

    private static S3Reply apply(Operations.Effect effect) {
        try {
            return effect.apply();
        } catch (IOException | S3Error e) {
            return replyTo(e);
        }
    }

    private static S3Reply replyTo(Exception failure) {
        if (failure instanceof S3Error refusal) return S3Reply.of(refusal);
        LOG.error("the disk failed: {}", failure.toString());
        return S3Reply.of(S3Error.internal("The store's disk failed."));
    }

    private void requireRightPartition(S3Exchange exchange) {
        String expected = Objects.requireNonNullElse(exchange.header(S3Settings.PARTITION_HEADER), "0/1");
        if (!expected.equals(partition)) {
            throw new S3Error(
                    400,
                    "WrongPartition",
                    "This is member " + partition
                            + " of its group. --store-url must list every member, in the order of --group.");
        }
    }

    private static void throttle(S3Exchange exchange, Statistics.Tally tally) throws IOException {
        tally.throttled().increment();
        exchange.send(S3Reply.of(S3Error.slowDown()));
    }

    private static void awaitAny(CompletableFuture<?>... events) throws InterruptedException {
        try {
            CompletableFuture.anyOf(events).get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }
}
