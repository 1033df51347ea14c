package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.ShownField;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.request.HitContents;
import io.sluice.search.request.HitContents.FieldPattern;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** The {@code fields} of a hit, from doc values and from its source. Threads share it. */
final class HitFields {
    private final Schema schema;
    private final Map<String, ShownField> fromDocValues = new LinkedHashMap<>();
    private final Map<String, ShownField> fromSource = new LinkedHashMap<>();

    HitFields(HitContents contents, Schema schema, @Nullable MappedField collapse) {
        this.schema = schema;
        if (collapse != null) fromDocValues.put(collapse.name(), ShownField.of(collapse, null));
        for (FieldPattern pattern : contents.docValueFields()) {
            schema.refuseOtherMetadata(pattern.pattern(), "[docvalue_fields]");
            for (MappedField field : schema.fieldsMatching(pattern.pattern())) {
                if (!pattern.pattern().contains("*")) field.requireDocValues();
                if (field.docValues() != MappedField.DocValues.NONE)
                    fromDocValues.put(field.name(), ShownField.of(field, pattern.format()));
            }
        }
        for (FieldPattern pattern : contents.storedFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern())) {
                if (field.stored()) fromSource.put(field.name(), ShownField.of(field, pattern.format()));
            }
        }
        for (FieldPattern pattern : contents.sourceFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern()))
                fromSource.put(field.name(), ShownField.of(field, pattern.format()));
        }
    }

    boolean needsSource() {
        return !fromSource.isEmpty();
    }

    /** The values by field name. A field that has none is left out. */
    ObjectNode read(LeafReader segment, int doc, byte[] source) throws IOException {
        ObjectNode fields = Json.object();
        for (ShownField wanted : fromDocValues.values()) put(fields, wanted, docValues(wanted, segment, doc));
        if (needsSource()) {
            JsonNode tree = Json.parse(source);
            for (ShownField wanted : fromSource.values()) put(fields, wanted, wanted.inSource(schema, tree));
        }
        return fields;
    }

    private static void put(ObjectNode fields, ShownField wanted, List<JsonNode> values) {
        if (!values.isEmpty()) fields.putArray(wanted.field().name()).addAll(values);
    }

    private static List<JsonNode> docValues(ShownField wanted, LeafReader segment, int doc) throws IOException {
        List<JsonNode> values = new ArrayList<>();
        if (wanted.field().docValues() == MappedField.DocValues.KEYWORD) {
            SortedSetDocValues keywords =
                    DocValues.getSortedSet(segment, wanted.field().name());
            for (int left = keywords.advanceExact(doc) ? keywords.docValueCount() : 0; left > 0; left--) {
                values.add(
                        TextNode.valueOf(keywords.lookupOrd(keywords.nextOrd()).utf8ToString()));
            }
        } else {
            SortedNumericDocValues numbers =
                    DocValues.getSortedNumeric(segment, wanted.field().name());
            for (int left = numbers.advanceExact(doc) ? numbers.docValueCount() : 0; left > 0; left--) {
                JsonNode value = wanted.ofDocValue(numbers.nextValue());
                values.add(value.isFloat() ? DoubleNode.valueOf(value.doubleValue()) : value);
            }
        }
        return values;
    }
}
