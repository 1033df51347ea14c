package io.sluice.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.sluice.access.Refusals;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.text.ParseException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Checks JSON Web Tokens. A signature is checked on a thread of its own, with addresses taking turns, and a good token is then
 * remembered. So forged ones cost one core at most, and do not delay tokens that are already known.
 */
public final class JwtVerifier implements AutoCloseable {
    /** By how much the issuer's clock may differ from this node's. */
    private static final Duration CLOCK_SKEW = Duration.ofSeconds(30);

    /** A token is checked again after this, in case its issuer has withdrawn the key. */
    private static final Duration REMEMBERED = Duration.ofMinutes(5);

    private static final int REMEMBERED_BYTES = 8 << 20;
    private static final int MAX_WAITING_FOR_ONE_ADDRESS = 1_024;

    /** What a good token says. */
    public record Claims(String subject, Set<String> roles, long expiresMillis) {}

    private record Issuer(
            DefaultJWTProcessor<SecurityContext> processor, String rolesClaim, Cache<String, Claims> good) {}

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("token-check").daemon().factory());
    private final FairQueue<String> checks = new FairQueue<>(thread, MAX_WAITING_FOR_ONE_ADDRESS);
    private volatile @Nullable Issuer issuer;

    /** With null, it accepts no token. */
    public void trust(@Nullable JwtSettings settings) {
        issuer = settings == null
                ? null
                : new Issuer(
                        processorFor(settings),
                        settings.rolesClaim(),
                        Caffeine.newBuilder()
                                .expireAfterWrite(REMEMBERED)
                                .maximumWeight(REMEMBERED_BYTES)
                                .<String, Claims>weigher((token, _) -> 2 * token.length())
                                .build());
    }

    private static DefaultJWTProcessor<SecurityContext> processorFor(JwtSettings settings) {
        // Only those with a public key, so that nothing on a node can make a token.
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(List.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512));
        var claims = new DefaultJWTClaimsVerifier<SecurityContext>(
                settings.audience(),
                new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
                Set.of("sub", "exp"));
        claims.setMaxClockSkew((int) CLOCK_SKEW.toSeconds());
        var processor = new DefaultJWTProcessor<SecurityContext>();
        processor.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, settings.keys()));
        processor.setJWTClaimsSetVerifier(claims);
        return processor;
    }

    /** Completes with what the token says, or fails with a 401, 429 or 503. It does not block. */
    public CompletableFuture<Claims> claimsOf(String token, String address) {
        Issuer trusted = issuer;
        if (trusted == null)
            return CompletableFuture.failedFuture(Refusals.unauthorized(
                    "this node accepts no bearer tokens, since its security folder has no " + Security.JWT));
        Claims known = trusted.good().getIfPresent(token);
        if (known != null && System.currentTimeMillis() - CLOCK_SKEW.toMillis() < known.expiresMillis())
            return CompletableFuture.completedFuture(known);
        try {
            return CompletableFuture.supplyAsync(() -> verify(trusted, token), check -> checks.add(address, check));
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(
                    SluiceException.rejected("too many new tokens from this address are waiting to be checked"));
        }
    }

    private static Claims verify(Issuer trusted, String token) {
        JWTClaimsSet all = signedClaims(trusted, token);
        // The library asks only that these be named, and they may be null.
        if (all.getSubject() == null || all.getSubject().isEmpty() || all.getExpirationTime() == null)
            throw refused("it needs the claims [sub] and [exp]");
        JsonNode tree = Json.MAPPER.valueToTree(all.toJSONObject());
        String claim = trusted.rolesClaim();
        List<String> roles = JsonOptions.oneOrMany(claim.startsWith("/") ? tree.at(claim) : tree.get(claim)).stream()
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
        var claims = new Claims(
                all.getSubject(),
                Set.copyOf(roles),
                all.getExpirationTime().toInstant().toEpochMilli());
        trusted.good().put(token, claims);
        return claims;
    }

    private static JWTClaimsSet signedClaims(Issuer trusted, String token) {
        try {
            return trusted.processor().process(token, null);
        } catch (BadJWTException e) {
            // Its signature was good, so a stranger has no say in this text.
            throw refused(String.valueOf(e.getMessage()));
        } catch (RateLimitReachedException _) {
            throw refused("its key was not among the issuer's when they were last fetched");
        } catch (KeySourceException e) {
            throw new SluiceException(
                    503, Refusals.TYPE, "cannot fetch the keys of the tokens' issuer: " + e.getMessage());
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException | StackOverflowError _) {
            throw refused("it is not a JWT that the issuer has signed with RSA or ECDSA");
        }
    }

    private static SluiceException refused(String why) {
        return Refusals.unauthorized("the bearer token was refused: " + why);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
