package io.sluice.rest.suite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.json.Json;
import java.net.http.HttpResponse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs one case's steps, as the suite's README defines them. */
final class CaseRun {
    private static final Map<String, Integer> NAMED_STATUSES = Map.of(
            "bad_request",
            400,
            "unauthorized",
            401,
            "forbidden",
            403,
            "missing",
            404,
            "request_timeout",
            408,
            "conflict",
            409,
            "unavailable",
            503);
    private static final List<String> CALL_OPTIONS =
            List.of("catch", "headers", "warnings", "allowed_warnings", "node_selector");
    private static final Pattern EMBEDDED_KEY = Pattern.compile("\\$\\{([^}]+)}");

    private final ApiCaller api;
    private final Map<String, JsonNode> stash = new HashMap<>();
    private JsonNode response = MissingNode.getInstance();
    private String lastCall = "";

    CaseRun(ApiCaller api) {
        this.api = api;
    }

    void run(Case test) throws Exception {
        for (JsonNode step : test.steps()) {
            Map.Entry<String, JsonNode> only = step.properties().iterator().next();
            JsonNode argument = only.getValue();
            switch (only.getKey()) {
                case "skip" -> {}
                case "do" -> call((ObjectNode) unstash(argument));
                case "set" -> argument.forEachEntry((path, name) -> stash.put(name.asText(), at(path)));
                case "is_true" -> require(isTrue(at(argument.asText())), step, at(argument.asText()));
                case "is_false" -> require(!isTrue(at(argument.asText())), step, at(argument.asText()));
                default ->
                    argument.forEachEntry((path, expected) ->
                            require(holds(only.getKey(), at(path), unstash(expected)), step, at(path)));
            }
        }
    }

    private void call(ObjectNode step) throws Exception {
        String expectedError = step.path("catch").asText("");
        // That is about a client's own checks, so the suite's runner sends nothing.
        if (expectedError.equals("param")) return;
        JsonNode headers = step.path("headers");
        Map.Entry<String, JsonNode> call =
                step.remove(CALL_OPTIONS).properties().iterator().next();
        ObjectNode arguments = call.getValue() instanceof ObjectNode given ? given : Json.object();
        JsonNode ignored = Objects.requireNonNullElse(arguments.remove("ignore"), MissingNode.getInstance());
        HttpResponse<String> answer = api.call(call.getKey(), arguments, headers);
        int status = answer.statusCode();
        boolean head = answer.request().method().equals("HEAD");
        boolean json = answer.headers().firstValue("Content-Type").orElse("").startsWith("application/json");
        response = head
                ? BooleanNode.valueOf(status == 200)
                : json ? Json.MAPPER.readTree(answer.body()) : new TextNode(answer.body());
        stash.put("body", response);
        lastCall = answer.request().method() + " " + answer.uri().getRawPath() + "?"
                + answer.uri().getRawQuery() + " gave " + status + " " + answer.body();
        boolean tolerated = (head && status == 404)
                || ignored.asInt() == status
                || ignored.valueStream().anyMatch(code -> code.asInt() == status);
        boolean expected = expectedError.isEmpty() ? status < 300 || tolerated : isExpectedError(expectedError, status);
        if (!expected)
            throw new AssertionError(
                    "expected " + (expectedError.isEmpty() ? "success" : expectedError) + ", but " + lastCall);
    }

    private boolean isExpectedError(String expected, int status) {
        if (expected.startsWith("/")) {
            // The suite's patterns are written against the way Java prints a map.
            String error = String.valueOf(Json.MAPPER.convertValue(response.get("error"), Object.class));
            return status >= 400
                    && Pattern.compile(expected.substring(1, expected.length() - 1))
                            .matcher(error)
                            .find();
        }
        if (expected.equals("request"))
            return status >= 400 && (status == 503 || !NAMED_STATUSES.containsValue(status));
        return NAMED_STATUSES.getOrDefault(expected, 0) == status;
    }

