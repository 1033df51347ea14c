package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** The {@code _analyze} call. */
@SuppressWarnings("DoNotCallSuggester")
public final class AnalyzeRequest {
    private AnalyzeRequest() {}

    public static ObjectNode answer(@Nullable Schema schema, JsonNode request) {
        throw new UnsupportedOperationException();
    }
}
