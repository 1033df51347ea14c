package io.sluice.rest;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sluice.error.SluiceException;
import io.sluice.security.Security;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** Holds the HTTP port of a node that cannot start yet, and tells every request why. It asks for no password, so the reason is no secret. */
public final class WaitingServer implements AutoCloseable {
    private static final int IDLE_SECONDS = 10;

    private final HttpServer server;

    /** Returns once it listens. */
    public WaitingServer(Vertx vertx, RestServer.Options options, String reason) throws IOException {
        HttpServerOptions http =
                new HttpServerOptions().setHttp2ClearTextEnabled(false).setIdleTimeout(IDLE_SECONDS);
        Security security = options.security();
        if (security != null) http.setSsl(true).setKeyCertOptions(security.keyCertOptions());
        server = vertx.createHttpServer(http).requestHandler(request -> refuse(request, reason));
        try {
            server.listen(options.port(), options.host())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            throw new IOException("cannot listen for HTTP on " + options.host() + ":" + options.port(), e.getCause());
        }
    }

    private static void refuse(HttpServerRequest request, String reason) {
        RestResponse error =
                Presentation.PLAIN.render(new SluiceException(503, "cluster_manager_not_discovered_exception", reason));
        Buffer body = "/_ready".equals(request.path())
                ? Buffer.buffer(JsonNodeFactory.instance
                        .objectNode()
                        .put("ready", false)
                        .put("reason", reason)
                        .toString())
                : Buffer.buffer(error.body());
        // A client that is still sending would see a reset and not the answer.
        request.end()
                .onSuccess(_ -> request.response()
                        .setStatusCode(error.status())
                        .putHeader(HttpHeaders.CONTENT_TYPE, error.contentType())
                        .putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
                        .end(body));
    }

    /** Returns once the port is free. */
    @Override
    public void close() {
        server.close().toCompletionStage().toCompletableFuture().join();
    }
}
