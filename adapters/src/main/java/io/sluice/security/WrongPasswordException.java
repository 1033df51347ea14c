package io.sluice.security;

import io.sluice.access.Refusals;
import io.sluice.error.SluiceException;
import org.jspecify.annotations.Nullable;

/** Its sender is not told whether the user exists, but the audit log is. */
public final class WrongPasswordException extends SluiceException {
    private static final long serialVersionUID = 1;

    private final @Nullable String user;

    WrongPasswordException(@Nullable String user) {
        super(401, Refusals.TYPE, "wrong user name or password");
        this.user = user;
    }

    /** Null if there is no such user. */
    public @Nullable String user() {
        return user;
    }
}
