package io.sluice.security;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The folder that {@code sluice secure} writes. A file is read when it is asked for, so each machine needs only the
 * files that its processes use.
 */
public record Security(Path directory) {
    static final String AUTHORITY = "ca.pem";
    static final String IDENTITY = "identity.pem";
    static final String USERS = "users";
    static final String PASSWORDS = "passwords";
    static final String STORE_KEYS = "store-keys";
    static final String JWT = "jwt.json";

    public Security {
        directory = directory.toAbsolutePath();
    }

    /** The certificate of the cluster's own authority, in PEM. */
    public Path authorityFile() {
        return existing(AUTHORITY);
    }

    /** The key and certificate that every process of the cluster shows, as a server and as a client, in one PEM file. */
    public Path identityFile() {
        return existing(IDENTITY);
    }

    /** With the file's bytes and not its path, since Vert.x ignores an update to options that are equal. */
    public KeyCertOptions keyCertOptions() {
        Buffer pem = Buffer.buffer(text(identityFile()));
        return new PemKeyCertOptions().setKeyValue(pem).setCertValue(pem);
    }

    public FileWatch watchCertificates(Runnable load) {
        return new FileWatch(List.of(directory.resolve(IDENTITY), directory.resolve(AUTHORITY)), load);
    }

    /** A file with no users is refused, since that is what one looks like while it is being copied. */
    public FileWatch watchUsers(Consumer<Users> load) {
        return new FileWatch(List.of(directory.resolve(USERS)), () -> {
            Users users = users();
            if (users.isEmpty()) throw new IllegalArgumentException(directory.resolve(USERS) + " has no users");
            load.accept(users);
        });
    }

    /** The file is optional, and the consumer is given null while there is none. */
    public FileWatch watchJwt(Consumer<@Nullable JwtSettings> load) {
        Path file = directory.resolve(JWT);
        return new FileWatch(
                List.of(file),
                () -> load.accept(
                        Files.exists(file) ? JwtSettings.parse(text(file).getBytes(StandardCharsets.UTF_8)) : null));
    }

    /** Trusts the cluster's authority and no other. */
    public TrustManager[] trustManagers() {
        return TrustedCertificates.read(authorityFile());
    }

    /** For a client that checks the cluster's certificate and shows none. */
    public SSLContext clientContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no TLS", e);
        }
    }

    public Users users() {
        return Users.parse(entries(USERS));
    }

    /** The password that {@code sluice secure} made up for a user. Only clients need its file. */
    public String password(String user) {
        return entry(PASSWORDS, user);
    }

    /** The value of an {@code Authorization} header for that user. */
    public String authorization(String user) {
        return basicAuthorization(user, password(user));
    }

    public static String basicAuthorization(String user, String password) {
        return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8));
    }

    public String storeAccessKey() {
        return entry(STORE_KEYS, "access-key");
    }

    public String storeSecretKey() {
        return entry(STORE_KEYS, "secret-key");
    }

    private String entry(String file, String name) {
        String value = entries(file).get(name);
        if (value == null) throw new IllegalArgumentException(directory.resolve(file) + " has no line for " + name);
        return value;
    }

    /** Lines of {@code name:value}. An error gives the line's number and never its text, which may be a secret. */
    Map<String, String> entries(String file) {
        Path path = existing(file);
        List<String> lines = text(path).lines().map(String::strip).toList();
        Map<String, String> entries = new LinkedHashMap<>();
        for (int i = 0; i < lines.size(); i++) {
            if (lines.get(i).isEmpty() || lines.get(i).startsWith("#")) continue;
            String[] parts = lines.get(i).split(":", 2);
            if (parts.length < 2 || entries.put(parts[0], parts[1]) != null) {
                throw new IllegalArgumentException(
                        path + ", line " + (i + 1) + ": expected name:value, and each name once");
            }
        }
        return entries;
    }

    private static String text(Path path) {
        try {
            return Files.readString(path).replace("\uFEFF", "");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        }
    }

    private Path existing(String file) {
        Path path = directory.resolve(file);
        if (Files.isReadable(path)) return path;
        throw new IllegalArgumentException(path + " is missing or unreadable. `sluice secure` writes it.");
    }
}
