package io.sluice.client;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ConnectionPoolTooBusyException;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A pool of connections to a set of endpoints. Its futures never fail: a {@link Reply} carries every outcome. Each
 * event loop should have a client of its own, and only other threads may use the blocking calls.
 */
public final class Client {
    public static final int CONNECTIONS_PER_ENDPOINT = 256;
    private static final int WAITING_PER_ENDPOINT = 8_192;
    private static final int ATTEMPTS = 3;
    private static final long LONGEST_SILENCE_MILLIS = 30_000;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Vertx vertx;
    private final HttpClient http;
    private final List<Endpoint> endpoints;
    private final Access access;
    private volatile @Nullable Endpoint usual;

    public Client(Vertx vertx, List<Endpoint> endpoints, Access access) {
        // The pool scans its connections for each request, so those left by a stall should not linger.
        this(vertx, endpoints, access, CONNECTIONS_PER_ENDPOINT, Duration.ofSeconds(10));
    }

    /**
     * For many quick requests. It keeps at most so many connections to each endpoint, for long. With no such limit a short stall opens
     * thousands, which takes all descriptors, and their handshakes stall both ends for seconds.
     */
    public static Client forQuickRequests(Vertx vertx, List<Endpoint> endpoints, Access access, int connections) {
        return new Client(vertx, endpoints, access, connections, Duration.ofHours(1));
    }

    private Client(Vertx vertx, List<Endpoint> endpoints, Access access, int connections, Duration keepAlive) {
        HttpClientOptions options =
                new HttpClientOptions().setConnectTimeout(2_000).setKeepAliveTimeout((int) keepAlive.toSeconds());
        Path authority = access.certificateAuthority();
        if (authority != null) options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
        PoolOptions pool = new PoolOptions().setHttp1MaxSize(connections).setMaxWaitQueueSize(WAITING_PER_ENDPOINT);
        this.http = vertx.httpClientBuilder()
                .with(options)
                .with(pool)
                // A request on the connection gets the failure too, and without a handler it is also logged.
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
        this.vertx = vertx;
        this.endpoints = endpoints;
        this.access = access;
    }

    public List<Endpoint> endpoints() {
        return endpoints;
    }

    /** Sends to the preferred endpoint if it is up, or else to any, and moves on from one that is dead. */
    public Future<Reply> send(@Nullable Endpoint preferred, Request request) {
        return attempt(preferred != null && preferred.up ? preferred : any(), request, ATTEMPTS);
    }

    /** For a question that is repeated and makes its node call every other: one node does that, on open connections. */
    public Future<Reply> sendToUsual(Request request) {
        if (usual == null || !usual.up) usual = any();
        return send(usual, request);
    }

    public Reply call(Request request) {
        return send(null, request).await();
    }

    /** Calls until the answer is final, waiting out overload and failovers for some minutes. */
    public Reply callPatiently(Request request) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            Reply reply = call(request);
            if (!reply.mayPass() || Instant.now().isAfter(deadline)) return reply;
            Thread.sleep(500);
        }
    }

    public Future<Reply> sendOnce(Endpoint endpoint, Request request) {
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.valueOf(request.method()))
                .setHost(endpoint.host)
                .setPort(endpoint.port)
                .setSsl(endpoint.tls)
                .setURI(request.path())
                .setTimeout(request.timeout().toMillis());
        long askedNanos = System.nanoTime();
        return http.request(options).transform(opened -> {
            long waitNanos = System.nanoTime() - askedNanos;
            Future<Reply> reply = opened.succeeded()
                    ? exchange(opened.result(), request).otherwise(failure -> failed(endpoint, failure, true))
                    : Future.succeededFuture(failed(endpoint, opened.cause(), false));
            return reply.map(answer -> answer.afterWaiting(waitNanos));
        });
    }

    private Future<Reply> attempt(Endpoint endpoint, Request request, int attemptsLeft) {
        return sendOnce(endpoint, request).compose(reply -> {
            boolean dead = reply.status() == Reply.UNREACHABLE || reply.status() == Reply.BROKEN;
            if (dead) endpoint.up = false;
            boolean unsent = reply.status() == Reply.UNREACHABLE;
            // Any number of endpoints may be down, and each is found to be so only once.
            int left = unsent && any().up ? attemptsLeft : attemptsLeft - 1;
            boolean again = dead && left > 0 && (request.repeatable() || unsent);
            return again ? attempt(any(), request, left) : Future.succeededFuture(reply);
        });
    }

    private Future<Reply> exchange(HttpClientRequest opened, Request request) {
        if (access.authorization() != null) opened.putHeader(HttpHeaders.AUTHORIZATION, access.authorization());
        var answer = request.body().isEmpty()
                ? opened.send()
                : opened.putHeader(HttpHeaders.CONTENT_TYPE, "application/json").send(Buffer.buffer(request.body()));
        return answer.compose(response -> {
            long silenceMillis = Math.min(request.timeout().toMillis(), LONGEST_SILENCE_MILLIS);
            Buffer body = Buffer.buffer();
            return readInto(body, response, silenceMillis).map(_ -> new Reply(response.statusCode(), body.getBytes()));
        });
    }

    /** A request's timeout ends with the head of its answer, and a connection can fall silent after that. */
    private Future<Void> readInto(Buffer body, HttpClientResponse response, long silenceMillis) {
        AtomicInteger lengthBefore = new AtomicInteger();
        long watch = vertx.setPeriodic(silenceMillis, _ -> {
            if (lengthBefore.getAndSet(body.length()) == body.length())
                response.request().reset(0, new IOException("the answer stopped halfway"));
        });
        return response.handler(body::appendBuffer).end().andThen(_ -> vertx.cancelTimer(watch));
    }

    private static Reply failed(Endpoint endpoint, Throwable failure, boolean sent) {
        boolean slow = failure instanceof TimeoutException || failure instanceof ConnectionPoolTooBusyException;
        int beforeSending = slow ? Reply.NO_FREE_CONNECTION : Reply.UNREACHABLE;
        int afterSending = slow ? Reply.TIMED_OUT : Reply.BROKEN;
        // Every failed handshake has the same message, and the reason is in its cause.
        String reason = failure instanceof SSLException && failure.getCause() != null
                ? "TLS failed, so check the URL and --ca: " + failure.getCause().getMessage()
                : failure.getMessage();
        return Reply.failure(sent ? afterSending : beforeSending, endpoint + ": " + reason);
    }

    /** One that is up, if any is. */
    public Endpoint any() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Endpoint chosen = endpoints.get(random.nextInt(endpoints.size()));
        if (chosen.up) return chosen;
        List<Endpoint> up = endpoints.stream().filter(endpoint -> endpoint.up).toList();
        return up.isEmpty() ? chosen : up.get(random.nextInt(up.size()));
    }
}
