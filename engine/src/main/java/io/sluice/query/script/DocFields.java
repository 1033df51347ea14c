package io.sluice.query.script;

import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedVector;
import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.Doc;
import io.sluice.script.runtime.FieldValues;
import io.sluice.script.runtime.NameTable;
import io.sluice.script.runtime.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/** A script's {@code doc} in one segment. A field is opened when the script first reads it. */
final class DocFields extends Doc {
    /** About what a field's doc values take while they are open. */
    private static final int BYTES_PER_FIELD = 2 << 10;

    /** What a name stands for. */
    private static final class Named {
        final @Nullable MappedField mapped;

        @Nullable
        FieldValues values;

        Named(@Nullable MappedField mapped) {
            this.mapped = mapped;
        }
    }

    final LeafReader segment;

    private final Schema schema;
    private final Run run;
    private final LongConsumer listener;
    private final NameTable<Named> first = new NameTable<>(NameTable.MAX_SIZE);

    /** Only mapped names, since a script can make others without end. */
    private final Map<String, Named> further = new HashMap<>();

    DocFields(Schema schema, LeafReader segment, Run run, LongConsumer listener) {
        this.schema = schema;
        this.segment = segment;
        this.run = run;
        this.listener = listener;
    }

    @Override
    protected FieldValues open(@Nullable Object name) {
        Named named = name instanceof String text ? find(text) : null;
        return named != null && named.values != null ? named.values : create(name, named);
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
        return name instanceof String text && find(text).mapped != null;
    }

    private Named find(String name) {
        Named known = first.get(name);
        return known != null ? known : lookUp(name);
    }

    private Named lookUp(String name) {
        run.read(name);
        Named named = further.get(name);
        if (named != null) return named;
        named = new Named(schema.field(name));
        if (first.size() < NameTable.MAX_SIZE) {
            first.add(name, named);
        } else if (named.mapped != null) {
            run.allocate(BYTES_PER_FIELD);
            further.put(name, named);
        }
        return named;
    }

    private FieldValues create(@Nullable Object name, @Nullable Named named) {
        if (named == null)
            throw new IllegalArgumentException("a field's name must be a string, and not [" + Casts.nameOf(name) + "]");
        if (named.mapped == null) throw new IllegalArgumentException("No field found for [" + name + "] in mapping");
        named.values = named.mapped instanceof MappedVector vector
                ? new DocVector(vector, segment, run)
                : new DocField(named.mapped, segment, run, listener);
        return named.values;
    }
}
