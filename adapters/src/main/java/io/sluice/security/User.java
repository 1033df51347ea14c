package io.sluice.security;

import io.sluice.access.ClusterPrivilege;
import io.sluice.access.Grants;
import io.sluice.access.Scope;
import org.jspecify.annotations.Nullable;

/**
 * Who has sent a request.
 *
 * @param name a user's name, an API key's id, or {@code jwt:} and a token's subject. Tasks and views belong to it
 * @param role only of a user with a password
 * @param keyName what the maker of an API key has called it
 * @param keyMaker who has made that key
 * @param scope the names that this request may reach
 */
public record User(
        String name,
        @Nullable Role role,
        @Nullable String keyName,
        @Nullable String keyMaker,
        Grants grants,
        Scope scope) {
    /** Everybody, in a cluster without passwords. */
    public static final User ANYONE = new User("", Role.ADMIN);

    public User(String name, Role role) {
        this(name, role, null, null, role.grants(), Scope.ALL);
    }

    /** The holder of a key or token, who reaches no index until a route's rule has said which privileges count. */
    public static User holding(String name, @Nullable String keyName, @Nullable String keyMaker, Grants grants) {
        return new User(name, null, keyName, keyMaker, grants, Scope.NOTHING);
    }

    public User within(Scope names) {
        return new User(name, role, keyName, keyMaker, grants, names);
    }

    public boolean isAdmin() {
        return grants.has(ClusterPrivilege.ALL);
    }

    /** Whose work this user may see: null for everybody's. */
    public @Nullable String nameUnlessAdmin() {
        return isAdmin() ? null : name;
    }
}
