package io.sluice.rest.suite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns a call's name and arguments into an HTTP request, by the suite's API descriptions. Calls go to each node in turn. */
final class ApiCaller {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Path descriptions;
    private final List<String> urls;
    private int calls;

    ApiCaller(Path descriptions, List<String> urls) {
        this.descriptions = descriptions;
        this.urls = urls;
    }

    HttpResponse<String> call(String name, ObjectNode arguments, JsonNode headers)
            throws IOException, InterruptedException {
        JsonNode api = description(name).path(name);
        JsonNode body = arguments.remove("body");
        arguments.removeIf(JsonNode::isNull);
        JsonNode form = bestForm(api, arguments);
        String path = form.path("path").asText();
        List<String> query = new ArrayList<>();
        for (Map.Entry<String, JsonNode> argument : arguments.properties()) {
            String key = argument.getKey();
            String value = encode(argument.getValue());
            if (form.path("parts").has(key)) path = path.replace("{" + key + "}", value);
            else if (api.path("params").has(key)
                    || description("_common").path("params").has(key)) query.add(key + "=" + value);
            else throw new IllegalArgumentException(name + " has no parameter " + key);
        }
        if (body == null && api.path("body").path("required").asBoolean())
            throw new IllegalArgumentException(name + " needs a body");
        JsonNode methods = form.path("methods");
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(urls.get(calls % urls.size()) + path + "?" + String.join("&", query)))
                .method(
                        methods.get(calls % methods.size()).asText(),
                        HttpRequest.BodyPublishers.ofString(body == null ? "" : serialize(api, body)))
                .header("Content-Type", "application/json")
                .timeout(Duration.ofSeconds(90));
        calls++;
        headers.forEachEntry((header, value) -> request.setHeader(header, value.asText()));
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private JsonNode description(String name) throws IOException {
        // The two calls on the root path have nothing to describe, and a selection from the suite may leave them out.
        String rootMethod = Map.of("info", "GET", "ping", "HEAD").get(name);
        if (rootMethod == null)
            return Json.MAPPER.readTree(descriptions.resolve(name + ".json").toFile());
        return Json.MAPPER.readTree("{\"%s\": {\"url\": {\"paths\": [{\"path\": \"/\", \"methods\": [\"%s\"]}]}}}"
                .formatted(name, rootMethod));
    }

    /** The path that uses the most arguments, among those whose variables are all given. */
    private static JsonNode bestForm(JsonNode api, ObjectNode arguments) {
        return api.at("/url/paths")
                .valueStream()
                .filter(form -> form.path("parts")
                        .propertyStream()
                        .allMatch(part -> arguments.has(part.getKey())
                                && !encode(arguments.get(part.getKey())).isEmpty()))
                .max(Comparator.comparingInt(form -> form.path("parts").size()))
                .map(form -> {
                    api.at("/url/paths")
                            .forEach(other -> other.path("parts").forEachEntry((part, _) -> {
                                if (arguments.has(part)
                                        && encode(arguments.get(part)).isEmpty()) arguments.remove(part);
                            }));
                    return form;
                })
                .orElseThrow(() -> new IllegalArgumentException("no path takes " + arguments));
    }

    private static String encode(JsonNode value) {
        String text = value.isArray()
                ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                : value.asText();
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    private static String serialize(JsonNode api, JsonNode body) {
        boolean lines = body.isArray() && api.at("/body/serialize").asText().equals("bulk");
        return (lines ? body.valueStream() : Stream.of(body))
                .map(line -> line.isTextual() ? line.asText() : line.toString())
                .map(line -> line.endsWith("\n") ? line : line + "\n")
                .collect(Collectors.joining());
    }
}
