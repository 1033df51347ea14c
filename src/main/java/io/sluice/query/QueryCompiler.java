package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;

/** Compiles one query. */
@SuppressWarnings("DoNotCallSuggester")
public final class QueryCompiler {
    private QueryCompiler() {}

    public static CompiledQuery compile(Schema schema, JsonNode query, long nowMillis) {
        throw new UnsupportedOperationException();
    }
}
