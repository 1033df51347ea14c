package io.sluice.access;

import java.util.Locale;

/** What may be done to the indices and aliases of some names. They are named as in Elasticsearch. */
public enum IndexPrivilege {
    /** See mappings, settings, aliases, health and statistics. Every other privilege includes it. */
    VIEW_INDEX_METADATA,
    READ,
    WRITE,
    CREATE_INDEX,
    DELETE_INDEX,
    /** Change an index's definition and aliases. It includes the two before it. */
    MANAGE;

    boolean includes(IndexPrivilege other) {
        return other == this
                || other == VIEW_INDEX_METADATA
                || (this == MANAGE && (other == CREATE_INDEX || other == DELETE_INDEX));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
