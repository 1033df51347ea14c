package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.HistoryFile;
import io.sluice.common.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** Times a request. It never sends a write twice, and never throws: a failure is a status. */
public final class Http {
    /** Longer than any pause, so that what a woken node answers is seen. */
    private static final Duration PATIENCE = Duration.ofSeconds(70);

    private static final int ERROR_CHARS = 300;
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public record Answer(Call call, JsonNode body) {
        public boolean ok() {
            return call.status() / 100 == 2;
        }
    }

    private final String name;
    private final String url;
    private final Duration patience;

    public Http(String name, String url) {
        this(name, url, PATIENCE);
    }

    public Http(String name, String url, Duration patience) {
        this.name = name;
        this.url = url;
        this.patience = patience;
    }

    public String name() {
        return name;
    }

    public Answer get(String path) {
        return send("GET", path, "");
    }

    public Answer send(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path.replace("|", "%7C")))
                .method(method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .timeout(patience)
                .build();
        long start = HistoryFile.now();
        try {
            var response = CLIENT.send(request, BodyHandlers.ofByteArray());
            long end = HistoryFile.now();
            JsonNode json = Json.MAPPER.readTree(response.body());
            return new Answer(new Call(name, start, end, response.statusCode(), error(json)), json);
        } catch (IOException | InterruptedException e) {
            if (e instanceof InterruptedException) Thread.currentThread().interrupt();
            int status = e instanceof ConnectException ? Event.NOT_SENT : Event.NO_ANSWER;
            return new Answer(new Call(name, start, HistoryFile.now(), status, e.toString()), Json.object());
        }
    }

    /** The error in an answer or a bulk item, or nothing. */
    static String error(JsonNode answer) {
        JsonNode error = answer.path("error");
        if (error.isMissingNode()) return "";
        String text = error.path("type").asText() + ": " + error.path("reason").asText();
        return text.substring(0, Math.min(text.length(), ERROR_CHARS));
    }
}
