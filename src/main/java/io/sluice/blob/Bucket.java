package io.sluice.blob;

import io.sluice.runtime.Fibers;
import java.util.function.BooleanSupplier;

/** One node's way into the bucket. Urgent and bulk requests use separate clients, so they share no connections. */
public final class Bucket {
    private final Fibers fibers;
    private final BlobStore urgent;
    private final BlobStore bulk;
    private final RequestBudget budget;
    private final StoreHealth health;

    public Bucket(Fibers fibers, BlobStore urgent, BlobStore bulk) {
        this.fibers = fibers;
        this.urgent = urgent;
        this.bulk = bulk;
        this.budget = new RequestBudget(fibers);
        this.health = new StoreHealth(fibers);
    }

    /** Requests that are retried for as long as {@code wanted} holds, and then throw {@link CancellationException}. */
    public Requests requests(Priority priority, BooleanSupplier wanted) {
        BlobStore store = priority == Priority.URGENT ? urgent : bulk;
        return new Requests(fibers, new Sender(fibers, store, budget, health, priority, wanted), null);
    }

    public RequestBudget budget() {
        return budget;
    }

    public StoreHealth health() {
        return health;
    }
}
