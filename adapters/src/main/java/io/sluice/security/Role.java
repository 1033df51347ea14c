package io.sluice.security;

import java.util.Locale;

/** What a user may do. Each role includes those before it. */
public enum Role {
    /** Search, get, and look at indices and health. */
    READ,
    /** Also change documents. */
    WRITE,
    /** Also change indices, aliases and placement. */
    ADMIN;

    public boolean includes(Role other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
