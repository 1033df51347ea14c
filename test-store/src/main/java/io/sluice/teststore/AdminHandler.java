package io.sluice.teststore;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.Failures;
import io.sluice.json.Json;
import io.sluice.teststore.fault.FaultInjector;
import io.sluice.teststore.fault.FaultRule;
import io.sluice.teststore.protocol.S3Exchange;
import io.sluice.teststore.protocol.S3Reply;
import io.sluice.teststore.protocol.SignatureVerifier;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The calls under {@code /_admin/}, which no fault touches and no total counts. Each covers the whole group. */
final class AdminHandler {
    /** The calls that members make to each other, which go no further. */
    static final String MEMBER_DEMAND = "/_admin/member/demand";

    private static final String MEMBER_STATS = "/_admin/member/stats";
    private static final String MEMBER_FAULTS = "/_admin/member/faults";
    private static final int MAX_BODY_BYTES = 1 << 20;

    private final FaultInjector faults;
    private final Statistics statistics;
    private final CapShare share;
    private final StorePeers peers;
    private final @Nullable SignatureVerifier authenticator;

    AdminHandler(
            FaultInjector faults,
            Statistics statistics,
            CapShare share,
            StorePeers peers,
            @Nullable SignatureVerifier authenticator) {
        this.faults = faults;
        this.statistics = statistics;
        this.share = share;
        this.peers = peers;
        this.authenticator = authenticator;
    }

    void handle(S3Exchange exchange) throws IOException {
        try {
            exchange.send(answer(exchange));
        } catch (IllegalArgumentException e) {
            exchange.send(error(400, String.valueOf(e.getMessage())));
        } catch (CompletionException e) {
            exchange.send(error(502, String.valueOf(Failures.unwrap(e).getMessage())));
        }
    }

    private S3Reply answer(S3Exchange exchange) throws IOException {
        String call = exchange.method() + " " + exchange.uri();
        if (call.equals("GET /_admin/health")) return json(200, Map.of("status", "ok"));
        if (authenticator != null && !authenticator.isAdmin(exchange)) {
            return S3Reply.of(
                    401,
                    Map.of("WWW-Authenticate", "Basic realm=\"store\""),
                    Json.toBytes(Map.of("error", "give the access key and secret key by basic authentication")));
        }
        return switch (call) {
            case "GET " + MEMBER_DEMAND -> json(200, share.demand());
            case "GET " + MEMBER_STATS -> json(200, statistics.toJson());
            case "GET /_admin/stats" -> {
                ObjectNode sum = statistics.toJson();
                peers.send("GET", MEMBER_STATS, new byte[0]).forEach(theirs -> Statistics.addTo(sum, theirs.join()));
                yield json(200, sum);
            }
            case "PUT " + MEMBER_FAULTS -> replaceFaults(exchange, false);
            case "PUT /_admin/faults" -> replaceFaults(exchange, true);
            default -> error(404, "the admin calls are GET /_admin/health, GET /_admin/stats and PUT /_admin/faults");
        };
    }

    private S3Reply replaceFaults(S3Exchange exchange, boolean everywhere) throws IOException {
        byte[] body = exchange.body().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) return error(413, "the faults may be 1 MiB at most");
        faults.replace(FaultRule.parse(body));
        if (everywhere) peers.send("PUT", MEMBER_FAULTS, body).forEach(CompletableFuture::join);
        return json(200, Map.of("acknowledged", true));
    }

    private static S3Reply error(int status, String message) {
        return json(status, Map.of("error", message));
    }

    private static S3Reply json(int status, Object body) {
        return S3Reply.of(status, Map.of("Content-Type", "application/json"), Json.toBytes(body));
    }
}
