package io.sluice.access;

import java.util.Locale;

/** What may be done to the things that belong to no one index. */
public enum ClusterPrivilege {
    /** Look at nodes, metrics, templates and snapshots, and so at the metadata of every index. */
    MONITOR,
    MANAGE_OWN_API_KEY,
    /** Everything. A template, a restore or a key can reach any index, so nothing less would be true. */
    ALL;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
