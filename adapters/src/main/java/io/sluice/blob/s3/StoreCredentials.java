package io.sluice.blob.s3;

import io.sluice.security.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** The key pair that a store and its clients share. It comes from a file or the environment, never a command line. */
public record StoreCredentials(String accessKey, String secretKey) {
    public static final String ACCESS_KEY = "SLUICE_STORE_ACCESS_KEY";
    public static final String SECRET_KEY = "SLUICE_STORE_SECRET_KEY";

    /** The SDK signs every request, even to a store that checks nothing. */
    static final StoreCredentials PLACEHOLDER = new StoreCredentials("sluice", "sluice-placeholder");

    /** Reads NAME=value lines from the file, or without one the environment. Empty if that sets neither name. */
    public static Optional<StoreCredentials> load(@Nullable Path file, Map<String, String> environment) {
        Map<String, String> values = file == null ? environment : read(file);
        String accessKey = values.getOrDefault(ACCESS_KEY, "");
        String secretKey = values.getOrDefault(SECRET_KEY, "");
        if (file == null && accessKey.isEmpty() && secretKey.isEmpty()) return Optional.empty();
        if (accessKey.isEmpty() || secretKey.isEmpty()) {
            throw new IllegalArgumentException(
                    (file == null ? "the environment" : file) + " must set both " + ACCESS_KEY + " and " + SECRET_KEY);
        }
        return Optional.of(new StoreCredentials(accessKey, secretKey));
    }

    public static StoreCredentials of(Security security) {
        return new StoreCredentials(security.storeAccessKey(), security.storeSecretKey());
    }

    public AwsCredentialsProvider provider() {
        return StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey));
    }

    /** The Authorization header of the store's admin calls. */
    public String basicAuthorization() {
        return Security.basicAuthorization(accessKey, secretKey);
    }

    @Override
    public String toString() {
        return accessKey + ":***";
    }

    private static Map<String, String> read(Path file) {
        Map<String, String> values = new HashMap<>();
        try {
            for (String line :
                    Files.readString(file).replace("\uFEFF", "").lines().toList()) {
                String[] pair = line.split("=", 2);
                if (pair.length == 2) values.put(pair[0].strip(), unquoted(pair[1].strip()));
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read the store credentials: " + e, e);
        }
        return values;
    }

    /** A shell or systemd may read the same file, and both drop quotes around a value. */
    private static String unquoted(String value) {
        return value.matches("\".*\"|'.*'") ? value.substring(1, value.length() - 1) : value;
    }
}
