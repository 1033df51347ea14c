package io.sluice.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An API key as a client holds it. The secret has 192 random bits and cannot be guessed, so one plain hash protects it as well as a
 * password's slow one would, and can be afforded for every request.
 */
public record KeySecret(String id, String secret) {
    private static final String PREFIX = "key-";
    private static final int ID_LENGTH = PREFIX.length() + 16;
    private static final int SECRET_BYTES = 24;

    /** What every {@link #encoded} key starts with. */
    public static final String ENCODED_PREFIX = "a2V5L";

    /** The generator must be a secure one, except in a simulation. */
    public static KeySecret random(RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return new KeySecret(
                PREFIX + HexFormat.of().toHexDigits(random.nextLong()),
                Base64.getUrlEncoder().encodeToString(secret));
    }

    /** Null unless it has the shape of a key. */
    public static @Nullable KeySecret decode(String encoded) {
        String text;
        try {
            text = new String(Base64.getDecoder().decode(encoded), StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException _) {
            return null;
        }
        int colon = text.indexOf(':');
        if (colon < 0) return null;
        String id = text.substring(0, colon);
        return isId(id) ? new KeySecret(id, text.substring(colon + 1)) : null;
    }

    public static boolean isId(String name) {
        if (name.length() != ID_LENGTH || !name.startsWith(PREFIX)) return false;
        for (int i = PREFIX.length(); i < ID_LENGTH; i++) {
            if (!HexFormat.isHexDigit(name.charAt(i))) return false;
        }
        return true;
    }

    /** The form that follows {@code ApiKey} in a header. It is also that of a user name and password after {@code Basic}. */
    public String encoded() {
        return Base64.getEncoder().encodeToString((id + ":" + secret).getBytes(StandardCharsets.ISO_8859_1));
    }

    public String hash() {
        return Base64.getEncoder().encodeToString(digest());
    }

    public boolean opens(ApiKey key) {
        return MessageDigest.isEqual(digest(), Base64.getDecoder().decode(key.hash()));
    }

    private byte[] digest() {
        try {
            return MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.ISO_8859_1));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    @Override
    public String toString() {
        return id;
    }
}
