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
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends actions until each is done or refused for good. Every action names its id, so a resend doubles nothing. */
record BulkSender(Cluster cluster, String index, Duration patience, LoadCounts tally, TriesInDoubt doubts) {
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 5_000;

    /** The patience has run out. */
    static final class GaveUp extends IOException {
        private static final long serialVersionUID = 1;

        private GaveUp(String reason) {
            super(reason);
        }
    }

    interface Cluster {
        Reply read(Request request);

        Tries.Try write(Request bulk) throws InterruptedException;
    }

    /**
     * What a bulk is given for one line of the input.
     *
     * @param id null if the load made it up, so that nothing else writes to it
     */
    record Action(long line, @Nullable String id, String text) {}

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
        doubts.awaitThoseOn(batch);
        for (Retries retries = new Retries(); !left.isEmpty(); ) {
            Tries.Try attempt = cluster.write(bulkOf(left));
            String reason = collect(left, attempt.reply(), results);
            List<Action> sent = left;
            left = sent.stream()
                    .filter(action -> !results.containsKey(action.line()))
                    .toList();
            if (left.isEmpty()) break;
            doubts.add(left, attempt.end().get());
            tally.retried.add(left.size());
            retries = retries.pause(
                    left.size() < sent.size(), patience, left.getFirst().line(), reason);
        }
        return results;
    }

    /** The cluster would refuse the same request again. */
    static final class BadRead extends IOException {
        private static final long serialVersionUID = 1;

        private BadRead(String reason) {
            super(reason);
        }
    }

    /** The answer to a request that only reads, made for the sake of a line. */
    JsonNode read(long line, Request request) throws IOException, InterruptedException {
        for (Retries retries = new Retries(); ; ) {
            Reply reply = cluster.read(request);
            if (reply.status() == 400) throw new BadRead(Connection.explain(reply));
            if (!reply.ok() && !reply.mayPass()) throw new IOException(Connection.explain(reply));
            JsonNode answer = reply.ok() ? reply.json() : null;
            JsonNode failure = answer == null ? null : firstFailure(answer);
            if (answer != null && failure == null) return answer;
            if (failure != null && isOfTheIndex(failure)) throw new IOException(describe(failure));
            retries = retries.pause(
                    false, patience, line, failure == null ? Connection.explain(reply) : describe(failure));
        }
    }

    /** A document's own field may have the name of an error, so only their places are looked at. */
    private static @Nullable JsonNode firstFailure(JsonNode answer) {
        return answer.path("docs")
                .valueStream()
                .map(doc -> doc.get("error"))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private record Retries(Instant since, long pauseMillis) {
        Retries() {
            this(Instant.now(), FIRST_PAUSE_MILLIS);
        }

        Retries pause(boolean progressed, Duration patience, long line, String reason)
                throws IOException, InterruptedException {
            if (!progressed && !Instant.now().isBefore(since.plus(patience)))
                throw new GaveUp("gave up on line " + line + " after " + patience.toSeconds() + " s: " + reason);
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
            return new Retries(progressed ? Instant.now() : since, Math.min(MAX_PAUSE_MILLIS, pauseMillis * 2));
        }
    }

    private Request bulkOf(List<Action> actions) {
        String path =
                "/" + Connection.segment(index) + "/_bulk?filter_path=items.*.status,items.*.error,items.*._index";
        return Request.of("POST", path, actions.stream().map(Action::text).collect(Collectors.joining()));
    }

    /** Adds the results that are final, and returns why the others are not. */
    private String collect(List<Action> actions, Reply reply, Map<Long, Result> results)
            throws IOException, InterruptedException {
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
            if (isOfTheIndex(item.path("error"))) throw new IOException(refusal);
            if (refusal != null && Reply.mayPass(status)) lastReason = refusal;
            else
                results.put(
                        actions.get(i).line(),
                        new Result(status, item.path("_index").asText(), refusal));
        }
        return lastReason;
    }

    /** Such as that it is missing or closed, which no retry mends. */
    private static boolean isOfTheIndex(JsonNode error) {
        return error.path("type").asText().contains("index_");
    }

    private static String describe(JsonNode error) {
        return error.path("reason").asText() + (error.has("caused_by") ? ": " + describe(error.path("caused_by")) : "");
    }
}
