package io.sluice.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.ExactTree;
import io.sluice.json.JsonSize;
import io.sluice.json.RawJson;
import io.sluice.mapping.Schema;
import io.sluice.mapping.ShownField;
import io.sluice.mapping.field.MappedField;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A get's {@code stored_fields}. No field is stored apart from the source, so those that are mapped with {@code store} are read from there. */
record StoredFields(List<String> patterns, Schema schema) {
    /** Writes the member {@code fields}, if there are any. It holds one at a time, since hundreds of subfields can show one array. */
    void write(byte[] source, JsonGenerator out) throws IOException {
        List<MappedField> wanted = wanted();
        JsonNode tree = ExactTree.withDecimalsAsText(partWith(wanted, source));
        boolean begun = false;
        for (MappedField field : wanted) {
            List<JsonNode> values = ShownField.of(field, null).inSource(schema, tree);
            if (values.isEmpty()) continue;
            if (!begun) out.writeObjectFieldStart("fields");
            begun = true;
            out.writePOJOField(field.name(), values);
        }
        if (begun) out.writeEndObject();
    }

    /** How many times {@link #write} may go through a source. */
    int passes() {
        return wanted().size();
    }

    /** What {@link #write} takes for a moment, beside the source's own members. */
    long treeBytes(byte[] source) {
        return JsonSize.of(partWith(wanted(), source)).treeBytes();
    }

    private List<MappedField> wanted() {
        return patterns.stream()
                .flatMap(pattern -> schema.fieldsMatching(pattern).stream())
                .filter(MappedField::stored)
                .distinct()
                .toList();
    }

    /** The members that could hold those fields. A tree of the others could be fifty times the source. */
    private byte[] partWith(List<MappedField> fields, byte[] source) {
        Set<String> heads = fields.stream()
                .flatMap(field -> schema.sourcePaths(field).stream())
                .map(StoredFields::headOf)
                .collect(Collectors.toSet());
        Map<String, RawJson> members = RawJson.of(source).members();
        members.keySet().removeIf(name -> !heads.contains(headOf(name)));
        return RawJson.object(members).toBytes();
    }

    private static String headOf(String path) {
        int dot = path.indexOf('.');
        return dot < 0 ? path : path.substring(0, dot);
    }
}
