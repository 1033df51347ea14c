package io.sluice.security;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.error.SluiceException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks HTTP basic credentials. Each distinct header is hashed once, on one thread with a short queue, so a flood of
 * wrong passwords costs one core and does not delay users who are already known.
 */
public final class Authenticator implements AutoCloseable {
    private static final String SCHEME = "Basic ";
    private static final int MAX_HEADER_LENGTH = 1024;

    private final ExecutorService hasher = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(16),
            Thread.ofPlatform().name("password-check").daemon().factory());
    private final AsyncLoadingCache<String, Optional<User>> verdicts;

    public Authenticator(Users users) {
        verdicts = Caffeine.newBuilder()
                .maximumSize(10_000)
                .buildAsync((header, _) -> CompletableFuture.supplyAsync(() -> verify(users, header), hasher));
    }

    /** Completes with the caller, or fails with a 401 or a 429. It does not block. */
    public CompletableFuture<User> userOf(@Nullable String header) {
        if (header == null
                || header.length() > MAX_HEADER_LENGTH
                || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return CompletableFuture.failedFuture(
                    unauthorized("this cluster needs a user name and password, sent by basic authentication"));
        }
        try {
            return verdicts.get(header)
                    .thenApply(user -> user.orElseThrow(() -> unauthorized("wrong user name or password")));
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    SluiceException.rejected("too many new passwords are waiting to be checked"));
        }
    }

    private static Optional<User> verify(Users users, String header) {
        byte[] decoded;
        try {
            decoded =
                    Base64.getDecoder().decode(header.substring(SCHEME.length()).strip());
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
        String[] parts = new String(decoded, StandardCharsets.UTF_8).split(":", 2);
        return parts.length == 2
                ? users.verify(parts[0], parts[1]).map(role -> new User(parts[0], role))
                : Optional.empty();
    }

    private static SluiceException unauthorized(String reason) {
        return new SluiceException(401, "security_exception", reason);
    }

    @Override
    public void close() {
        hasher.shutdownNow();
    }
}
