package io.sluice.access;

import io.sluice.schema.Tag;

/**
 * What a request, or the job that it has started, may change in the catalog.
 *
 * @param indices those that it may create, change or delete
 * @param aliases the names of the aliases that it may change, and of every index behind those
 * @param schedules whether it may set when snapshots are taken and deleted, as only an admin may
 */
public record Rights(
        @Tag(1) Scope indices,
        @Tag(2) Scope aliases,
        @Tag(3) boolean schedules) {
    public static final Rights ALL = new Rights(Scope.ALL, Scope.ALL, true);

    public static Rights of(Grants grants, Scope indices) {
        return new Rights(indices, grants.scope(IndexPrivilege.MANAGE), grants.has(ClusterPrivilege.ALL));
    }
}
