package io.sluice.bench;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.bench.verify.Ledger;
import io.sluice.client.BulkAnswer;
import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends bulks, and enters what became of each write in the ledger. It runs on one event loop. */
final class UpdateLane {
    private final Client client;
    private final BenchIndex index;
    private final Marketplace market;
    private final Ledger ledger;
    /** For each shard that has not acknowledged anything since a write to it was due, when that was. */
    private final Map<Integer, Long> waitingSince = new HashMap<>();

    UpdateLane(Client client, BenchIndex index, Marketplace market, Ledger ledger) {
        this.client = client;
        this.index = index;
        this.market = market;
        this.ledger = ledger;
    }

    Future<?> send(List<Write> writes, long dueNanos, Meter meter) {
        return send(null, writes, dueNanos, meter);
    }

    Future<?> send(@Nullable Endpoint preferred, List<Write> writes, long dueNanos, Meter meter) {
        if (writes.isEmpty()) return Future.succeededFuture();
        meter.count(Count.UPDATES_SENT, dueNanos, writes.size());
        for (Write write : writes) waitingSince.putIfAbsent(market.shardOfItem(write.item()), dueNanos);
        return client.send(preferred, index.bulk(Write.bulkBody(market, writes)).atMostOnce())
                .andThen(reply -> answered(writes, reply.result(), dueNanos, meter));
    }

    /** A shard that never came back has a gap too. */
    void endGaps(long endNanos, Meter meter) {
        waitingSince.values().forEach(since -> meter.time(Timing.WRITE_GAP, since, endNanos - since));
        waitingSince.clear();
    }

    private void answered(List<Write> writes, Reply reply, long dueNanos, Meter meter) {
        long now = System.nanoTime();
        List<BulkAnswer.Item> items;
        try {
            items = BulkAnswer.itemsOf(reply, writes.size());
        } catch (IOException e) {
            if (reply.ok()) meter.wrong("malformed answer to a bulk: " + e.getMessage());
            else meter.error("bulk", reply.status(), reply::summary);
            writes.forEach(write -> failed(write, reply.status(), dueNanos, meter));
            return;
        }
        int acknowledged = 0;
        for (int i = 0; i < items.size(); i++) {
            if (settle(writes.get(i), items.get(i), dueNanos, now, meter)) acknowledged++;
        }
        if (acknowledged == 0) return;
        meter.count(Count.UPDATES_ACKNOWLEDGED, dueNanos, acknowledged);
        meter.time(Timing.ACK, dueNanos, now - dueNanos);
        if (writes.size() == UpdateStream.FEED_SIZE) meter.time(Timing.ACK_FEED, dueNanos, now - dueNanos);
    }

    private boolean settle(Write write, BulkAnswer.Item item, long dueNanos, long now, Meter meter) {
        if (item.error() != null) {
            // Only items that are never deleted get partial updates.
            if (item.status() == 404) meter.wrong("item " + write.item() + " is missing: " + item.error());
            else meter.error("bulk item", item.status(), () -> String.valueOf(item.error()));
            failed(write, item.status(), dueNanos, meter);
            return false;
        }
        if (item.sequenceNumber() == null)
            meter.wrong("the acknowledgment of item " + write.item() + " has no _seq_no");
        else ledger.acknowledged(write, item.sequenceNumber());
        Long since = waitingSince.remove(market.shardOfItem(write.item()));
        if (since != null) meter.time(Timing.WRITE_GAP, since, now - since);
        return true;
    }

    private void failed(Write write, int status, long dueNanos, Meter meter) {
        meter.count(status == 429 ? Count.UPDATES_REFUSED : Count.UPDATES_FAILED, dueNanos, 1);
        if (!Reply.hadNoEffect(status)) ledger.outcomeUnknown(write);
    }
}
