package io.sluice.rest;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.common.SluiceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;

/** The parameters that every endpoint takes, which change how an answer looks. */
record Presentation(boolean pretty, boolean errorTrace, List<String> filterPath) {
    static final Presentation PLAIN = new Presentation(false, false, List.of());
    static final Set<String> PARAMS = Set.of("pretty", "human", "error_trace", "filter_path", "format");

    /** Keeps every digit of a document's numbers, and has room for a deepest document inside an answer. */
    private static final ObjectMapper EXACT = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    static Presentation of(RestRequest request) {
        request.flag("human", false);
        return new Presentation(
                request.flag("pretty", false), request.flag("error_trace", false), request.list("filter_path"));
    }

    RestResponse render(RestResponse response) {
        boolean json = response.contentType().equals(RestResponse.JSON) && response.body().length > 0;
        if (!json || (!pretty && filterPath.isEmpty())) return response;
        try {
            return write(response.status(), new FilterPath(filterPath).apply(EXACT.readTree(response.body())))
                    .withLastCheck(response.lastCheck());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An error is never filtered: a client that asked only for hits must still learn why there are none. */
    RestResponse render(SluiceException failure) {
        ObjectNode body = Errors.body(failure);
        if (errorTrace) Errors.addTrace(body.withObjectProperty("error"));
        return write(failure.status(), body);
    }

    private RestResponse write(int status, JsonNode tree) {
        if (!pretty) return RestResponse.json(status, tree);
        return RestResponse.json(status, (tree.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
