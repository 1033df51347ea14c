package io.sluice.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.id.Token;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.Json;
import io.sluice.json.TimeValues;
import io.sluice.load.Caller;
import io.sluice.memory.MemoryClaim;
import io.sluice.security.User;
import io.sluice.source.SourceFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request as a handler sees it. A parameter of the wrong type is a 400 that names it.
 *
 * @param params the path's variables and the query's parameters, decoded
 * @param body decompressed and without a byte order mark; empty if there is none
 * @param memory counts the body, and the body as a tree unless it holds documents. A handler adds whatever else it keeps.
 */
public record RestRequest(
        String method,
        Map<String, String> params,
        byte[] body,
        MemoryClaim memory,
        User user,
        Arrival arrival,
        Caller caller,
        AuditNotes audit) {

    /** One that is made on behalf of a client's. */
    public RestRequest(
            String method,
            Map<String, String> params,
            byte[] body,
            MemoryClaim memory,
            User user,
            Arrival arrival,
            Caller caller) {
        this(method, params, body, memory, user, arrival, caller, AuditNotes.NONE);
    }

    /** One that no client sent. */
    public RestRequest(String method, Map<String, String> params, byte[] body) {
        this(method, params, body, MemoryClaim.uncounted(), User.ANYONE, Arrival.prompt(), Caller.NONE);
    }

    public RestRequest withBody(byte[] other) {
        return new RestRequest(method, params, other, memory, user, arrival, caller, audit);
    }

    RestRequest from(User admitted) {
        return new RestRequest(method, params, body, memory, admitted, arrival, caller, audit);
    }

    public boolean has(String name) {
        return params.containsKey(name);
    }

    public @Nullable String param(String name) {
        return params.get(name);
    }

    public String param(String name, String fallback) {
        return params.getOrDefault(name, fallback);
    }

    /** A parameter that must be there, such as a variable of the path. */
    public String required(String name) {
        String value = params.get(name);
        if (value == null) throw SluiceException.illegalArgument("parameter [" + name + "] is required");
        return value;
    }

    /** A parameter with no value is true. */
    public boolean flag(String name, boolean fallback) {
        String value = params.get(name);
        return value == null ? fallback : Bodies.parseFlag(name, value.isEmpty() ? "true" : value);
    }

    /** One of the choices, of which the first is the default. */
    public String choice(String name, List<String> choices) {
        String value = params.getOrDefault(name, choices.getFirst());
        if (choices.contains(value)) return value;
        throw SluiceException.illegalArgument(
                "parameter [" + name + "] must be one of " + choices + ", and was [" + value + "]");
    }

    /** Accepts a parameter only when it asks for what happens anyway. */
    public void onlyDefault(String name, String... spellings) {
        if (has(name) && !List.of(spellings).contains(required(name)))
            throw SluiceException.illegalArgument("parameter [" + name + "] is supported only as [" + spellings[0]
                    + "], and was [" + required(name) + "]");
    }

    public int integer(String name, int fallback) {
        long value = number(name, fallback);
        if (value != (int) value) throw notA("int", name, required(name));
        return (int) value;
    }

    public long number(String name, long fallback) {
        String value = params.get(name);
        return value == null ? fallback : parseNumber(name, value);
    }

    /** Also for a number in a body. The name is for the error. */
    public static long parseNumber(String name, String value) {
        try {
            return Long.parseLong(value);
        } catch (NumberFormatException e) {
            throw notA("long", name, value);
        }
    }

    /** See {@link TimeValues#parse}. */
    public Duration duration(String name, Duration fallback) {
        String value = params.get(name);
        return value == null ? fallback : TimeValues.parse(name, value);
    }

    /** The comma-separated values; none if the parameter is absent or empty. */
    public List<String> list(String name) {
        String value = params.get(name);
        if (value == null) return List.of();
        List<String> values = new ArrayList<>(2);
        for (String part : value.split(",", -1)) {
            if (!part.isBlank()) values.add(part.strip());
        }
        return values;
    }

    /** The keys in {@code routing}, which keep their spaces as they do in a write, or they would lead to another shard. */
    public List<String> routingKeys() {
        return routingKeysOf(params.get("routing"));
    }

    public static List<String> routingKeysOf(@Nullable String value) {
        if (value == null) return List.of();
        List<String> keys = new ArrayList<>(2);
        for (String key : value.split(",", -1)) {
            if (!key.isEmpty()) keys.add(key);
        }
        return keys;
    }

    /** The token that the client presented, an empty one if it only asks for one, or null. */
    public @Nullable Token token() {
        String text = param("token", "false");
        return switch (text) {
            case "false" -> null;
            case "true", "" -> Token.EMPTY;
            default -> Token.parse(text);
        };
    }

    /** Null if no parameter asks for one. */
    public @Nullable SourceFilter sourceFilter() {
        return SourceFilter.fromParameters(param("_source"), param("_source_includes"), param("_source_excludes"));
    }

    /** The body as an object, which is empty if there is no body. */
    public ObjectNode json() {
        JsonNode tree = Json.parse(body);
        if (tree.isMissingNode()) return Json.object();
        if (tree instanceof ObjectNode object) return object;
        throw SluiceException.parsing("the request body must be a JSON object");
    }

    public byte[] requiredBody() {
        if (body.length == 0) throw new SluiceException(400, "parse_exception", "request body is required");
        return body;
    }

    private static SluiceException notA(String type, String name, String value) {
        return SluiceException.illegalArgument(
                "Failed to parse " + type + " parameter [" + name + "] with value [" + value + "]");
    }
}
