package io.sluice.rest;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.sluice.http.VertxInternals;
import io.sluice.load.LoopBacklog;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.metrics.RequestMetrics;
import io.sluice.rest.guard.Guard;
import io.sluice.runtime.Clock;
import io.sluice.security.Authenticator;
import io.sluice.security.FileWatch;
import io.sluice.security.Role;
import io.sluice.security.Security;
import io.sluice.security.Users;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP port. It serves the given routes, {@code /_metrics} and {@code /_ready}. */
public final class RestServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RestServer.class);
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /**
     * The network threads that a node should have. On two cores, more than one only take turns with the searches, and wake each other
     * to pass messages on.
     */
    public static final int EVENT_LOOPS = Math.max(1, CORES - 1);

    private static final int LISTENERS = Math.min(EVENT_LOOPS, 16);
    private static final AtomicInteger SERVERS = new AtomicInteger();
    /** Until its headers are complete a request counts nowhere, and they can take 45 KB. */
    private static final long MAX_CONNECTIONS = Runtime.getRuntime().maxMemory() / (128 << 10);

    /** Common proxies allow 100. */
    static final int MAX_HEADERS = 128;

    private static final String READY = "/_ready";

    public static final Duration SHUTDOWN_GRACE = Duration.ofSeconds(10);

    /**
     * Where and how to listen.
     *
     * @param port 0 for any free one
     * @param security null for plain HTTP with no passwords
     * @param memory the budget that each request counts against
     * @param linger how long an idle connection outlasts the port
     * @param guard the server closes it
     */
    public record Options(
            String host,
            int port,
            @Nullable Security security,
            MemoryBudget memory,
            Duration linger,
            long maxConnections,
            Guard guard) {
        public Options(
                String host,
                int port,
                @Nullable Security security,
                MemoryBudget memory,
                Duration linger,
                long maxConnections) {
            this(host, port, security, memory, linger, maxConnections, Guard.NONE);
        }

        public Options(String host, int port, @Nullable Security security, MemoryBudget memory) {
            this(host, port, security, memory, Duration.ofSeconds(2), MAX_CONNECTIONS);
        }

        public Options lingering(Duration time) {
            return new Options(host, port, security, memory, time, maxConnections, guard);
        }

        public Options guardedBy(Guard other) {
            return new Options(host, port, security, memory, linger, maxConnections, other);
        }
    }

    private record Listener(HttpServer server, Context context) {
        /** It takes its turn on the event loop, behind the connections that have just been accepted. */
        Future<Void> shutdown() {
            return Future.future(done ->
                    context.runOnContext(_ -> server.shutdown(SHUTDOWN_GRACE).onComplete(done)));
        }
    }

    private final ExecutorService workers = new ThreadPoolExecutor(
            CORES,
            CORES,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(4096),
            Thread.ofPlatform().name("http-worker-", 0).daemon().factory());
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final List<FileWatch> watches = new CopyOnWriteArrayList<>();
    private final ListeningSocket socket = new ListeningSocket();
    private final OpenConnections connections;
    private final @Nullable HttpHandshakes handshakes;
    private final Pipelining pipelining;
    private final Exchange.Services services;
    private final BooleanSupplier ready;
    private final Duration linger;
    private volatile boolean closing;

    private RestServer(
            Options options,
            @Nullable Users users,
            List<Route> routes,
            PrometheusMeterRegistry registry,
            BooleanSupplier ready) {
        this.ready = ready;
        this.linger = options.linger();
        this.connections = new OpenConnections(options.maxConnections());
        this.handshakes = options.security() == null ? null : new HttpHandshakes(options.maxConnections());
        this.pipelining = new Pipelining(options.maxConnections());
        Route metrics = Route.named("metrics", Role.READ)
                .on("GET", "/_metrics")
                .to(_ -> CompletableFuture.supplyAsync(() -> scrape(registry), workers));
        MemoryBudget budget = options.memory();
        Gauge.builder("sluice.request.memory.used.bytes", budget::usedBytes).register(registry);
        Gauge.builder("sluice.request.memory.limit.bytes", budget::limitBytes).register(registry);
        FunctionCounter.builder("sluice.request.memory.refusals", budget, MemoryBudget::refusals)
                .register(registry);
        services = new Exchange.Services(
                new Router(RouteListing.addedTo(
                        Stream.concat(routes.stream(), Stream.of(metrics)).toList())),
                users == null ? null : new Authenticator(users),
                options.guard(),
                budget,
                workers,
                new RequestMetrics(registry),
                new SocketSweeps(),
                ConcurrentHashMap.newKeySet());
    }

    /**
     * Returns once it listens.
     *
     * @param ready whether a load balancer should send requests here. It must not block.
     */
    public static RestServer start(
            Vertx vertx, Options options, List<Route> routes, PrometheusMeterRegistry registry, BooleanSupplier ready)
            throws IOException {
        Security security = options.security();
        RestServer server = start(vertx, options, security == null ? null : security.users(), routes, registry, ready);
        if (security != null) server.follow(security);
        return server;
    }

    private void follow(Security security) {
        watches.add(security.watchUsers(Objects.requireNonNull(services.authenticator())::replaceUsers));
        watches.add(security.watchCertificates(() -> {
            ServerSSLOptions tls = secured(new HttpServerOptions(), security).getSslOptions();
            Future.all(listeners.stream()
                            .map(listener -> listener.server().updateSSLOptions(tls))
                            .toList())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }));
    }

    /** The same for other users than the security folder's. With none, everybody is an admin. */
    public static RestServer start(
            Vertx vertx,
            Options options,
            @Nullable Users users,
            List<Route> routes,
            PrometheusMeterRegistry registry,
            BooleanSupplier ready)
            throws IOException {
        RestServer server = new RestServer(options, users, routes, registry, ready);
        HttpServerOptions http = httpOptions(options);
        SocketAddress address = options.port() == 0
                ? SocketAddress.sharedRandomPort(SERVERS.incrementAndGet(), options.host())
                : SocketAddress.inetSocketAddress(options.port(), options.host());
        // Each instance gets an event loop, and Vert.x deals the port's connections out among them.
        Supplier<Deployable> listener = () -> context -> server.listen(context, http, address);
        try {
            vertx.deployVerticle(listener, new DeploymentOptions().setInstances(LISTENERS))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            server.close();
            throw new IOException("cannot listen for HTTP on " + options.host() + ":" + options.port(), e.getCause());
        }
        return server;
    }

    private static HttpServerOptions httpOptions(Options options) {
        HttpServerOptions http = new HttpServerOptions()
                .setAcceptBacklog(4096)
                .setTcpKeepAlive(true)
                .setHttp2ClearTextEnabled(false)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setMaxInitialLineLength(16 << 10)
                .setMaxHeaderSize(16 << 10)
                .setMaxChunkSize(64 << 10)
                .setCompressionSupported(true)
                .setCompressionLevel(1);
        Security security = options.security();
        return security == null ? http : secured(http, security);
    }

    private static HttpServerOptions secured(HttpServerOptions http, Security security) {
        if (OpenSSLEngineOptions.isAvailable()) http.setSslEngineOptions(new OpenSSLEngineOptions());
        return http.setSsl(true).setUseAlpn(false).setKeyCertOptions(security.keyCertOptions());
    }

    private Future<?> listen(Context context, HttpServerOptions options, SocketAddress address) {
        Executor loop = task -> context.runOnContext(_ -> task.run());
        LoopBacklog backlog = LoopBacklog.watchThisThread(loop);
        ScheduledExecutorService timer = VertxInternals.loopOf(context);
        LoopStalls loopStalls = new LoopStalls(
                Clock.SYSTEM, (millis, tick) -> timer.schedule(tick, millis, TimeUnit.MILLISECONDS), BootClock::millis);
        SocketSweeps.Loop swept = services.sweeps().add(task -> Exchange.afterNextPoll(context, task));
        HttpServer server = context.owner()
                .createHttpServer(options)
                .connectionHandler(connection -> {
                    connections.onOpened(context.owner(), connection);
                    if (handshakes != null)
                        handshakes.onEnded(VertxInternals.handlerOf(connection).channel());
                    VertxInternals.limitHeaders(connection, options, MAX_HEADERS);
                    pipelining.watch(connection);
                    ArrivalStamper.addTo(connection, loopStalls);
                    swept.watch(connection);
                    LingeringClose.addTo(connection, linger);
                })
                .requestHandler(request -> handle(context, backlog, ArrivalStamper.takeTrailOf(request), request))
                .invalidRequestHandler(Unreadable::refuse)
                .exceptionHandler(failure -> LOG.debug("a client's connection failed", failure));
        return ListeningSocket.open(context.owner(), () -> server.listen(address))
                .map(_ -> {
                    socket.learnFrom(server, handshakes, LISTENERS);
                    return listeners.add(new Listener(server, context));
                });
    }

    private void handle(Context context, LoopBacklog backlog, ArrivalTrace trace, HttpServerRequest request) {
        connections.onRequest(context.owner(), request, !READY.equals(request.path()));
        Outgoing.whenEarlierAnswersAreRead(request, () -> begin(context, backlog, trace, request));
    }

    private void begin(Context context, LoopBacklog backlog, ArrivalTrace trace, HttpServerRequest request) {
        if (closing) request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        if (!READY.equals(request.path())) {
            new Exchange(services, context, backlog, trace, request).start();
            return;
        }
        // A load balancer has no password, and the answer tells it nothing else.
        boolean isReady = ready.getAsBoolean();
        request.response().setStatusCode(isReady ? 200 : 503).putHeader(HttpHeaders.CONTENT_TYPE, RestResponse.JSON);
        byte[] body = ("{\"ready\":" + isReady + "}").getBytes(StandardCharsets.UTF_8);
        Outgoing.send(request, body, MemoryClaim.uncounted());
    }

    private static RestResponse scrape(PrometheusMeterRegistry registry) {
        return new RestResponse(
                200,
                "text/plain; version=0.0.4; charset=utf-8",
                registry.scrape().getBytes(StandardCharsets.UTF_8));
    }

    /** The largest body that a node takes. */
    public static long largestBodyBytes() {
        return RequestBody.largestBytes(
                MemoryLedger.requestBytesOf(Runtime.getRuntime().maxMemory()));
    }

    public int port() {
        return listeners.getFirst().server().actualPort();
    }

    private void beforeClosing(long millis, Consumer<Exchange> step) {
        CompletableFuture.delayedExecutor(SHUTDOWN_GRACE.toMillis() - millis, TimeUnit.MILLISECONDS)
                .execute(() -> services.running().forEach(step));
    }

    /** Takes no new connections, and gives the requests under way, or about to arrive, a few seconds to finish. */
    @Override
    public void close() {
        closing = true;
        watches.forEach(FileWatch::close);
        socket.close();
        beforeClosing(1_500, Exchange::callLast);
        beforeClosing(1_000, Exchange::giveUp);
        Future.join(listeners.stream().map(Listener::shutdown).toList())
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        workers.shutdown();
        Authenticator authenticator = services.authenticator();
        if (authenticator != null) authenticator.close();
        services.guard().close();
    }
}
