package io.sluice.tool.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.tool.Progress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class BulkSenderTest {
    private static final String BUSY = "{\"index\":{\"status\":429,\"error\":{\"reason\":\"busy\"}}}";
    private static final String DONE = "{\"index\":{\"status\":201}}";
    private static final List<BulkSender.Action> ITEMS = List.of(
            new BulkSender.Action(1, "1", "a"), new BulkSender.Action(2, "2", "b"), new BulkSender.Action(3, "3", "c"));

    private final LoadCounts tally = new LoadCounts(new Progress());
    private final List<String> sent = new ArrayList<>();

    @Test
    void sendsAgainOnlyWhatWasTurnedAway() throws Exception {
        Iterator<Reply> replies = List.of(reply(429, "{}"), items(DONE, BUSY, DONE), reply(503, "{}"), items(DONE))
                .iterator();
        var results = sender(_ -> replies.next(), Duration.ofMinutes(1)).send(ITEMS);
        assertThat(sent).containsExactly("abc", "abc", "b", "b");
        assertThat(results.values()).hasSize(3).allMatch(result -> result.refusal() == null);
    }

    @Test
    void givesUpByLineAndReason() {
        assertThatThrownBy(() ->
                        sender(_ -> items(BUSY, BUSY, BUSY), Duration.ZERO).send(ITEMS))
                .hasMessageContainingAll("line 1", "busy");
    }

    @Test
    void stopsAtOnceForTheWrongRole() {
        assertThatThrownBy(
                        () -> sender(_ -> reply(403, "{\"error\":{\"reason\":\"needs write\"}}"), Duration.ofMinutes(1))
                                .send(ITEMS))
                .hasMessage("needs write");
        assertThat(sent).hasSize(1);
    }

    private BulkSender sender(Function<Request, Reply> cluster, Duration patience) {
        return new BulkSender(
                new BulkSender.Cluster() {
                    @Override
                    public Reply read(Request request) {
                        return cluster.apply(request);
                    }

                    @Override
                    public Tries.Try write(Request bulk) {
                        sent.add(bulk.body());
                        return new Tries.Try(read(bulk), () -> CompletableFuture.completedFuture(true));
                    }
                },
                "items",
                patience,
                tally,
                new TriesInDoubt(_ -> {}));
    }

    private static Reply items(String... results) {
        return reply(200, "{\"items\":[" + String.join(",", results) + "]}");
    }

    private static Reply reply(int status, String body) {
        return new Reply(status, body.getBytes(StandardCharsets.UTF_8));
    }
}
