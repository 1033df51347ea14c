package io.sluice.security;

import org.jspecify.annotations.Nullable;

/** Who has sent a request. */
public record User(String name, Role role) {
    /** Everybody, in a cluster without passwords. */
    public static final User ANYONE = new User("", Role.ADMIN);

    /** Whose work this user may see: null for everybody's. */
    public @Nullable String nameUnlessAdmin() {
        return role == Role.ADMIN ? null : name;
    }
}
