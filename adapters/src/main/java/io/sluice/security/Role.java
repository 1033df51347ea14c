package io.sluice.security;

import io.sluice.access.ClusterPrivilege;
import io.sluice.access.Grants;
import io.sluice.access.IndexPrivilege;
import java.util.List;
import java.util.Locale;

/** What a user with a password may do, to every index. Each role includes those before it. */
public enum Role {
    /** Search, get, and look at indices and health. */
    READ(new Grants(List.of(ClusterPrivilege.MONITOR), List.of(Grants.Entry.forEveryName(IndexPrivilege.READ)))),
    /** Also change documents. */
    WRITE(new Grants(
            List.of(ClusterPrivilege.MONITOR),
            List.of(Grants.Entry.forEveryName(IndexPrivilege.READ, IndexPrivilege.WRITE)))),
    /** Also change indices, aliases and placement. */
    ADMIN(new Grants(List.of(ClusterPrivilege.ALL), List.of()));

    @SuppressWarnings("ImmutableEnumChecker") // Nothing changes it after its constructor.
    private final Grants grants;

    Role(Grants grants) {
        this.grants = grants;
    }

    Grants grants() {
        return grants;
    }

    public boolean includes(Role other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
