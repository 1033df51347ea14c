package io.sluice.blob.s3;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.Abortable;

/**
 * One request on a thread of its own. It is given up when it stalls or only trickles, or when its future is
 * cancelled. Giving up closes the connection; an interrupt would also close any file channel that the caller's body or
 * sink was using.
 */
final class Call {
    /** Each byte moved buys this much time, up to the stall timeout: 16 KB/s keeps a call alive. */
    private static final long NANOS_PER_BYTE = 62_500;

    /** Writes to one file take turns in the kernel, so a file's stripes go faster in few large writes. */
    private static final int COPY_BUFFER_BYTES = 512 * 1024;

    private static final long GATHER_NANOS = 10_000_000;
    /** The first request of a JVM spends a while loading the SDK, which is no fault of the store's. */
    private static final long LOADING_NANOS = 30_000_000_000L;

    private static volatile boolean sdkIsLoaded;

    private static final ScopedValue<Call> CURRENT = ScopedValue.newInstance();
    private static final ScheduledThreadPoolExecutor WATCHDOG = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("s3-watchdog").daemon().factory());

    static {
        WATCHDOG.setRemoveOnCancelPolicy(true);
    }

    interface Request<T> {
        T send(Call call) throws IOException;
    }

    private interface LocalWork {
        /** Returns the number of bytes moved. */
        int run() throws IOException;
    }

    private final String description;
    private final StallTimeout usual;
    private final long stallNanos;
    private final List<InputStream> openedBodies = new ArrayList<>();
    private volatile long deadlineNanos;
    private volatile long sentNanos;
    private volatile boolean replied;
    private volatile boolean inLocalWork;
    private volatile boolean abandoned;
    private volatile @Nullable Abortable connection;
    private @Nullable Exception localFailure;
    private boolean isScout;
    private boolean ended;

    private Call(String description, StallTimeout usual, Duration stallTimeout) {
        this.usual = usual;
        this.description = description;
        this.stallNanos = stallTimeout.toNanos();
    }

    static <T> CompletableFuture<T> start(
            Executor threads, String description, StallTimeout usual, Duration stallTimeout, Request<T> request) {
        Call call = new Call(description, usual, stallTimeout);
        CompletableFuture<T> result = new CompletableFuture<>();
        result.whenComplete((_, _) -> {
            if (result.isCancelled()) call.abandon();
        });
        threads.execute(() -> {
            try {
                result.complete(call.run(request, result));
            } catch (Throwable e) {
                result.completeExceptionally(call.classify(e));
            }
        });
        return result;
    }

    static Call current() {
        return CURRENT.get();
    }

    void abortWith(Abortable request) {
        connection = request;
        if (abandoned) request.abort();
        sdkIsLoaded = true;
        sentNanos = System.nanoTime();
        restartClock();
    }

    void onReply() {
        replied = true;
        if (isSmall()) usual.onReply(System.nanoTime() - sentNanos);
    }

    /** The others take their time on any store. */
    private boolean isSmall() {
        return stallNanos == usual.least().toNanos();
    }

    private void restartClock() {
        deadlineNanos = System.nanoTime() + stallNanos + (sdkIsLoaded ? 0 : LOADING_NANOS);
    }

    /** As S3's headers give it. The time for the request starts afterwards. */
    String checksumOf(BlobStore.Body body) throws IOException {
        inLocalWork = true;
        try {
            return Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                            .putInt(body.checksum())
                            .array());
        } catch (IOException | RuntimeException e) {
            localFailure = e;
            throw e;
        } finally {
            restartClock();
            inLocalWork = false;
        }
    }

    RequestBody sending(BlobStore.Body body) {
        return RequestBody.fromContentProvider(() -> open(body), body.length(), "application/octet-stream");
    }

    /** Copies a reply of known length. */
    void receive(InputStream reply, long length, BlobStore.Sink sink) throws IOException {
        byte[] buffer = new byte[(int) Math.min(length, COPY_BUFFER_BYTES)];
        for (long left = length; left > 0; ) left -= copySome(reply, buffer, left, sink);
    }

    /** Passes on what arrives within a moment, also when the reply is cut after it. */
    private int copySome(InputStream reply, byte[] buffer, long left, BlobStore.Sink sink) throws IOException {
        int wanted = (int) Math.min(left, buffer.length);
        long start = System.nanoTime();
        int filled = 0;
        try {
            do {
                int count = reply.read(buffer, filled, wanted - filled);
                if (count < 0) throw new EOFException("the reply ended " + (left - filled) + " bytes early");
                filled += count;
            } while (filled < wanted && System.nanoTime() - start < GATHER_NANOS);
            return filled;
        } finally {
            if (filled > 0) passOn(buffer, filled, sink);
        }
    }

    private void passOn(byte[] buffer, int count, BlobStore.Sink sink) throws IOException {
        locally(() -> {
            sink.accept(buffer, 0, count);
            return count;
        });
    }

    private <T> T run(Request<T> request, CompletableFuture<T> result) throws IOException {
        restartClock();
        long period = stallNanos / 10;
        ScheduledFuture<?> watch =
                WATCHDOG.scheduleWithFixedDelay(() -> watch(result), period, period, TimeUnit.NANOSECONDS);
        try {
            return ScopedValue.where(CURRENT, this).call(() -> request.send(this));
        } finally {
            watch.cancel(false);
            end();
            for (InputStream body : openedBodies) body.close();
        }
    }

    private InputStream open(BlobStore.Body body) {
        try {
            InputStream source = body.open();
            openedBodies.add(source);
            return new FilterInputStream(source) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    return locally(() -> source.read(bytes, offset, length));
                }

                @Override
                public void close() {
                    // The call closes it, once, whatever the SDK does.
                }
            };
        } catch (IOException e) {
            localFailure = e;
            throw new UncheckedIOException(e);
        }
    }

    /** The caller may block on its disk or pace itself, so that time does not count against the store. */
    private int locally(LocalWork work) throws IOException {
        long started = System.nanoTime();
        // In this order, the watchdog sees the work or the work sees that it is too late.
        inLocalWork = true;
        if (abandoned) {
            inLocalWork = false;
            throw new IOException("abandoned");
        }
        try {
            int count = work.run();
            long now = System.nanoTime();
            deadlineNanos = now + Math.min(stallNanos, deadlineNanos - started + Math.max(0, count) * NANOS_PER_BYTE);
            return count;
        } catch (IOException | RuntimeException e) {
            localFailure = e;
            throw e;
        } finally {
            inLocalWork = false;
        }
    }

    /** A thread that waits for credentials or a name server has no connection to close, so the caller is answered without it. */
    private void watch(CompletableFuture<?> result) {
        boolean givenUp = abandoned;
        if (inLocalWork) return;
        if (givenUp) {
            String cause = connection == null ? "timed out before it was sent, waiting for credentials" : "timed out";
            BlobException timeout = new BlobException(Kind.UNKNOWN, description + ": " + cause, new TimeoutException());
            if (!result.isDone()) Thread.startVirtualThread(() -> result.completeExceptionally(timeout));
            if (System.nanoTime() - sentNanos > usual.scoutWaitsNanos()) abandon();
        } else if (System.nanoTime() - deadlineNanos > usual.extraNanos()) {
            if (tryToScout()) abandoned = true;
            else abandon();
        }
    }

    private synchronized boolean tryToScout() {
        isScout = !ended && !replied && isSmall() && connection != null && usual.tryBeginScout();
        return isScout;
    }

    private synchronized void end() {
        ended = true;
        if (isScout) usual.endScout();
    }

    private void abandon() {
        abandoned = true;
        Abortable request = connection;
        // Closing a TLS socket can block.
        if (request != null) Thread.startVirtualThread(request::abort);
    }

    /** S3 names the right region only in a header, when it redirects a request or refuses its signature. */
    private static String regionNamedIn(SdkServiceException reply) {
        if (!(reply instanceof AwsServiceException known) || known.awsErrorDetails() == null) return "";
        if (reply.statusCode() != 301 && reply.statusCode() != 400) return "";
        return Optional.ofNullable(known.awsErrorDetails().sdkHttpResponse())
                .flatMap(response -> response.firstMatchingHeader("x-amz-bucket-region"))
                .map(region -> ". The bucket is in " + region + ", which --region must name")
                .orElse("");
    }

    private BlobException classify(Throwable failure) {
        if (failure instanceof BlobException known) return known;
        if (localFailure != null) return new BlobException(Kind.LOCAL, description + ": " + localFailure, localFailure);
        if (failure instanceof SdkServiceException reply) {
            return new BlobException(
                    ErrorReplies.kindOf(reply), description + ": " + reply.getMessage() + regionNamedIn(reply), reply);
        }
        return new BlobException(Kind.UNKNOWN, description + ": " + (abandoned ? "timed out" : failure), failure);
    }
}
