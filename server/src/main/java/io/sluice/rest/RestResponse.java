package io.sluice.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An answer. The server applies {@code filter_path}, {@code pretty} and gzip, and drops the body for HEAD.
 *
 * @param stalenessMillis for a header, since the body may be a bare document or be dropped
 */
public record RestResponse(
        int status,
        String contentType,
        byte[] body,
        LastCheck lastCheck,
        int[] itemStatuses,
        @Nullable Long stalenessMillis) {
    /** Made just before the answer is written. */
    public interface LastCheck {
        /** What to wait for and send in the answer's place, or null if the answer still holds. */
        @Nullable
        CompletableFuture<RestResponse> replacement();
    }

    public static final String JSON = "application/json; charset=UTF-8";
    public static final String TEXT = "text/plain; charset=UTF-8";

    public RestResponse(int status, String contentType, byte[] body) {
        this(status, contentType, body, () -> null, new int[0], null);
    }

    public RestResponse withLastCheck(LastCheck check) {
        return new RestResponse(status, contentType, body, check, itemStatuses, stalenessMillis);
    }

    public RestResponse withStaleness(@Nullable Long millis) {
        return millis == null ? this : new RestResponse(status, contentType, body, lastCheck, itemStatuses, millis);
    }

    /** The same answer, in another shape. */
    RestResponse withBody(byte[] next) {
        return new RestResponse(status, contentType, next, lastCheck, itemStatuses, stalenessMillis);
    }

    /** For the metrics, of an answer whose items succeed or fail by themselves. */
    public RestResponse withItems(int[] statuses) {
        return new RestResponse(status, contentType, body, lastCheck, statuses, stalenessMillis);
    }

    public static RestResponse ok(JsonNode tree) {
        return json(200, tree);
    }

    public static RestResponse json(int status, JsonNode tree) {
        return json(status, Json.toBytes(tree));
    }

    public static RestResponse json(int status, byte[] body) {
        return new RestResponse(status, JSON, body);
    }

    public static RestResponse text(String body) {
        return new RestResponse(200, TEXT, body.getBytes(StandardCharsets.UTF_8));
    }

    public static RestResponse empty(int status) {
        return json(status, new byte[0]);
    }
}
