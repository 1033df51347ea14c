package io.sluice.rest.guard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.sluice.access.ApiKey;
import io.sluice.access.Grants;
import io.sluice.access.KeySecret;
import io.sluice.access.Keyring;
import io.sluice.access.NamedRole;
import io.sluice.access.Refusals;
import io.sluice.access.RoleDescriptors;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.TrustedKeyring;
import io.sluice.error.SluiceException;
import io.sluice.security.FileWatch;
import io.sluice.security.JwtVerifier;
import io.sluice.security.Security;
import io.sluice.security.User;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out who bears an API key or a JWT. A verdict counts only while the list that it rests on stands, so no revocation waits for it. */
public final class Bearers implements AutoCloseable {
    private static final String API_KEY = "ApiKey ";
    private static final String BASIC = "Basic ";
    private static final String BEARER = "Bearer ";

    /** Of the roles' texts, which take about ten times as much once they are read. */
    private static final int PARSED_BYTES = 2 << 20;

    /** Of the headers whose verdicts are kept. */
    private static final int HEADER_BYTES = 4 << 20;

    /** A change to the issuer's settings takes so long to reach a token that is in use. */
    private static final long VERDICT_LASTS_MILLIS = 1_000;

    private record Verdict(User user, Keyring list, long untilMillis) {}

    private final Cache<String, Verdict> verdicts = Caffeine.newBuilder()
            .maximumWeight(HEADER_BYTES)
            .<String, Verdict>weigher((header, _) -> 256 + header.length())
            .build();

    private final TrustedKeyring keyring;
    private final JwtVerifier tokens = new JwtVerifier();
    private final FileWatch watch;

    /** By the stored texts of the roles that grant them. */
    private final LoadingCache<List<String>, Grants> grants = Caffeine.newBuilder()
            .maximumWeight(PARSED_BYTES)
            .<List<String>, Grants>weigher(
                    (texts, _) -> 1 + texts.stream().mapToInt(String::length).sum())
            .executor(Runnable::run)
            .build(texts -> Grants.union(texts.stream()
                    .map(text -> RoleDescriptors.parseAll(RoleDescriptors.tree(text)))
                    .toList()));

    public Bearers(CatalogService catalogs, Security security) {
        keyring = new TrustedKeyring(catalogs);
        watch = security.watchJwt(tokens::trust);
    }

    /** Null if the header has neither. The future fails with a 401, 429 or 503. It does not block. */
    public @Nullable CompletableFuture<User> userOf(@Nullable String header, String address) {
        if (header == null
                || (hasScheme(header, BASIC) && !header.startsWith(KeySecret.ENCODED_PREFIX, BASIC.length())))
            return null;
        Verdict known = verdicts.getIfPresent(header);
        if (known != null && keyring.stands(known.list()) && System.currentTimeMillis() < known.untilMillis())
            return CompletableFuture.completedFuture(known.user());
        CompletableFuture<Verdict> judged = judge(header, address);
        return judged == null
                ? null
                : judged.thenApply(verdict -> {
                    verdicts.put(header, verdict);
                    return verdict.user();
                });
    }

    private @Nullable CompletableFuture<Verdict> judge(String header, String address) {
        if (hasScheme(header, BEARER)) return holderOfToken(after(BEARER, header), address);
        if (hasScheme(header, API_KEY)) {
            KeySecret key = KeySecret.decode(after(API_KEY, header));
            return key != null
                    ? holderOf(key)
                    : CompletableFuture.failedFuture(Refusals.unauthorized(
                            "what follows [ApiKey] must be the [encoded] value that came with the key"));
        }
        // Many clients can send only a user name and password, so a key's id and secret may stand for those.
        KeySecret key = hasScheme(header, BASIC) ? KeySecret.decode(after(BASIC, header)) : null;
        return key == null ? null : holderOf(key);
    }

    private static boolean hasScheme(String header, String scheme) {
        return header.regionMatches(true, 0, scheme, 0, scheme.length());
    }

    private static String after(String scheme, String header) {
        return header.substring(scheme.length()).strip();
    }

    private CompletableFuture<Verdict> holderOf(KeySecret shown) {
        return keyring.forKey(shown.id()).handle((list, failure) -> {
            String which = "the API key [" + shown.id() + "] ";
            ApiKey key = trusted(list, failure).key(shown.id());
            if (key == null || !shown.opens(key))
                throw Refusals.unauthorized(which + "is unknown, or its secret is wrong");
            String end = key.endAt(System.currentTimeMillis());
            if (end != null) throw Refusals.unauthorized(which + end);
            return new Verdict(
                    User.holding(key.id(), key.name(), key.maker(), grants.get(List.of(key.descriptors()))),
                    list,
                    key.endMillis());
        });
    }

    private CompletableFuture<Verdict> holderOfToken(String token, String address) {
        return tokens.claimsOf(token, address)
                .thenCompose(claims -> keyring.forRoles().handle((list, failure) -> {
                    List<String> texts = new ArrayList<>();
                    for (NamedRole role : trusted(list, failure).roles()) {
                        if (claims.roles().contains(role.name())) texts.add(role.descriptors());
                    }
                    if (texts.isEmpty())
                        throw Refusals.forbidden(
                                "the token of [" + claims.subject() + "] names no role that this cluster has");
                    return new Verdict(
                            User.holding("jwt:" + claims.subject(), null, null, grants.get(texts)),
                            list,
                            System.currentTimeMillis() + VERDICT_LASTS_MILLIS);
                }));
    }

    private static Keyring trusted(@Nullable Keyring list, @Nullable Throwable failure) {
        if (list != null && failure == null) return list;
        throw new SluiceException(
                503,
                "cluster_block_exception",
                "this node cannot read the list of keys and roles from the blob store, so it cannot tell whether"
                        + " they have been revoked. Nothing was done. Users with passwords can still sign in");
    }

    @Override
    public void close() {
        watch.close();
        tokens.close();
    }
}
