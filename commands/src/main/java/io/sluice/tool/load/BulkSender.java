package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.BulkAnswer;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sends a batch until each item is loaded or rejected for good. Every item names its id, so a resend is harmless. */
record BulkSender(Function<Request, Reply> cluster, String index, boolean versioned, Duration patience, Tally tally) {
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 5_000;

    void send(List<Item> batch) throws IOException, InterruptedException {
        List<Item> left = batch;
        Instant deadline = Instant.now().plus(patience);
        for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(MAX_PAUSE_MILLIS, pause * 2)) {
            Attempt attempt = attempt(left);
            if (attempt.left().isEmpty()) return;
            if (attempt.left().size() < left.size()) deadline = Instant.now().plus(patience);
            left = attempt.left();
            if (Instant.now().isAfter(deadline))
                throw new IOException("gave up on line " + left.getFirst().line() + " after " + patience.toSeconds()
                        + " s: " + attempt.reason());
            tally.retried.add(left.size());
            Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause));
        }
    }

    /** The items to send again, and why. */
    private record Attempt(List<Item> left, String reason) {}

    private Attempt attempt(List<Item> items) throws IOException, InterruptedException {
        String path = "/" + Connection.segment(index) + "/_bulk?filter_path=items.*.status,items.*.error";
        Reply reply = cluster.apply(
                Request.of("POST", path, items.stream().map(Item::action).collect(Collectors.joining())));
        if (reply.ok()) return sort(items, BulkAnswer.itemsOf(reply, items.size()));
        if (reply.mayPass()) return new Attempt(items, Connection.explain(reply));
        if (reply.status() != 400 && reply.status() != 413) throw new IOException(Connection.explain(reply));
        // One item, such as one with too long an id, can have a whole bulk refused. Halving finds it.
        if (items.size() == 1) {
            tally.reject(items.getFirst().line(), Connection.explain(reply));
        } else {
            send(items.subList(0, items.size() / 2));
            send(items.subList(items.size() / 2, items.size()));
        }
        return new Attempt(List.of(), "");
    }

    private Attempt sort(List<Item> items, List<BulkAnswer.Item> results) throws IOException {
        List<Item> left = new ArrayList<>();
        String lastReason = "";
        for (int i = 0; i < items.size(); i++) {
            int status = results.get(i).status();
            JsonNode error = results.get(i).error();
            if (error == null) tally.loaded.increment();
            else if (status == 409 && versioned) tally.skipped.increment();
            else if (error.path("type").asText().contains("index_")) throw new IOException(describe(error));
            else if (!Reply.mayPass(status)) tally.reject(items.get(i).line(), describe(error));
            else {
                left.add(items.get(i));
                lastReason = describe(error);
            }
        }
        return new Attempt(left, lastReason);
    }

    private static String describe(JsonNode error) {
        return error.path("reason").asText() + (error.has("caused_by") ? ": " + describe(error.path("caused_by")) : "");
    }
}
