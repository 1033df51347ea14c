package io.sluice.teststore;

import io.sluice.teststore.protocol.S3Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;

/** Locks a key as MinIO does: from a conditional PUT's headers until it is applied, against reads too. */
final class KeyLocks {
    /** MinIO's default for a silent connection. */
    private static final long LONGEST_SECONDS = 30;

    private final ConcurrentMap<String, CompletableFuture<Boolean>> held = new ConcurrentHashMap<>();

    /** Waits until the request may touch its key, and returns what to run once it has. */
    Runnable enter(S3Request request) {
        String key = request.path();
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        for (CompletableFuture<Boolean> other; (other = held.putIfAbsent(key, own)) != null; ) {
            other.join();
            held.remove(key, other);
        }
        Runnable release = () -> {
            held.remove(key, own);
            own.complete(true);
        };
        if (isConditionalPut(request)) own.completeOnTimeout(true, LONGEST_SECONDS, TimeUnit.SECONDS);
        else release.run();
        return release;
    }

    private static boolean isConditionalPut(S3Request request) {
        return request.operation().method().equals("PUT")
                && (request.header("If-Match") != null || request.header("If-None-Match") != null);
    }
}
