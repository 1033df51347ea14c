package io.sluice.security;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.access.Refusals;
import io.sluice.error.SluiceException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Checks HTTP basic credentials. Each distinct header is hashed once, on one thread, so a flood of wrong passwords costs one
 * core and does not delay users who are already known. The others take turns by their address and name, and a
 * password that is likely to be right has a turn apart from the guesses.
 */
public final class Authenticator implements AutoCloseable {
    private static final String SCHEME = "Basic ";
    private static final int MAX_HEADER_LENGTH = 1024;
    private static final int MAX_WAITING_FOR_ONE_CALLER = 64;

    /** @param name null for any that no user has, or made-up names would each get a turn */
    private record Caller(String address, @Nullable String name, boolean likely) {}

    /** The users, and what each header has turned out to be among them. */
    private record Known(Users users, AsyncCache<String, Optional<User>> verdicts) {
        Known(Users users) {
            this(users, Caffeine.newBuilder().maximumSize(10_000).buildAsync());
        }
    }

    private final ExecutorService hasher = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("password-check").daemon().factory());
    private final FairQueue<Caller> checks = new FairQueue<>(hasher, MAX_WAITING_FOR_ONE_CALLER);
    private volatile Known known;

    public Authenticator(Users users) {
        this.known = new Known(users);
    }

    /** Those whose line is the same are not checked again. */
    public synchronized void replaceUsers(Users users) {
        Known before = known;
        Known next = new Known(users);
        before.verdicts().asMap().forEach((header, verdict) -> {
            if (verdict.state() == Future.State.SUCCESS
                    && verdict.resultNow()
                            .filter(user -> users.agreesWith(before.users(), user.name()))
                            .isPresent()) next.verdicts().put(header, verdict);
        });
        known = next;
    }

    /** Completes with the caller, or fails with a 401 or a 429. It does not block. */
    public CompletableFuture<User> userOf(@Nullable String header, String address) {
        if (header == null
                || header.length() > MAX_HEADER_LENGTH
                || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return CompletableFuture.failedFuture(
                    Refusals.unauthorized(
                            "this cluster needs a user name and password, sent by basic authentication, or an API key or a bearer token"));
        }
        try {
            Known now = known;
            return now.verdicts()
                    .get(header, (_, _) -> verify(now.users(), header, address))
                    .thenApply(user -> user.orElseThrow(() -> wrongPassword(now.users(), header)));
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    SluiceException.rejected("too many new passwords from this address are waiting to be checked"));
        }
    }

    private CompletableFuture<Optional<User>> verify(Users users, String header, String address) {
        String[] parts = decode(header).split(":", 2);
        if (parts.length < 2) return CompletableFuture.completedFuture(Optional.empty());
        String name = parts[0];
        Caller caller = new Caller(address, users.has(name) ? name : null, users.isLikely(name, parts[1]));
        return CompletableFuture.supplyAsync(
                () -> users.verify(name, parts[1]).map(role -> new User(name, role)),
                check -> checks.add(caller, check));
    }

    private static String decode(String header) {
        try {
            return new String(
                    Base64.getDecoder().decode(header.substring(SCHEME.length()).strip()), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException notBase64) {
            return "";
        }
    }

    /** The name is only for the audit log, and only if a user has it, since people type passwords in its place. */
    private static SluiceException wrongPassword(Users users, String header) {
        String name = decode(header).split(":", 2)[0];
        return new WrongPasswordException(users.has(name) ? name : null);
    }

    @Override
    public void close() {
        hasher.shutdownNow();
    }
}
