package io.sluice.search.gather;

import io.sluice.cluster.Layout;

/** How readily a shard's searches go to its primary's copy, which would otherwise sit idle while too few replicas turn searches away. */
enum PrimaryUse {
    /** The preference alone ranks it: last, unless it says otherwise. */
    AS_PREFERRED,
    /** A replica is missing, so it takes what the others are slow with. */
    IN_RESERVE,
    /** Most replicas are missing, so it takes a full share. */
    AS_REPLICA;

    static PrimaryUse of(Layout.Assignment assignment, Preference preference) {
        int wanted = assignment.goal().replicas();
        int started = assignment.replicas().size() - assignment.loading().size();
        boolean open = preference.kind() == Preference.Kind.REPLICA_FIRST || preference.kind() == Preference.Kind.LOCAL;
        if (!open || assignment.loading().isEmpty() || started >= wanted) return AS_PREFERRED;
        return 2 * started < wanted ? AS_REPLICA : IN_RESERVE;
    }
}
