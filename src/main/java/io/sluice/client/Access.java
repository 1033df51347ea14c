package io.sluice.client;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** How to be let in: an Authorization header, and a certificate authority to trust in place of the system's. */
public record Access(
        @Nullable String authorization, @Nullable Path certificateAuthority) {

    public static String basic(String user, String password) {
        return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public String toString() {
        return "Access[secret]";
    }
}
