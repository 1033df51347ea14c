package io.sluice.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Write;
import io.sluice.client.Access;
import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Topology;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The audit of one copy, on a server that gives every search the same answer. */
class AuditTest {
    private final Vertx vertx = Vertxes.start();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @Test
    void aCopyWithAnItemTwiceIsWrong() throws Exception {
        Audit.Findings findings = audit(200, """
                {"_shards": {"total": 1, "successful": 1}, "hits": {"total": {"value": 2, "relation": "eq"},
                 "hits": [{"_id": "7", "_source": {}}, {"_id": "7", "_source": {}}]}}""");

        assertThat(findings.wrong()).containsExactly("shard 0 on a: it has item 7 twice");
        assertThat(findings.unreadable()).isEmpty();
    }

    @Test
    void aCopyThatRefusesIsUnreadable() throws Exception {
        Audit.Findings findings = audit(503, "stale");

        assertThat(findings.wrong()).isEmpty();
        assertThat(findings.unreadable()).containsExactly("shard 0 on a: HTTP 503 stale");
    }

    private Audit.Findings audit(int status, String answer) throws Exception {
        int port = vertx.createHttpServer()
                .requestHandler(request -> {
                    switch (request.path()) {
                        case "/" -> request.response().end("{\"name\": \"a\"}");
                        case "/_cat/shards/items" -> request.response().end("""
                                [{"shard": "0", "prirep": "p", "state": "STARTED", "node": "a"}]""");
                        default -> request.response().setStatusCode(status).end(answer);
                    }
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Client client = new Client(
                vertx, List.of(new Endpoint(URI.create("http://127.0.0.1:" + port))), new Access(null, null));
        Ledger ledger = new Ledger();
        ledger.acknowledged(Write.of(7, 1, 1, Write.Kind.WHOLE), 0);
        Marketplace market = new Marketplace(1, Marketplace.MIN_ITEMS, 1);
        return new Audit(client, new Topology(client, "items", 1), market, ledger, true).run(Duration.ZERO);
    }
}
