package io.sluice.mapping;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.document.NameCache;
import io.sluice.json.Json;
import io.sluice.mapping.field.IndexRules;
import io.sluice.mapping.field.MappedCompletion;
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
    private final NameCache<Long> usual = new NameCache<>();

    Shapes(Schema schema) {
        this.schema = schema;
    }

    long of(List<IndexableField> fields) {
        long shape = schema.rules().analysisHash();
        for (IndexableField field : fields) {
            Long known = usual.find(field.name());
            if (known == null)
                known = usual.offer(field.name(), byField.computeIfAbsent(field.name(), this::hashRules));
            shape = Long.rotateLeft(shape, 29) * MULTIPLIER + known;
        }
        return shape;
    }

    /** It has 49 bits, of which the highest is set, so that a header holds it in seven bytes. */
    long ofEveryDocument() {
        IndexRules rules = schema.rules();
        ObjectNode mappings = Json.object().setAll(schema.mappings());
        mappings.remove("_meta");
        long hash =
                hash(List.of(mappings, rules.analysisHash(), rules.coerce(), rules.ignoreMalformed(), rules.maxDepth())
                        .toString());
        // Release 0.4.0 made fewer forms under the same mapping, so its documents must be judged by their shapes.
        if (schema.fieldsMatching("*").stream().anyMatch(MappedCompletion.class::isInstance))
            hash = hash(hash + " with forms up to " + MappedCompletion.MAX_FORMS);
        return (hash >>> 16) | (1L << 48);
    }

    private long hashRules(String name) {
        MappedField field = schema.field(name);
        return hash(field == null ? name : name + schema.sourcePaths(field) + field.definition());
    }

    private static long hash(String rules) {
        byte[] bytes = rules.getBytes(StandardCharsets.UTF_8);
        return StringHelper.murmurhash3_x64_128(bytes, 0, bytes.length, 0)[0];
    }
}
