package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.util.Base64;

/** The text of a {@code wrapper} query: another query's JSON in Base64. */
public final class WrappedQuery {
    private WrappedQuery() {}

    /** Any other text is a 400. */
    public static JsonNode unwrap(String text) {
        byte[] json;
        try {
            json = Base64.getDecoder().decode(text.replaceAll("\\s", ""));
        } catch (IllegalArgumentException _) {
            throw SluiceException.parsing("[wrapper] [query] must be a query's JSON in Base64");
        }
        return Json.parse(json);
    }

    public static String wrap(JsonNode query) {
        return Base64.getEncoder().encodeToString(Json.toBytes(query));
    }
}
