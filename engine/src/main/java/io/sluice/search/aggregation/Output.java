package io.sluice.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.ValueFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Where one answer's aggregations are rendered. It counts their buckets. */
public final class Output {
    final JsonGenerator json;
    final boolean typedKeys;
    final boolean totalAsInt;
    final LongSupplier nowMillis;
    private final List<Schema> schemas;
    private List<Set<String>> unmapped = List.of();
    private int buckets;

    /** The schemas are those of every index searched. */
    public Output(JsonGenerator json, List<Schema> schemas, boolean typedKeys, boolean totalAsInt, long nowMillis) {
        this.json = json;
        this.schemas = schemas;
        this.typedKeys = typedKeys;
        this.totalAsInt = totalAsInt;
        this.nowMillis = () -> nowMillis;
    }

    /** Takes these fields of each schema for unmapped, as a view did that is older than they are. */
    public Output without(List<Set<String>> fieldsOfEach) {
        unmapped = fieldsOfEach;
        return this;
    }

    /** The field in each index that maps it. */
    List<MappedField> fieldsNamed(String name) {
        List<MappedField> fields = new ArrayList<>(1);
        for (int i = 0; i < schemas.size(); i++) {
            if (!unmapped.isEmpty() && unmapped.get(i).contains(name)) continue;
            MappedField field = schemas.get(i).field(name);
            if (field != null) fields.add(field);
        }
        return fields;
    }

    void countBucket() {
        if (++buckets > Workspace.MAX_BUCKETS) {
            throw Workspace.tooManyBuckets(
                    "Must be less than or equal to: [" + Workspace.MAX_BUCKETS + "] but was [" + buckets + "].");
        }
    }

    /** Writes {@code name_as_string}, if the format has a text for the value. */
    void asString(String name, ValueFormat format, Number value) throws IOException {
        String text = format.exactText(value);
        if (text != null) json.writeStringField(name + "_as_string", text);
    }

    void startBuckets(boolean keyed) throws IOException {
        if (keyed) json.writeObjectFieldStart("buckets");
        else json.writeArrayFieldStart("buckets");
    }

    /** Opens a bucket's object, under its key if the buckets are keyed. */
    void startBucket(@Nullable String key) throws IOException {
        countBucket();
        if (key != null) json.writeFieldName(key);
        json.writeStartObject();
    }

    void endBuckets(boolean keyed) throws IOException {
        if (keyed) json.writeEndObject();
        else json.writeEndArray();
    }
}
