package io.sluice.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSecurityContextJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWKSecurityContext;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks JSON Web Tokens. A signature is checked on a thread of its own, with addresses taking turns, and a good token is then
 * remembered. So forged ones cost one core at most, and do not delay tokens that are already known.
 */
public final class JwtVerifier implements AutoCloseable {
    /** By how much the issuer's clock may differ from this node's. */
    private static final Duration CLOCK_SKEW = Duration.ofSeconds(30);

    private static final int REMEMBERED_BYTES = 8 << 20;
    private static final int MAX_WAITING_FOR_ONE_ADDRESS = 1_024;

    /** What a good token says. */
    public record Claims(String subject, Set<String> roles, long expiresMillis) {}

    /** It stays good only while the issuer has each key that may have signed it. */
    private record Good(Claims claims, List<JWK> signers) {}

    private record Issuer(
            DefaultJWTProcessor<JWKSecurityContext> processor,
            IssuerKeys keys,
            String rolesClaim,
            Cache<String, Good> good) {}

    private final LongSupplier clock;

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("token-check").daemon().factory());
    private final FairQueue<String> checks = new FairQueue<>(thread, MAX_WAITING_FOR_ONE_ADDRESS);
    private volatile @Nullable Issuer issuer;

    public JwtVerifier() {
        this(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    JwtVerifier(LongSupplier clock) {
        this.clock = clock;
    }

    /** With null, it accepts no token. */
    public void trust(@Nullable JwtSettings settings) {
        issuer = settings == null
                ? null
                : new Issuer(
                        processorFor(settings),
                        new IssuerKeys(settings.keys(), clock),
                        settings.rolesClaim(),
                        Caffeine.newBuilder()
                                .maximumWeight(REMEMBERED_BYTES)
                                .<String, Good>weigher((token, _) -> 2 * token.length())
                                .build());
    }

    private static DefaultJWTProcessor<JWKSecurityContext> processorFor(JwtSettings settings) {
        // Only those with a public key, so that nothing on a node can make a token.
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(List.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512));
        var claims = new DefaultJWTClaimsVerifier<JWKSecurityContext>(
                settings.audience(),
                new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
                Set.of("sub", "exp"));
        claims.setMaxClockSkew((int) CLOCK_SKEW.toSeconds());
        var processor = new DefaultJWTProcessor<JWKSecurityContext>();
        processor.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, new JWKSecurityContextJWKSet()));
        processor.setJWTClaimsSetVerifier(claims);
        return processor;
    }

    /** Completes with what the token says, or fails with a 401, 429 or 503. It does not block. */
    public CompletableFuture<Claims> claimsOf(String token, String address) {
        Issuer trusted = issuer;
        if (trusted == null)
            return CompletableFuture.failedFuture(Refusals.unauthorized(
                    "this node accepts no bearer tokens, since its security folder has no " + Security.JWT));
        return trusted.keys().current().thenCompose(keys -> {
            Good known = trusted.good().getIfPresent(token);
            if (known != null
                    && System.currentTimeMillis() - CLOCK_SKEW.toMillis()
                            < known.claims().expiresMillis()
                    && keys.getKeys().containsAll(known.signers()))
                return CompletableFuture.completedFuture(known.claims());
            // The issuer may have begun to sign with a new key.
            return inTurn(address, () -> verify(trusted, token, keys))
                    .thenCompose(claims -> claims.map(CompletableFuture::completedFuture)
                            .orElseGet(() -> trusted.keys()
                                    .fetchedAnew()
                                    .thenCompose(newer -> inTurn(
                                            address,
                                            () -> verify(trusted, token, newer)
                                                    .orElseThrow(() -> signersOf(token, newer)
                                                                    .isEmpty()
                                                            ? refused("its key is not among the issuer's")
                                                            : notSigned())))));
        });
    }

    private <T> CompletableFuture<T> inTurn(String address, Supplier<T> work) {
        try {
            return CompletableFuture.supplyAsync(work, check -> checks.add(address, check));
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(
                    SluiceException.rejected("too many new tokens from this address are waiting to be checked"));
        }
    }

    private static List<JWK> signersOf(String token, JWKSet keys) {
        try {
            return new JWKSelector(
                            JWKMatcher.forJWSHeader(SignedJWT.parse(token).getHeader()))
                    .select(keys);
        } catch (ParseException | RuntimeException | StackOverflowError _) {
            throw notSigned();
        }
    }

    /** Empty if none of the keys has signed it. A new key may have the name of an old one, or none. */
    private static Optional<Claims> verify(Issuer trusted, String token, JWKSet keys) {
        List<JWK> signers = signersOf(token, keys);
        JsonNode all = signers.isEmpty() ? null : signedClaims(trusted, token, signers);
        if (all == null) return Optional.empty();
        // The library asks only that these be named, and they may be null.
        String subject = all.path("sub").asText("");
        if (subject.isEmpty() || !all.path("exp").isNumber()) throw refused("it needs the claims [sub] and [exp]");
        // It also lets a time overflow, so that the far past passes for the future.
        long now = System.currentTimeMillis();
        if (millisOf(all.path("exp")) <= now - CLOCK_SKEW.toMillis()) throw refused("it has expired");
        if (millisOf(all.path("nbf")) > now + CLOCK_SKEW.toMillis()) throw refused("it is not valid yet");
        String claim = trusted.rolesClaim();
        List<String> roles = JsonOptions.oneOrMany(claim.startsWith("/") ? all.at(claim) : all.get(claim)).stream()
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
        var claims = new Claims(subject, Set.copyOf(roles), millisOf(all.path("exp")));
        trusted.good().put(token, new Good(claims, signers));
        return Optional.of(claims);
    }

    /** The cast saturates. */
    private static long millisOf(JsonNode seconds) {
        return (long) (seconds.asDouble() * 1_000);
    }

    private static @Nullable JsonNode signedClaims(Issuer trusted, String token, List<JWK> signers) {
        try {
            SignedJWT signed = SignedJWT.parse(token);
            var _ = trusted.processor().process(signed, new JWKSecurityContext(signers));
            return Json.MAPPER.valueToTree(signed.getPayload().toJSONObject());
        } catch (BadJWSException _) {
            return null;
        } catch (BadJWTException e) {
            // Its signature was good, so a stranger has no say in this text.
            throw refused(String.valueOf(e.getMessage()));
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException | StackOverflowError _) {
            throw notSigned();
        }
    }

    private static SluiceException notSigned() {
        return refused("it is not a JWT that the issuer has signed with RSA or ECDSA");
    }

    private static SluiceException refused(String why) {
        return Refusals.unauthorized("the bearer token was refused: " + why);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
