package io.sluice.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.jwk.JWKSet;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * The file {@code jwt.json}, which says whose tokens are accepted.
 *
 * @param rolesClaim the name of the claim that lists roles, or a JSON pointer to it
 * @param keys fetches them at each call
 */
public record JwtSettings(String issuer, String audience, String rolesClaim, Callable<JWKSet> keys) {
    private static final int FETCH_TIMEOUT_MILLIS = 3_000;
    private static final int MAX_FETCHED_BYTES = 256 << 10;

    static JwtSettings parse(byte[] json) {
        JsonOptions file = new JsonOptions(Json.parse(json), Security.JWT, SluiceException::illegalArgument);
        String issuer = file.requireText("issuer");
        String audience = file.requireText("audience");
        String rolesClaim = file.text("roles_claim", "roles");
        String url = file.text("jwks_url");
        JsonNode inline = file.get("jwks");
        file.finish();
        try {
            if (url != null && inline == null) return new JwtSettings(issuer, audience, rolesClaim, fetchedFrom(url));
            if (url != null || inline == null) throw file.error("needs either [jwks_url] or [jwks]");
            JWKSet keys = JWKSet.parse(inline.toString()).toPublicJWKSet();
            if (keys.isEmpty()) throw file.error("has no public key in [jwks]");
            return new JwtSettings(issuer, audience, rolesClaim, () -> keys);
        } catch (ParseException | MalformedURLException | IllegalArgumentException e) {
            throw file.error("does not give the issuer's keys: " + e.getMessage());
        }
    }

    private static Callable<JWKSet> fetchedFrom(String url) throws MalformedURLException {
        URI uri = URI.create(url);
        boolean loopback = List.of("localhost", "127.0.0.1", "[::1]").contains(String.valueOf(uri.getHost()));
        if (!"https".equals(uri.getScheme()) && !(loopback && "http".equals(uri.getScheme())))
            throw new MalformedURLException("[jwks_url] must be an https address");
        URL address = uri.toURL();
        return () -> JWKSet.load(address, FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_FETCHED_BYTES);
    }
}
