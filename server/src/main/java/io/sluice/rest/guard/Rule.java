package io.sluice.rest.guard;

import io.sluice.access.ClusterPrivilege;
import io.sluice.access.Grants;
import io.sluice.access.IndexPrivilege;
import io.sluice.access.Scope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a key or token needs for a route.
 *
 * @param indices the privileges that it needs for every index that the request reaches. With none, it reaches none
 */
public record Rule(@Nullable ClusterPrivilege cluster, List<IndexPrivilege> indices, Names names) {
    /** How the route reads the {@code index} and {@code target} of its path. */
    public enum Names {
        /** As a list, whose wildcards pass over what the sender may not reach. */
        NARROWED,
        /** As a list that also acts on names which do not exist yet, so that all of a pattern must be the sender's. */
        WHOLE_PATTERNS,
        /** Each as one name. */
        SINGLE,
        /** The same, and its body may give a new index aliases. */
        SINGLE_WITH_ALIASES
    }

    Scope scopeOf(Grants grants) {
        Scope scope = indices.isEmpty() ? Scope.NOTHING : Scope.ALL;
        for (IndexPrivilege privilege : indices) scope = scope.and(grants.scope(privilege));
        return scope;
    }
}
