package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends actions until each is done or refused for good. Every action names its id, so a resend is harmless. */
record BulkSender(Function<Request, Reply> cluster, String index, Duration patience, Tally tally) {
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 5_000;

    /** What a bulk is given for one line of the input. */
    record Action(long line, String text) {}

    /**
     * @param index the one that took it, which an alias does not tell
     * @param refusal null if it was done
     */
    record Result(int status, String index, @Nullable String refusal) {
        boolean isConflict() {
            return status == 409;
        }
    }

    /** The results by line. */
    Map<Long, Result> send(List<Action> batch) throws IOException, InterruptedException {
        Map<Long, Result> results = new HashMap<>();
        List<Action> left = batch;
        for (Retries retries = new Retries(); !left.isEmpty(); ) {
            String reason = attempt(left, results);
            List<Action> sent = left;
            left = sent.stream()
                    .filter(action -> !results.containsKey(action.line()))
                    .toList();
            if (left.isEmpty()) break;
            tally.retried.add(left.size());
            retries = retries.pause(
                    left.size() < sent.size(), patience, left.getFirst().line(), reason);
        }
        return results;
    }

    /** The answer to a request that only reads, made for the sake of a line. */
    JsonNode read(long line, Request request) throws IOException, InterruptedException {
        for (Retries retries = new Retries(); ; ) {
            Reply reply = cluster.apply(request);
            if (!reply.ok() && !reply.mayPass()) throw new IOException(Connection.explain(reply));
            JsonNode failure = reply.ok() ? reply.json().findValue("error") : null;
            if (reply.ok() && failure == null) return reply.json();
            retries = retries.pause(
                    false, patience, line, failure == null ? Connection.explain(reply) : describe(failure));
        }
    }

    private record Retries(Instant since, long pauseMillis) {
        Retries() {
            this(Instant.now(), FIRST_PAUSE_MILLIS);
        }

        Retries pause(boolean progressed, Duration patience, long line, String reason)
                throws IOException, InterruptedException {
            if (!progressed && !Instant.now().isBefore(since.plus(patience)))
                throw new IOException("gave up on line " + line + " after " + patience.toSeconds() + " s: " + reason);
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
            return new Retries(progressed ? Instant.now() : since, Math.min(MAX_PAUSE_MILLIS, pauseMillis * 2));
        }
    }

    /** Adds the results that are final, and returns why the others are not. */
    private String attempt(List<Action> actions, Map<Long, Result> results) throws IOException, InterruptedException {
        String path =
                "/" + Connection.segment(index) + "/_bulk?filter_path=items.*.status,items.*.error,items.*._index";
        Reply reply = cluster.apply(
                Request.of("POST", path, actions.stream().map(Action::text).collect(Collectors.joining())));
        if (reply.ok()) return sort(actions, reply.json().path("items"), results);
        if (reply.mayPass()) return Connection.explain(reply);
        if (reply.status() != 400 && reply.status() != 413) throw new IOException(Connection.explain(reply));
        // One item, such as one with too long an id, can have a whole bulk refused. Halving finds it.
        if (actions.size() == 1) {
            results.put(actions.getFirst().line(), new Result(reply.status(), index, Connection.explain(reply)));
        } else {
            results.putAll(send(actions.subList(0, actions.size() / 2)));
            results.putAll(send(actions.subList(actions.size() / 2, actions.size())));
        }
        return "";
    }

    private static String sort(List<Action> actions, JsonNode items, Map<Long, Result> results) throws IOException {
        if (items.size() != actions.size())
            throw new IOException("a bulk of " + actions.size() + " got " + items.size() + " results");
        String lastReason = "";
        for (int i = 0; i < actions.size(); i++) {
            JsonNode item = items.get(i).elements().next();
            int status = item.path("status").asInt();
            String refusal = item.has("error") ? describe(item.path("error")) : null;
            if (item.at("/error/type").asText().contains("index_")) throw new IOException(refusal);
            if (refusal != null && Reply.mayPass(status)) lastReason = refusal;
            else
                results.put(
                        actions.get(i).line(),
                        new Result(status, item.path("_index").asText(), refusal));
        }
        return lastReason;
    }

    private static String describe(JsonNode error) {
        return error.path("reason").asText() + (error.has("caused_by") ? ": " + describe(error.path("caused_by")) : "");
    }
}
