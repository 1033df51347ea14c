package io.sluice.client;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How to be let in: an Authorization header, and a certificate authority to trust in place of the system's. */
public record Access(
        @Nullable String authorization, @Nullable Path certificateAuthority) {

    @Override
    public String toString() {
        return "Access[secret]";
    }
}
