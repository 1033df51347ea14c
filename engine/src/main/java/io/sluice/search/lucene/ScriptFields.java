package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.error.SluiceException;
import io.sluice.json.RawJson;
import io.sluice.mapping.Schema;
import io.sluice.query.script.SearchScript;
import io.sluice.query.script.SegmentScript;
import io.sluice.script.JsonValues;
import io.sluice.script.Purpose;
import io.sluice.search.request.HitContents;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.lucene.index.LeafReader;

/** The {@code script_fields} of a hit. Threads share it. */
final class ScriptFields {
    /** A value is kept as a string, and written out in blocks that are then joined. */
    private static final int BYTES_PER_CHARACTER = 4;

    private final Map<HitContents.ScriptField, SearchScript> scripts = new LinkedHashMap<>();

    ScriptFields(HitContents contents, Schema schema, LongSupplier nowMillis) {
        for (HitContents.ScriptField field : contents.scriptFields())
            scripts.put(field, new SearchScript(field.script(), Purpose.FIELD, schema, nowMillis));
    }

    void addTo(ObjectNode fields, LeafReader segment, int doc, GrowingHold memory, CancellationCheck cancellation) {
        scripts.forEach((field, script) -> {
            if (fields.has(field.name())) return;
            try {
                SegmentScript values = script.open(segment, bytes -> {
                    cancellation.check();
                    memory.add(bytes);
                });
                RawJson list = values.value(
                        doc,
                        (value, run) -> JsonValues.encode(
                                value instanceof Collection ? value : Collections.singletonList(value), run));
                memory.add((long) BYTES_PER_CHARACTER * list.length());
                if (list.length() > "[]".length()) fields.putRawValue(field.name(), new RawValue(list.toString()));
            } catch (SluiceException e) {
                if (!field.ignoreFailure() || e.status() != 400) throw e;
            }
        });
    }
}
