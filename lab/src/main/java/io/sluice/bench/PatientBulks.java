package io.sluice.bench;

import io.sluice.client.BulkAnswer;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Sends bulks until every operation is taken. Each must be safe to repeat. Any thread may call it. */
final class PatientBulks<W> {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Client client;
    private final String index;
    private final Function<List<W>, String> body;
    private final Duration pause;
    private final LongAdder doubled = new LongAdder();

    PatientBulks(Client client, String index, Function<List<W>, String> body, Duration pause) {
        this.client = client;
        this.index = index;
        this.body = body;
        this.pause = pause;
    }

    /** How many operations were sent again though they may have taken effect. */
    long doubled() {
        return doubled.sum();
    }

    /** @param repeated whether they may have been sent before, so that an update may come after its item's deletion */
    void send(List<W> writes, boolean repeated) throws IOException, InterruptedException {
        send(writes, repeated, (_, _) -> {});
    }

    /** The same, and it shows the listener each write that succeeds, with its answer. */
    void send(List<W> writes, boolean repeated, BiConsumer<W, BulkAnswer.Item> onTaken)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        boolean doubt = repeated;
        if (repeated) doubled.add(writes.size());
        for (List<W> left = writes; ; Thread.sleep(pause)) {
            boolean patient = Instant.now().isBefore(deadline);
            Reply reply = client.call(
                    Request.of("POST", "/" + index + "/_bulk", body.apply(left)).atMostOnce());
            if (reply.mayPass() && patient) {
                doubt |= noteDoubt(reply.status(), left.size());
                continue;
            }
            List<BulkAnswer.Item> items = BulkAnswer.itemsOf(reply, left.size());
            List<W> again = new ArrayList<>();
            for (int i = 0; i < items.size(); i++) {
                BulkAnswer.Item item = items.get(i);
                if (item.error() == null) onTaken.accept(left.get(i), item);
                if (item.error() == null || (doubt && item.status() == 404)) continue;
                if (!Reply.mayPass(item.status()) || !patient) throw new IOException("a write failed: " + item.error());
                doubt |= noteDoubt(item.status(), 1);
                again.add(left.get(i));
            }
            if (again.isEmpty()) return;
            left = again;
        }
    }

    private boolean noteDoubt(int status, int operations) {
        if (Reply.hadNoEffect(status)) return false;
        doubled.add(operations);
        return true;
    }
}