    private void require(boolean holds, JsonNode step, JsonNode actual) {
        if (!holds) throw new AssertionError(step + " found " + actual + " after " + lastCall);
    }

    private static boolean holds(String operator, JsonNode actual, JsonNode expected) {
        boolean numbers = actual.isNumber() && expected.isNumber();
        return switch (operator) {
            case "match" -> matches(actual, expected);
            case "length" ->
                !actual.isMissingNode()
                        && (actual.isTextual() ? actual.asText().length() : actual.size()) == expected.asInt();
            case "gt" -> numbers && actual.asDouble() > expected.asDouble();
            case "gte" -> numbers && actual.asDouble() >= expected.asDouble();
            case "lt" -> numbers && actual.asDouble() < expected.asDouble();
            case "lte" -> numbers && actual.asDouble() <= expected.asDouble();
            case "contains" ->
                actual.valueStream()
                        .anyMatch(element -> expected.isObject()
                                ? expected.propertyStream()
                                        .allMatch(field -> same(element.path(field.getKey()), field.getValue()))
                                : same(element, expected));
            default -> throw new IllegalArgumentException("unknown step " + operator);
        };
    }

    private static boolean matches(JsonNode actual, JsonNode expected) {
        String text = expected.asText().strip();
        if (text.length() > 2 && text.startsWith("/") && text.endsWith("/")) {
            return actual.isTextual()
                    && Pattern.compile(text.substring(1, text.length() - 1), Pattern.COMMENTS)
                            .matcher(actual.asText())
                            .find();
        }
        // As in the suite's own runner, a whole number and a decimal are compared as doubles.
        if (actual.isNumber() && expected.isNumber() && actual.isIntegralNumber() != expected.isIntegralNumber()) {
            return actual.asDouble() == expected.asDouble();
        }
        return expected.isNull() ? actual.isNull() || actual.isMissingNode() : same(actual, expected);
    }

    private static boolean same(JsonNode actual, JsonNode expected) {
        Comparator<JsonNode> leaves = (a, b) ->
                a.isNumber() && b.isNumber() ? a.decimalValue().compareTo(b.decimalValue()) : a.equals(b) ? 0 : 1;
        return expected.equals(leaves, actual);
    }

    private static boolean isTrue(JsonNode value) {
        return value.isContainerNode()
                || (!value.isNull() && !List.of("", "false", "0").contains(value.asText()));
    }

    private JsonNode at(String path) {
        if (path.equals("$body")) return response;
        JsonNode node = response;
        for (String part : path.split("(?<!\\\\)\\.", -1)) {
            if (part.isEmpty() || part.equals("$body")) continue;
            String key = unstash(new TextNode(part.replace("\\.", "."))).asText();
            if (key.equals("_arbitrary_key_"))
                return new TextNode(node.fieldNames().next());
            node = node.isArray() && key.matches("\\d+") ? node.path(Integer.parseInt(key)) : node.path(key);
        }
        return node;
    }

    /** A copy with each {@code $name} replaced by what an earlier step set. */
    private JsonNode unstash(JsonNode node) {
        if (node.isArray())
            return Json.MAPPER
                    .createArrayNode()
                    .addAll(node.valueStream().map(this::unstash).toList());
        if (node.isObject()) {
            ObjectNode copy = Json.object();
            node.forEachEntry(
                    (key, value) -> copy.set(unstash(new TextNode(key)).asText(), unstash(value)));
            return copy;
        }
        if (!node.isTextual()) return node;
        String text = node.asText();
        if (text.startsWith("$body.")) return at(text);
        if (text.startsWith("$") && stash.containsKey(text.substring(1))) return stash.get(text.substring(1));
        return new TextNode(EMBEDDED_KEY
                .matcher(text)
                .replaceAll(
                        key -> Matcher.quoteReplacement(stash.get(key.group(1)).asText())));
    }
}
