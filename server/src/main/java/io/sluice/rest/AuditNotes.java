package io.sluice.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;

/** What a handler tells the audit log, since a status does not say what was done. Any thread may call it. */
public interface AuditNotes {
    AuditNotes NONE = new AuditNotes() {};

    /** Puts the request into the log although its route is not audited. Later details replace earlier ones. */
    default void onDetails(ObjectNode details) {}

    /** Whether it has changed something, whatever its status will be. */
    default void onOutcome(boolean changed) {}

    /** A try of a change to the catalog is about to be sent. */
    default void onTry(Catalog before, Catalog after) {}

    /** The last try is in the bucket. */
    default void onStored() {}
}
