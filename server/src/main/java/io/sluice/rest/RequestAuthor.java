package io.sluice.rest;

import io.sluice.access.Rights;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeAuthor;
import io.sluice.indices.metadata.Effects;

/** A request as the author of changes to the catalog. Each is held to its rights, and goes into the audit log. */
public record RequestAuthor(Rights rights, AuditNotes audit) implements ChangeAuthor {
    public static RequestAuthor of(RestRequest request) {
        return within(request, request.user().scope());
    }

    /** For a request that changes other indices than it reads. */
    public static RequestAuthor within(RestRequest request, Scope indices) {
        return new RequestAuthor(Rights.of(request.user().grants(), indices), request.audit());
    }

    @Override
    public void review(Catalog before, Catalog after) {
        Effects.requireAllowed(rights, before, after);
        audit.onTry(before, after);
    }

    @Override
    public void onStored() {
        audit.onStored();
    }
}
