package io.sluice.search.syntax;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Fields that give an unmapped name a type, for {@code unmapped_type} and {@code value_type}. No document has them. */
public final class StandIns {
    private static final String NAME = "stand_in";
    private static final Map<String, MappedField> BY_TYPE = new ConcurrentHashMap<>();

    private StandIns() {}

    /** An unknown type is a 400. */
    public static MappedField of(String type) {
        return BY_TYPE.computeIfAbsent(type.equals("string") ? "keyword" : type, StandIns::map);
    }

    private static MappedField map(String type) {
        ObjectNode mappings = Json.object();
        mappings.putObject("properties").putObject(NAME).put("type", type);
        MappedField field = Schema.of(Json.object(), mappings).field(NAME);
        if (field == null) throw SluiceException.illegalArgument("a field of type [" + type + "] has no values");
        return field;
    }
}
