package io.sluice.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.PlainObject;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import io.sluice.error.SluiceException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JwtVerifierTest {
    private static final String GOOD =
            "{'iss':'idp','aud':'sluice','sub':'ann','exp':9999999999,'roles':['a','b'],'realm':{'roles':'c'}}";

    private static RSAKey issuer;
    private static RSAKey other;

    private final AtomicLong now = new AtomicLong();

    @AutoClose
    private final JwtVerifier verifier = new JwtVerifier(now::get);

    @BeforeAll
    static void makeKeys() throws JOSEException {
        issuer = new RSAKeyGenerator(2048).keyID("1").generate();
        other = new RSAKeyGenerator(2048).keyID("2").generate();
    }

    @Test
    void aGoodTokenGivesItsRolesUntilItsKeyIsWithdrawn() throws JOSEException {
        String token = signed(issuer, GOOD);
        trust(inline(issuer));
        assertThat(verifier.claimsOf(token, "here").join().roles()).containsOnly("a", "b");
        assertThat(verifier.claimsOf(token, "here")).isDone();

        trust(inline(issuer) + ",'roles_claim':'/realm/roles'");
        assertThat(verifier.claimsOf(token, "here").join().roles()).containsOnly("c");

        trust(inline(other));
        assertThat(statusOf(token)).isEqualTo(401);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'idp'            | 'elsewhere'
            'sluice'         | 'another service'
            'aud':'sluice',  | ``
            'sub':'ann',     | ``
            'ann'            | null
            9999999999       | 1000
            9999999999       | null
            9999999999       | -9223372036854776
            9999999999       | -18446734073709551
            'exp':           | 'nbf':18446744073709552,'exp':
            'exp':           | 'nbf':9999999990,'exp':
            'exp':           | 'never':
            """)
    void aWrongClaimIsRefused(String part, String replacement) throws JOSEException {
        trust(inline(issuer));
        assertThat(statusOf(signed(issuer, GOOD.replace(part, replacement)))).isEqualTo(401);
    }

    @Test
    void aForgeryIsRefused() throws JOSEException {
        trust(inline(issuer));
        JWSObject withThePublicKey = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), payload(GOOD));
        withThePublicKey.sign(new MACSigner(issuer.toPublicKey().getEncoded()));
        JWSObject withItsOwnKey = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.RS256)
                        .jwk(other.toPublicJWK())
                        .build(),
                payload(GOOD));
        withItsOwnKey.sign(new RSASSASigner(other));
        String[] good = signed(issuer, GOOD).split("\\.", -1);

        for (String token : List.of(
                new PlainObject(payload(GOOD)).serialize(),
                withThePublicKey.serialize(),
                withItsOwnKey.serialize(),
                good[0] + "." + payload(GOOD.replace("ann", "bob")).toBase64URL() + "." + good[2],
                "",
                "a.b.c")) assertThat(statusOf(token)).as(token).isEqualTo(401);
    }

    @Test
    void keysAreFetchedAgainForANewOneButNotForEveryStranger() throws Exception {
        AtomicReference<RSAKey> served = new AtomicReference<>(issuer);
        AtomicInteger fetches = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            fetches.incrementAndGet();
            byte[] body = new JWKSet(served.get().toPublicJWK()).toString().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            trust("'jwks_url':'http://127.0.0.1:" + server.getAddress().getPort() + "/keys'");
            assertThat(statusOf(signed(issuer, GOOD))).isEqualTo(200);
            served.set(other);
            assertThat(statusOf(signed(other, GOOD))).isEqualTo(200);
            RSAKey namesake = new RSAKey.Builder(issuer).keyID(other.getKeyID()).build();
            served.set(namesake);
            assertThat(statusOf(signed(namesake, GOOD))).isEqualTo(200);
            fetches.decrementAndGet();
            List<String> strangers = new ArrayList<>();
            for (int i = 0; i < 20; i++)
                strangers.add(signed(new RSAKey.Builder(issuer).keyID("x" + i).build(), GOOD));
            var verdicts = strangers.stream()
                    .map(token -> verifier.claimsOf(token, "here"))
                    .toList();
            for (var verdict : verdicts) assertThat(statusOf(verdict)).isEqualTo(401);
            assertThat(fetches).hasValueLessThan(4);
        } finally {
            server.stop(0);
        }
    }

    /** The verifier's clock stands still, so each pause is whole, and a slow machine only lengthens it. */
    @Test
    void strangersWhoComeInTurnCauseAtMostOneFetchASecond() throws JOSEException {
        List<Long> fetchedNanos = new CopyOnWriteArrayList<>();
        verifier.trust(new JwtSettings("idp", "sluice", "roles", () -> {
            fetchedNanos.add(System.nanoTime());
            return new JWKSet(issuer);
        }));
        assertThat(statusOf(signed(issuer, GOOD))).isEqualTo(200);
        for (String keyId : List.of("unknown", issuer.getKeyID(), "another"))
            assertThat(statusOf(signed(new RSAKey.Builder(other).keyID(keyId).build(), GOOD)))
                    .isEqualTo(401);

        assertThat(fetchedNanos).hasSizeBetween(2, 4);
        for (int i = 1; i < fetchedNanos.size(); i++)
            assertThat(Duration.ofNanos(fetchedNanos.get(i) - fetchedNanos.get(i - 1)))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void aTokenIsNeverCalledInvalidForAnOutageAndWorksOnceItsIssuerIsBack() throws JOSEException {
        AtomicReference<RSAKey> served = serve(null);
        String token = signed(issuer, GOOD);
        for (int i = 0; i < 4; i++)
            assertThat(statusAfter(Duration.ofSeconds(1), token)).isEqualTo(503);

        served.set(issuer);
        assertThat(statusOf(token)).isEqualTo(200);
    }

    @Test
    void aRememberedTokenEndsFiveMinutesAfterItsKeyWasLastFetched() throws JOSEException {
        AtomicReference<RSAKey> served = serve(issuer);
        assertThat(statusOf(signed(issuer, GOOD.replace("ann", "bob")))).isEqualTo(200);
        served.set(other);
        String token = signed(issuer, GOOD);

        assertThat(statusAfter(Duration.ofMinutes(3), token)).isEqualTo(200);
        assertThat(statusAfter(Duration.ofMinutes(2), token)).isEqualTo(401);
    }

    @Test
    void keysCountForAnHourWhileTheirAddressFails() throws JOSEException {
        AtomicReference<RSAKey> served = serve(issuer);
        String token = signed(issuer, GOOD);
        assertThat(statusOf(token)).isEqualTo(200);
        served.set(null);

        assertThat(statusAfter(Duration.ofMinutes(59), token)).isEqualTo(200);
        assertThat(statusAfter(Duration.ofSeconds(1), signed(other, GOOD))).isEqualTo(503);
        assertThat(statusAfter(Duration.ofMinutes(1), token)).isEqualTo(503);
    }

    /** The issuer is down while it has null. */
    private AtomicReference<RSAKey> serve(RSAKey first) {
        AtomicReference<RSAKey> served = new AtomicReference<>(first);
        verifier.trust(new JwtSettings("idp", "sluice", "roles", () -> {
            RSAKey key = served.get();
            if (key == null) throw new IOException("down");
            return new JWKSet(key);
        }));
        return served;
    }

    private int statusAfter(Duration time, String token) {
        now.addAndGet(time.toMillis());
        return statusOf(token);
    }

    @Test
    void keysThatCouldBeForgedOnTheWayOrByANodeAreRefused() {
        assertThatThrownBy(() -> trust("'jwks_url':'http://idp.invalid/keys'")).hasMessageContaining("https");
        assertThatThrownBy(() -> trust("'jwks':{'keys':[{'kty':'oct','k':'c2VjcmV0'}]}"))
                .hasMessageContaining("no public key");
    }

    private int statusOf(String token) {
        return statusOf(verifier.claimsOf(token, "here"));
    }

    private static int statusOf(CompletableFuture<?> verdict) {
        try {
            verdict.join();
            return 200;
        } catch (CompletionException e) {
            return ((SluiceException) e.getCause()).status();
        }
    }

    private void trust(String keys) {
        verifier.trust(JwtSettings.parse(("{'issuer':'idp','audience':'sluice'," + keys + "}")
                .replace('\'', '"')
                .getBytes(StandardCharsets.UTF_8)));
    }

    private static String inline(RSAKey key) {
        return "'jwks':" + new JWKSet(key.toPublicJWK());
    }

    private static Payload payload(String claims) {
        return new Payload(claims.replace('\'', '"'));
    }

    private static String signed(RSAKey key, String claims) throws JOSEException {
        JWSObject token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(), payload(claims));
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }
}
