package io.sluice.rest.guard;

import io.sluice.catalog.CatalogService;
import io.sluice.security.Security;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What a server has beside passwords. */
public record Guard(
        Gate gate, @Nullable Bearers bearers, @Nullable AuditLog audit) implements AutoCloseable {
    /** For a server that is no part of a cluster. It takes no keys, so nothing asks for its catalog. */
    public static final Guard NONE = new Guard(
            new Gate(() -> {
                throw new IllegalStateException("this server has no catalog");
            }),
            null,
            null);

    /** A node without security takes no keys and keeps no audit log. */
    public static Guard of(String node, CatalogService catalogs, @Nullable Security security, Path auditFolder) {
        if (security == null) return NONE;
        return new Guard(new Gate(catalogs::current), new Bearers(catalogs, security), new AuditLog(node, auditFolder));
    }

    @Override
    public void close() {
        if (bearers != null) bearers.close();
        if (audit != null) audit.close();
    }
}
