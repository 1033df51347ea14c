package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.common.Json;
import io.sluice.common.SluiceException;
import io.sluice.common.SourcePaths;
import io.sluice.mapping.GeoPoint;
import io.sluice.mapping.MappedField;
import io.sluice.mapping.MappedGeoPoint;
import io.sluice.mapping.Schema;
import io.sluice.mapping.ValueFormat;
import io.sluice.search.request.HitContents;
import io.sluice.search.request.HitContents.FieldPattern;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** The {@code fields} of a hit, from doc values and from its source. Threads share it. */
final class HitFields {
    private final Schema schema;
    private final Map<String, Wanted> fromDocValues = new LinkedHashMap<>();
    private final Map<String, Wanted> fromSource = new LinkedHashMap<>();

    /** The format is null for a field that is not a number. */
    private record Wanted(MappedField field, @Nullable ValueFormat format) {
        Wanted(MappedField field, FieldPattern pattern) {
            this(field, isNumber(field) || pattern.format() != null ? field.format(pattern.format(), null) : null);
        }

        private static boolean isNumber(MappedField field) {
            return field.docValues() != MappedField.DocValues.NONE
                    && field.docValues() != MappedField.DocValues.KEYWORD;
        }

        JsonNode shown(long docValue) {
            if (field.type().equals("boolean")) return BooleanNode.valueOf(docValue != 0);
            ValueFormat numbers = Objects.requireNonNull(format);
            String text = numbers.text(field.decode(docValue));
            return text != null ? TextNode.valueOf(text) : numbers.sortValue(docValue);
        }
    }

    HitFields(HitContents contents, Schema schema, @Nullable MappedField collapse) {
        this.schema = schema;
        if (collapse != null)
            fromDocValues.put(collapse.name(), new Wanted(collapse, new FieldPattern(collapse.name(), null)));
        for (FieldPattern pattern : contents.docValueFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern())) {
                if (!pattern.pattern().contains("*")) field.requireDocValues();
                if (field.docValues() != MappedField.DocValues.NONE)
                    fromDocValues.put(field.name(), new Wanted(field, pattern));
            }
        }
        for (FieldPattern pattern : contents.storedFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern())) {
                if (field.stored()) fromSource.put(field.name(), new Wanted(field, pattern));
            }
        }
        for (FieldPattern pattern : contents.sourceFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern()))
                fromSource.put(field.name(), new Wanted(field, pattern));
        }
    }

    boolean needsSource() {
        return !fromSource.isEmpty();
    }

    /** The values by field name. A field that has none is left out. */
    ObjectNode read(LeafReader segment, int doc, byte[] source) throws IOException {
        ObjectNode fields = Json.object();
        for (Wanted wanted : fromDocValues.values()) put(fields, wanted, docValues(wanted, segment, doc));
        if (needsSource()) {
            JsonNode tree = Json.parse(source);
            for (Wanted wanted : fromSource.values()) put(fields, wanted, sourceValues(wanted, tree));
        }
        return fields;
    }

    private static void put(ObjectNode fields, Wanted wanted, List<JsonNode> values) {
        if (!values.isEmpty()) fields.putArray(wanted.field().name()).addAll(values);
    }

    private static List<JsonNode> docValues(Wanted wanted, LeafReader segment, int doc) throws IOException {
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
                JsonNode value = wanted.shown(numbers.nextValue());
                values.add(value.isFloat() ? DoubleNode.valueOf(value.doubleValue()) : value);
            }
        }
        return values;
    }

    private List<JsonNode> sourceValues(Wanted wanted, JsonNode source) {
        String path = schema.sourcePath(wanted.field());
        if (wanted.field() instanceof MappedGeoPoint) return places(SourcePaths.follow(source, path));
        List<JsonNode> values = new ArrayList<>();
        for (JsonNode value : SourcePaths.values(source, path)) {
            try {
                values.add(
                        wanted.format() == null
                                ? TextNode.valueOf(value.asText())
                                : wanted.shown(
                                        wanted.field().format(null, null).docValue(value, System::currentTimeMillis)));
            } catch (SluiceException malformed) {
                // The mapping ignores such values, or it came after the document. Either way the field lacks this one.
            }
        }
        return values;
    }

    private static List<JsonNode> places(Stream<JsonNode> found) {
        List<JsonNode> places = new ArrayList<>();
        for (JsonNode value : found.flatMap(GeoPoint::values).toList()) {
            try {
                places.add(GeoPoint.parse(value).toGeoJson());
            } catch (IllegalArgumentException malformed) {
                // It was not indexed either.
            }
        }
        return places;
    }
}
