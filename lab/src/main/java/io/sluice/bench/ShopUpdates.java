package io.sluice.bench;

import io.sluice.bench.shop.Merchants;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopWrite;
import io.sluice.bench.shop.model.WriteHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Sends a catalog's updates one bulk at a time, so that their order is known, and keeps their history. One thread at a time uses it. */
final class ShopUpdates {
    private static final int LARGEST_BULK = 1_000;
    private static final int USUAL_BULK = 20;

    final WriteHistory history;
    private final ShopIndex index;
    private final ShopIndex.Making making;
    private final Merchants merchants;
    private final PatientBulks<ShopWrite> bulks;
    private int written;

    /** It first finishes the updates of a run that was cut short. */
    ShopUpdates(ShopIndex index, ShopIndex.Making making, ShopCatalog catalog)
            throws IOException, InterruptedException {
        this.index = index;
        this.making = making;
        this.history = new WriteHistory(catalog);
        this.merchants = new Merchants(catalog);
        this.bulks = index.bulks(catalog);
        this.written = making.written();
        history.add(merchants.next(written), WriteHistory.LONG_AGO, WriteHistory.LONG_AGO);
        sendAtOnce(making.planned() - written, true);
    }

    /** Comes before those updates are sent. */
    void plan(int updates) throws IOException, InterruptedException {
        index.note(making.withWrites(written, written + updates, bulks.doubled()));
    }

    /** They are visible when it returns. */
    void age(int updates) throws IOException, InterruptedException {
        if (updates > 0) plan(updates);
        sendAtOnce(updates, false);
    }

    private void sendAtOnce(int updates, boolean repeated) throws IOException, InterruptedException {
        for (int left = updates; left > 0; left -= LARGEST_BULK) {
            List<ShopWrite> writes = merchants.next(Math.min(left, LARGEST_BULK));
            bulks.send(writes, repeated);
            history.add(writes, WriteHistory.LONG_AGO, WriteHistory.LONG_AGO);
        }
        written += updates;
        if (updates > 0) index.refresh();
    }

    /** Returns the seconds that it took. A bulk that is slow makes the next one larger. */
    double sendSteadily(int updates, double perSecond, Duration staleness) throws IOException, InterruptedException {
        long start = System.nanoTime();
        for (int sent = 0; sent < updates; ) {
            int least = Math.min(updates - sent, USUAL_BULK);
            Pacer.sleepUntil(start + (long) ((sent + least) * 1e9 / perSecond));
            long due = (long) ((System.nanoTime() - start) * perSecond / 1e9) - sent;
            List<ShopWrite> writes = merchants.next(Math.clamp(due, least, Math.min(updates - sent, LARGEST_BULK)));
            long sentNanos = System.nanoTime();
            bulks.send(writes, false);
            history.add(writes, sentNanos, System.nanoTime() + staleness.toNanos());
            sent += writes.size();
        }
        written += updates;
        return (System.nanoTime() - start) / 1e9;
    }

    void finish() throws IOException, InterruptedException {
        plan(0);
        index.refresh();
        history.addDoubled(making.doubled() + bulks.doubled());
    }
}
