package io.sluice.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Refusals;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.rest.guard.AuditEntry;
import io.sluice.rest.guard.AuditLog;
import io.sluice.rest.guard.RouteRules;
import io.sluice.security.Role;
import io.sluice.security.User;
import io.vertx.core.http.HttpServerRequest;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows one exchange, and begins an entry of the audit log once the request turns out to need one. Its steps come one at a time. */
final class AuditTrail implements AuditNotes {
    private final @Nullable AuditLog log;
    private final Router router;
    private final HttpServerRequest http;
    private @Nullable User user;
    private volatile @Nullable AuditEntry entry;
    private boolean audited;

    AuditTrail(@Nullable AuditLog log, Router router, HttpServerRequest http) {
        this.log = log;
        this.router = router;
        this.http = http;
    }

    /** With null, the sender's key has ended while the request came in. */
    void onSender(@Nullable User sender) {
        user = sender;
    }

    void onRoute(Route route) {
        audited = log != null
                && RouteRules.isAudited(
                        route.name(), route.role(), http.method().name());
    }

    void onBegin(byte[] body) {
        if (audited) entry().onBegin(body);
    }

    @Override
    public void onDetails(ObjectNode details) {
        if (log != null) entry().onBegin(details);
    }

    @Override
    public void onOutcome(boolean changed) {
        if (log != null) entry().onOutcome(changed);
    }

    @Override
    public void onTry(Catalog before, Catalog after) {
        if (log != null) entry().onTry(before, after);
    }

    @Override
    public void onStored() {
        if (log != null) entry().onStored();
    }

    void onResult(RestResponse response) {
        if (audited) entry().onResult(response.body());
    }

    void onFailure(SluiceException failure) {
        if (log != null
                && (audited || entry != null || user == null || failure.type().equals(Refusals.TYPE)))
            entry().onFailure(failure);
    }

    void onEnd(RestResponse answer) {
        if (log == null) return;
        // A write to a single document reports its refusal as its answer, and a bulk item by item.
        boolean confined = user != null && user.role() == null;
        long denied = confined && answer.itemStatuses().length > 0
                ? Arrays.stream(answer.itemStatuses())
                        .filter(status -> status == 403)
                        .count()
                : 0;
        if (audited || entry != null || denied > 0 || (confined && answer.status() == 403))
            entry().onEnd(answer.status(), denied);
    }

    private synchronized AuditEntry entry() {
        AuditEntry known = entry;
        if (known != null) return known;
        AuditEntry made = new AuditEntry(
                Objects.requireNonNull(log),
                user,
                http.remoteAddress().host(),
                http.method().name(),
                http.getHeader(Exchange.OPAQUE_ID));
        try {
            if (router.find(http.method().name(), Uris.segments(Objects.toString(http.path(), "")))
                    instanceof Router.Found found)
                made.onRoute(
                        found.route().name(), found.variables(), found.route().role() == Role.ADMIN);
        } catch (SluiceException _) {
            // A path that cannot be decoded leads nowhere.
        }
        entry = made;
        return made;
    }
}
