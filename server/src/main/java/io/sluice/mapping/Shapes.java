package io.sluice.mapping;

import io.sluice.mapping.field.MappedField;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.StringHelper;

/**
 * Hashes the Lucene fields that a schema made of a document, and every rule that they were made by, but not their values.
 * Two schemas give a document the same <i>shape</i> only if they index it alike. Any thread may call it.
 */
final class Shapes {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Schema schema;
    private final Map<String, Long> byField = new ConcurrentHashMap<>();

    Shapes(Schema schema) {
        this.schema = schema;
    }

    long of(List<IndexableField> fields) {
        long shape = schema.rules().analysisHash();
        for (IndexableField field : fields) {
            Long known = byField.get(field.name());
            shape = Long.rotateLeft(shape, 29) * MULTIPLIER
                    + (known != null ? known : byField.computeIfAbsent(field.name(), this::hashRules));
        }
        return shape;
    }

    private long hashRules(String name) {
        MappedField field = schema.field(name);
        String rules = field == null ? name : name + schema.sourcePaths(field) + field.definition();
        byte[] bytes = rules.getBytes(StandardCharsets.UTF_8);
        return StringHelper.murmurhash3_x64_128(bytes, 0, bytes.length, 0)[0];
    }
}
