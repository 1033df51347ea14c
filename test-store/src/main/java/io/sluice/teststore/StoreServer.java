package io.sluice.teststore;

import io.sluice.blob.s3.StoreCredentials;
import io.sluice.error.Failures;
import io.sluice.http.Vertxes;
import io.sluice.teststore.disk.ObjectStore;
import io.sluice.teststore.fault.FaultInjector;
import io.sluice.teststore.protocol.S3Exchange;
import io.sluice.teststore.protocol.SignatureVerifier;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.SocketAddress;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Instant;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.utils.DateUtils;

/** A running store: listens, and gives each request a virtual thread. */
public final class StoreServer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);
    private static final int EVENT_LOOPS = Math.min(8, Runtime.getRuntime().availableProcessors());
    private static final int IDLE_TIMEOUT_SECONDS = 300;

    private final StoreSettings settings;
    private final ObjectStore objects;
    private final StorePeers peers;
    private final S3Handler s3;
    private final AdminHandler admin;
    private final Vertx vertx;
    private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile int port;

    private StoreServer(StoreSettings settings) throws IOException {
        this.settings = settings;
        StoreSettings.JournalSettings journal = settings.journal();
        StoreCredentials credentials = settings.credentials();
        String partition = settings.group().partition();
        peers = new StorePeers(settings.group(), credentials);
        objects = new ObjectStore(
                settings.directory(),
                partition,
                journal == null ? null : journal.file(),
                journal != null && journal.keepBodies());
        SignatureVerifier authenticator = credentials == null ? null : new SignatureVerifier(credentials);
        FaultInjector faults =
                new FaultInjector(settings.latency(), settings.requestsPerSecond(), settings.seed(), System::nanoTime);
        faults.setDistance(settings.distance().clients(), settings.distance().latencyMs());
        Statistics statistics = new Statistics(objects.contents());
        CapShare share = new CapShare(peers, statistics::requests, faults);
        s3 = new S3Handler(new Operations(objects), faults, statistics, authenticator, partition);
        admin = new AdminHandler(faults, statistics, share, peers, authenticator);
        vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(EVENT_LOOPS));
        if (peers.count() > 0) requestThreads.execute(share::rebalanceUntilInterrupted);
    }

    /** Returns once it listens. */
    public static StoreServer start(StoreSettings settings) throws IOException {
        StoreServer server = new StoreServer(settings);
        try {
            server.listen();
            return server;
        } catch (CompletionException e) {
            server.close();
            throw new IOException(
                    "cannot listen on " + settings.address() + ": "
                            + Failures.unwrap(e).getMessage(),
                    e);
        }
    }

    public URI url() {
        try {
            return new URI(
                    settings.tls() == null ? "http" : "https",
                    null,
                    settings.address().getAddress().getHostAddress(),
                    port,
                    null,
                    null,
                    null);
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() throws IOException {
        vertx.close().toCompletionStage().toCompletableFuture().join();
        requestThreads.shutdownNow();
        requestThreads.close();
        peers.close();
        objects.close();
    }

    private void listen() {
        int wanted = settings.address().getPort();
        String host = settings.address().getAddress().getHostAddress();
        SocketAddress address =
                wanted == 0 ? SocketAddress.sharedRandomPort(1, host) : SocketAddress.inetSocketAddress(wanted, host);
        HttpServerOptions options = new HttpServerOptions()
                .setAcceptBacklog(4096)
                .setHttp2ClearTextEnabled(false)
                .setHandle100ContinueAutomatically(true)
                .setMaxInitialLineLength(16 * 1024)
                .setMaxChunkSize(64 * 1024)
                .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
        StoreSettings.Tls tls = settings.tls();
        if (tls != null) {
            options.setSsl(true)
                    .setUseAlpn(false)
                    .setKeyCertOptions(new PemKeyCertOptions()
                            .setCertPath(tls.certificate().toString())
                            .setKeyPath(tls.key().toString()));
        }
        Supplier<Deployable> listener = () -> _ -> vertx.createHttpServer(options)
                .exceptionHandler(failure -> LOG.debug("a connection failed", failure))
                .connectionHandler(
                        connection -> connection.exceptionHandler(failure -> LOG.debug("a connection failed", failure)))
                .requestHandler(this::dispatch)
                .listen(address)
                .onSuccess(listening -> port = listening.actualPort());
        vertx.deployVerticle(listener, new DeploymentOptions().setInstances(EVENT_LOOPS))
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private void dispatch(HttpServerRequest request) {
        // Nodes let nothing expire by their own clocks alone.
        request.response().putHeader(HttpHeaders.DATE, DateUtils.formatRfc822Date(Instant.now()));
        S3Exchange exchange = new S3Exchange(request);
        requestThreads.execute(() -> {
            try {
                // No bucket's name can start with an underscore.
                if (exchange.uri().startsWith("/_admin/")) admin.handle(exchange);
                else s3.handle(exchange);
            } catch (InterruptedException | RejectedExecutionException e) {
                LOG.debug("dropped a request, since the store is stopping");
            } catch (S3Exchange.ClientGoneException e) {
                exchange.hangUp();
            } catch (IOException | RuntimeException e) {
                LOG.warn("dropped a {} request", exchange.method(), e);
                exchange.hangUp();
            }
        });
    }
}
