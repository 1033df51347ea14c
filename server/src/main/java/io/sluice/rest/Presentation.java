package io.sluice.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.json.ExactTree;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.memory.MemoryClaim;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that every endpoint takes, which change how an answer looks.
 *
 * @param bareErrors whether the client can read nothing but {@code error} and {@code status} in a failure's body
 */
record Presentation(boolean pretty, boolean errorTrace, FilterPath filterPath, boolean bareErrors) {
    /** The high-level Java client has no name of its own. */
    private static final String HIGH_LEVEL_CLIENT = "Apache-HttpAsyncClient/";

    static final Presentation PLAIN = new Presentation(false, false, new FilterPath(List.of()), false);
    static final Set<String> PARAMS = Set.of("pretty", "human", "error_trace", "filter_path", "format");

    static Presentation of(RestRequest request, @Nullable String userAgent) {
        request.flag("human", false);
        return new Presentation(
                request.flag("pretty", false),
                request.flag("error_trace", false),
                new FilterPath(request.list("filter_path")),
                userAgent != null && userAgent.startsWith(HIGH_LEVEL_CLIENT));
    }

    /** If there is no memory or time to reshape the answer to a change, it goes out as it is. */
    RestResponse render(Route route, RestResponse response, MemoryClaim memory) {
        // Any other answer may be a document, whose own fields can have the names of an error's.
        boolean itemTraces = errorTrace && route.failsByItem();
        boolean failed = response.status() >= 400;
        boolean movesItems = failed && bareErrors && route.failsByItem();
        boolean json = response.contentType().equals(RestResponse.JSON) && response.body().length > 0;
        if (!json || (!pretty && !itemTraces && !(failed && errorTrace) && !movesItems && filterPath.isEmpty()))
            return response;
        long bytes = memoryFor(JsonSize.of(response.body()));
        if (!route.changes()) memory.add(bytes);
        else if (!memory.tryAdd(bytes)) return response;
        JsonNode tree = ExactTree.of(response.body());
        if (movesItems
                && tree instanceof ObjectNode body
                && body.get("error") instanceof ObjectNode error
                && body.has("items")) {
            error.set("items", body.get("items"));
            body.retain("error", "status");
        }
        if (failed && tree.has("error"))
            return response.withBody(renderError(response.status(), tree).body());
        if (itemTraces) addItemTraces(tree);
        try {
            tree = filterPath.apply(tree, response.body().length);
        } catch (SluiceException tooCostly) {
            if (!route.changes()) throw tooCostly;
        }
        return response.withBody(write(response.status(), tree).body());
    }

    /** The tree, and its text as characters, as a string and as bytes. */
    private long memoryFor(JsonSize answer) {
        long indentation = pretty ? answer.members() * (2L * answer.depth() + 4) : 0;
        return answer.treeBytes() + 4 * (answer.textBytes() + indentation);
    }

    RestResponse render(SluiceException failure) {
        return renderError(failure.status(), Errors.body(failure));
    }

    /** An error is never filtered: a client that asked only for hits must still learn why there are none. */
    private RestResponse renderError(int status, JsonNode body) {
        if (errorTrace) addTrace(body.path("error"));
        return write(status, body);
    }

    /** The items of {@code _mget}, {@code _msearch} and {@code _bulk} fail one by one. */
    private static void addItemTraces(JsonNode answer) {
        Stream.of(
                        answer.path("docs").valueStream(),
                        answer.path("responses").valueStream(),
                        answer.path("items").valueStream().flatMap(JsonNode::valueStream))
                .flatMap(items -> items)
                .forEach(item -> addTrace(item.path("error")));
    }

    /** An answer has no stack, and a bug's goes to the log, so a trace is only its first line. */
    private static void addTrace(JsonNode node) {
        if (!(node instanceof ObjectNode error)) return;
        error.path("root_cause").forEach(Presentation::addTrace);
        String place = error.has("index") ? "[" + error.get("index").asText() + "]" : "";
        if (error.has("shard")) place = "[" + place + "[" + error.get("shard").asText() + "]]";
        String name = Stream.of(error.path("type").asText().split("_", -1))
                .map(word -> Character.toUpperCase(word.charAt(0)) + word.substring(1))
                .collect(Collectors.joining());
        error.put(
                "stack_trace", (place + " " + name + "[" + error.path("reason").asText() + "]").strip());
    }

    private RestResponse write(int status, JsonNode tree) {
        if (!pretty) return RestResponse.json(status, tree);
        // Straight to bytes, where half of a surrogate pair is escaped. Encoding a string would turn it into a question
        // mark.
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            Json.AROUND_DOCUMENTS.writerWithDefaultPrettyPrinter().writeValue(text, tree);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        text.write('\n');
        return RestResponse.json(status, text.toByteArray());
    }
}
