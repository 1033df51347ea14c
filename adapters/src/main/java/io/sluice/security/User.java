package io.sluice.security;

/** Who has sent a request. */
public record User(String name, Role role) {
    /** Everybody, in a cluster without passwords. */
    public static final User ANYONE = new User("", Role.ADMIN);
}
