package io.sluice.tool;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Client;
import io.sluice.client.Liveness;
import io.sluice.client.NodeOptions;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** A command's way into a cluster. Opening it fails at once if no node answers or the password is wrong. */
public record Connection(Vertx vertx, Client client, Liveness liveness) implements AutoCloseable {
    public static Connection open(NodeOptions options) throws IOException {
        Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(2));
        try {
            Client client = new Client(vertx, options.nodes(), options.access());
            Liveness liveness = new Liveness(vertx, client);
            Reply reply = liveness.start();
            if (!reply.ok()) liveness.stop();
            if (reply.status() == 401)
                throw new IOException(
                        "the cluster wants a valid password: give --user with $SLUICE_PASSWORD, or --security");
            if (!reply.ok()) throw new IOException("no answer from " + reply.summary());
            return new Connection(vertx, client, liveness);
        } catch (IOException | RuntimeException e) {
            vertx.close();
            throw e;
        }
    }

    /** The answer, once any overload or failover has passed. Anything but a success is thrown. */
    public JsonNode call(String method, String path) throws IOException, InterruptedException {
        return call(method, path, "");
    }

    public JsonNode call(String method, String path, String body) throws IOException, InterruptedException {
        Reply reply = client.callPatiently(Request.of(method, path, body));
        if (!reply.ok()) throw new IOException(explain(reply));
        return reply.json();
    }

    /** The reason that an error's body gives, or else the start of that body. */
    public static String explain(Reply reply) {
        try {
            JsonNode reason = reply.read(JsonNode.class).at("/error/reason");
            return reason.isTextual() ? Text.printable(reason.asText()) : reply.summary();
        } catch (IOException notJson) {
            return reply.summary();
        }
    }

    /** A name as one segment of a path. */
    public static String segment(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    @Override
    public void close() {
        liveness.stop();
        vertx.close().await();
    }
}
