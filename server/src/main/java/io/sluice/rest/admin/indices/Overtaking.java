package io.sluice.rest.admin.indices;

import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import java.util.function.BooleanSupplier;

/**
 * Guards the end of a restore, which may need more time than a request has. A client that has given it up may have restored, moved or deleted the
 * same things through another node. So the restore then ends only if the catalog has had no change but its own start.
 */
final class Overtaking {
    private final BooleanSupplier clientWaits;
    private volatile long awaitedVersion;

    Overtaking(Catalog atArrival, BooleanSupplier clientWaits) {
        this.clientWaits = clientWaits;
        this.awaitedVersion = atArrival.version();
    }

    /** Call it with each catalog that the restore is about to change. */
    void requireNone(Catalog catalog) {
        if (clientWaits.getAsBoolean()) awaitedVersion = catalog.version();
        else if (catalog.version() > awaitedVersion + 1)
            throw new SluiceException(
                    503,
                    "snapshot_restore_exception",
                    "nothing was restored: the client may have given the request up, and other changes have been made since");
    }
}
