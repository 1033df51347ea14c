package io.sluice.tool.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Sends a bulk once, and finds out when that try can no longer be applied. A node runs a write to its end whether or not the
 * client still listens, so a try that is given up keeps its connection: only its answer shows that it is over.
 */
record Tries(Connection connection, Duration patience) implements BulkSender.Cluster {
    /** Nothing of a request begins over 30 s after it reached its node, or 2 s more at a primary. */
    private static final long HELD_SECONDS = 35;

    private static final int GATEWAY_TIMEOUT = 504;
    private static final long LOOK_EVERY_MILLIS = 200;

    /** @param end completes with true once the try is over, or with false if that cannot be known */
    record Try(Reply reply, Supplier<CompletableFuture<Boolean>> end) {}

    @Override
    public Reply read(Request request) {
        return connection.client().call(request);
    }

    @Override
    public Try write(Request bulk) throws InterruptedException {
        Endpoint node = connection.client().any();
        Duration listening = bulk.timeout().plus(patience);
        CompletableFuture<Reply> answer = connection
                .client()
                .sendOnce(node, bulk.within(listening))
                .toCompletionStage()
                .toCompletableFuture();
        return new Try(
                await(answer, node, bulk.timeout()), () -> answer.thenCompose(reply -> end(node, reply, listening)));
    }

    private Reply await(CompletableFuture<Reply> answer, Endpoint node, Duration limit) throws InterruptedException {
        Instant deadline = Instant.now().plus(limit);
        while (true) {
            try {
                return answer.get(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                if (connection.liveness().hasBetterThan(node) || Instant.now().isAfter(deadline))
                    return Reply.silence(node);
            } catch (ExecutionException e) {
                throw new AssertionError("a client's futures never fail", e);
            }
        }
    }

    private CompletableFuture<Boolean> end(Endpoint node, Reply reply, Duration listening) {
        if (reply.timedOut() || reply.status() == GATEWAY_TIMEOUT) return completedFuture(false);
        if (leavesNoDoubt(reply)) return completedFuture(true);
        return connection
                .liveness()
                .isAwakeOrGone(node, listening)
                .thenApplyAsync(awake -> awake, CompletableFuture.delayedExecutor(HELD_SECONDS, TimeUnit.SECONDS));
    }

    private static boolean leavesNoDoubt(Reply reply) {
        if (Reply.hadNoEffect(reply.status())) return true;
        try {
            JsonNode answer = reply.read(JsonNode.class);
            if (!reply.ok()) return wasNotSaved(answer);
            return answer.path("items")
                    .valueStream()
                    .flatMap(JsonNode::valueStream)
                    .allMatch(item -> item.path("status").asInt() < 500 || wasNotSaved(item));
        } catch (IOException notAnAnswer) {
            return false;
        }
    }

    private static boolean wasNotSaved(JsonNode failure) {
        String reason = failure.at("/error/reason").asText();
        // One that is in doubt goes on to quote its last attempt's problem.
        return reason.contains("was not saved") && !reason.contains("may have been saved");
    }
}
