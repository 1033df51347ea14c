package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.HistoryFile;
import io.sluice.json.Json;
import io.sluice.security.Security;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/** Times a request. It never sends a write twice, and never throws: a failure is a status. */
public final class Http {
    /** Longer than any pause, so that what a woken node answers is seen. */
    private static final Duration PATIENCE = Duration.ofSeconds(70);

    private static final int ERROR_CHARS = 300;

    /** The connections, and the login that goes with each request if there is one. */
    public record Session(HttpClient client, @Nullable String authorization) {
        private static final Session PLAIN = new Session(builder().build(), null);

        public static Session of(@Nullable Security security) {
            if (security == null) return PLAIN;
            return new Session(builder().sslContext(security.clientContext()).build(), security.authorization("admin"));
        }

        private static HttpClient.Builder builder() {
            return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        }
    }

    public record Answer(Call call, JsonNode body) {
        public boolean ok() {
            return call.status() / 100 == 2;
        }

        /** Whether a change to the catalog binds every node from now on. */
        boolean acknowledged() {
            return ok() && body.path("acknowledged").asBoolean();
        }

        /** The call with the outcome of one item of a bulk, if the bulk was answered. */
        Call callOfItem(int position) {
            return ok() || body.has("items") ? part(item(position)).call() : call;
        }

        /** One of the answers that it holds, which has a status of its own. */
        Answer part(JsonNode part) {
            return new Answer(
                    new Call(
                            call.node(),
                            call.start(),
                            call.end(),
                            part.path("status").asInt(),
                            error(part)),
                    part);
        }

        /** Its 5xx, or those of its parts: a bulk's items, an msearch's answers, or the failures of a deletion by query. */
        private Stream<Call> serverErrors() {
            Stream<JsonNode> parts = Stream.of(
                            body.path("items").valueStream().flatMap(JsonNode::valueStream),
                            body.path("responses").valueStream(),
                            body.path("failures").valueStream())
                    .flatMap(nodes -> nodes);
            return (ok() || body.has("failures") ? parts.map(node -> part(node).call()) : Stream.of(call))
                    .filter(part -> part.status() >= 500)
                    .distinct();
        }

        JsonNode item(int position) {
            return ok() ? body.path("items").required(position).elements().next() : body;
        }
    }

    private final String name;
    private final String url;
    private final Duration patience;
    private final Session session;
    private final Consumer<Event.ServerError> onServerError;

    public Http(String name, String url) {
        this(name, url, PATIENCE);
    }

    public Http(String name, String url, Duration patience) {
        this(name, url, patience, Session.PLAIN, _ -> {});
    }

    public Http(String name, String url, Session session) {
        this(name, url, PATIENCE, session, _ -> {});
    }

    private Http(
            String name, String url, Duration patience, Session session, Consumer<Event.ServerError> onServerError) {
        this.onServerError = onServerError;
        this.session = session;
        this.name = name;
        this.url = url;
        this.patience = patience;
    }

    public String name() {
        return name;
    }

    Http withPatience(Duration other) {
        return new Http(name, url, other, session, onServerError);
    }

    /** The same node, each of whose 5xx is recorded. */
    Http recordingErrors(HistoryFile history) {
        return new Http(name, url, patience, session, history::add);
    }

    public Answer get(String path) {
        return send("GET", path, "");
    }

    public Answer send(String method, String path, String body) {
        long start = HistoryFile.now();
        try {
            var response = exchange(request(method, path, body).build());
            long end = HistoryFile.now();
            JsonNode json = Json.MAPPER.readTree(response.body());
            Answer answer = new Answer(new Call(name, start, end, response.statusCode(), error(json)), json);
            answer.serverErrors()
                    .forEach(call -> onServerError.accept(new Event.ServerError(call, method + " " + path)));
            return answer;
        } catch (IOException | InterruptedException e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            int status = e instanceof ConnectException ? Event.NOT_SENT : Event.NO_ANSWER;
            return new Answer(new Call(name, start, HistoryFile.now(), status, e.toString()), Json.object());
        }
    }

    /** Of an answer that is no error, whatever its status. */
    int status(String path) {
        return new Http(name, url, patience, session, _ -> {}).get(path).call().status();
    }

    /** An answer that is not JSON. */
    public String text(String path) throws IOException, InterruptedException {
        var response = exchange(request("GET", path, "").build());
        if (response.statusCode() != 200) throw new IOException(path + " gives " + response.statusCode());
        return new String(response.body(), StandardCharsets.UTF_8);
    }

    /** Nothing if the node does not answer. */
    public Optional<Long> metric(String metric) throws InterruptedException {
        try {
            return text("/_metrics")
                    .lines()
                    .filter(line -> line.startsWith(metric))
                    .map(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .findFirst();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Posts, leaves a successful answer unread for the rest of a while, and hangs up. Returns the status. */
    int sendAndStall(String path, String body, Duration hold) {
        Instant end = Instant.now().plus(hold);
        try {
            var response = session.client()
                    .send(
                            request("POST", path, body)
                                    .timeout(hold.abs().plusSeconds(5))
                                    .build(),
                            BodyHandlers.ofInputStream());
            try (InputStream _ = response.body()) {
                if (response.statusCode() == 200) Thread.sleep(Duration.between(Instant.now(), end));
            }
            return response.statusCode();
        } catch (IOException | InterruptedException e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            return Event.NO_ANSWER;
        }
    }

    boolean isLocal() {
        return List.of("127.0.0.1", "localhost", "[::1]")
                .contains(URI.create(url).getHost());
    }

    /** A connection of its own, since the JDK's client neither pipelines nor says when a request has left. */
    Socket connect() throws IOException {
        URI address = URI.create(url);
        boolean secured = address.getScheme().equals("https");
        SocketFactory sockets = secured ? session.client().sslContext().getSocketFactory() : SocketFactory.getDefault();
        return sockets.createSocket(
                address.getHost(), address.getPort() < 0 ? address.toURL().getDefaultPort() : address.getPort());
    }

    /** A request as it is written to such a connection. Its body must be ASCII. */
    String spell(String methodAndPath, List<String> headers, String body) {
        List<String> lines = new ArrayList<>(List.of(
                methodAndPath + " HTTP/1.1",
                "Host: " + URI.create(url).getAuthority(),
                "Content-Type: application/json",
                "Content-Length: " + body.length()));
        if (session.authorization() != null) lines.add("Authorization: " + session.authorization());
        lines.addAll(headers);
        return String.join("\r\n", lines) + "\r\n\r\n" + body;
    }

    private HttpRequest.Builder request(String method, String path, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path.replace("|", "%7C")))
                .method(method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body))
                .header("Content-Type", "application/json");
        return session.authorization() == null ? request : request.header("Authorization", session.authorization());
    }

    /** The limit covers the body too, since a machine that loses power in the middle of one closes no connection. */
    private HttpResponse<byte[]> exchange(HttpRequest request) throws IOException, InterruptedException {
        var response = session.client().sendAsync(request, BodyHandlers.ofByteArray());
        try {
            return response.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            throw new HttpTimeoutException("no whole answer in " + patience.toSeconds() + " s");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        } finally {
            response.cancel(true);
        }
    }

    /** The error in an answer or a bulk item, or nothing. */
    static String error(JsonNode answer) {
        JsonNode error = answer.path(answer.has("cause") ? "cause" : "error");
        if (error.isMissingNode()) return "";
        String text = error.path("type").asText() + ": " + error.path("reason").asText();
        return text.substring(0, Math.min(text.length(), ERROR_CHARS));
    }
}
