package io.sluice.catalog;

import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import java.util.concurrent.Executor;

/**
 * Counts the catalog in a node's ledger. The node cannot refuse what the cluster has stored, so {@link CatalogRoom} limits it as it is
 * changed, and here it only takes room from others. Thread-safe.
 */
public final class CatalogAccount {
    private final CatalogService catalogs;
    private final Account account;
    private Catalog counted;

    private CatalogAccount(CatalogService catalogs, MemoryLedger ledger) {
        this.catalogs = catalogs;
        this.account = ledger.account("catalog", new CatalogRoom(ledger.heapBytes()).mostBytes());
        this.counted = catalogs.current();
        account.set(ChangeBatch.heapBytes(counted));
    }

    /** The weigher has the time to weigh aliases, which the thread that tells of a change has not */
    public static void open(CatalogService catalogs, MemoryLedger ledger, Executor weigher) {
        CatalogAccount opened = new CatalogAccount(catalogs, ledger);
        catalogs.onChange(_ -> weigher.execute(opened::catchUp));
        opened.catchUp();
    }

    private synchronized void catchUp() {
        Catalog current = catalogs.current();
        account.force(ChangeBatch.growth(counted, current, ChangeBatch::heapBytes));
        counted = current;
    }
}
