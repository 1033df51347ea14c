package io.sluice.query.script;

import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.Doc;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/** A script's {@code doc} in one segment. A field is opened when the script first names it. */
final class DocFields extends Doc {
    /** So many names are found by identity, which holds for a script's constants and its parameters. */
    private static final int RECENT = 8;

    /** About what a field's doc values take while they are open. */
    private static final int BYTES_PER_FIELD = 2 << 10;

    final LeafReader segment;
    int doc;

    private final Schema schema;
    private final Run run;
    private final LongConsumer listener;
    private final Map<Object, DocField> open = new HashMap<>();
    private final Object[] recentNames = new Object[RECENT];
    private final DocField[] recent = new DocField[RECENT];
    private int recentCount;

    DocFields(Schema schema, LeafReader segment, Run run, LongConsumer listener) {
        this.schema = schema;
        this.segment = segment;
        this.run = run;
        this.listener = listener;
    }

    @Override
    public FieldValues get(@Nullable Object name) {
        DocField field = find(name);
        field.moveTo(doc);
        return field;
    }

    @SuppressWarnings("ReferenceEquality")
    private DocField find(@Nullable Object name) {
        for (int i = 0; i < recentCount; i++) {
            if (recentNames[i] == name) return recent[i];
        }
        return lookUp(name);
    }

    private DocField lookUp(@Nullable Object name) {
        if (!(name instanceof String text))
            throw new IllegalArgumentException("a field's name must be a string, and not [" + Casts.nameOf(name) + "]");
        run.read(text);
        DocField field = open.get(text);
        if (field != null) return field;
        MappedField mapped = schema.field(text);
        if (mapped == null) throw new IllegalArgumentException("No field found for [" + text + "] in mapping");
        if (open.size() >= RECENT) run.allocate(BYTES_PER_FIELD);
        field = new DocField(mapped, segment, run, listener);
        open.put(text, field);
        if (recentCount < RECENT) {
            recentNames[recentCount] = text;
            recent[recentCount++] = field;
        }
        return field;
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
        if (!(name instanceof String text)) return false;
        run.read(text);
        return schema.field(text) != null;
    }
}
