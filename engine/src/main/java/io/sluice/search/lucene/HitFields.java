package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.ExactTree;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.ShownField;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.request.HitContents;
import io.sluice.search.request.HitContents.FieldPattern;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** The {@code fields} of a hit, from doc values and from its source. Threads share it. */
final class HitFields {
    /** In the tree, and written out in blocks that are then joined. */
    private static final int BYTES_PER_VALUE = 100;

    private static final int BYTES_PER_CHARACTER = 8;

    /** Each pattern makes a format for each field that it matches. */
    private static final int BYTES_PER_FIELD = 128;

    private static final int BYTES_PER_FORMAT_CHARACTER = 64;

    private final Schema schema;
    private final List<ShownField> fromDocValues = new ArrayList<>();
    private final Map<String, ShownField> stored = new LinkedHashMap<>();
    private final Map<String, ShownField> fromSource = new LinkedHashMap<>();

    HitFields(HitContents contents, Schema schema, @Nullable MappedField collapse) {
        this.schema = schema;
        for (FieldPattern pattern : contents.docValueFields()) {
            schema.refuseOtherMetadata(pattern.pattern(), "[docvalue_fields]");
            for (MappedField field : schema.fieldsMatching(pattern.pattern())) {
                if (!pattern.pattern().contains("*")) field.requireDocValues();
                if (field.docValues() != MappedField.DocValues.NONE) fromDocValues.add(shown(field, pattern));
            }
        }
        schema.rules().require(OptionalLimit.DOC_VALUE_FIELDS, fromDocValues.size());
        if (collapse != null
                && fromDocValues.stream()
                        .noneMatch(shown -> shown.field().name().equals(collapse.name())))
            fromDocValues.addFirst(ShownField.of(collapse, null));
        for (FieldPattern pattern : contents.storedFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern())) {
                if (field.stored()) stored.put(field.name(), shown(field, pattern));
            }
        }
        for (FieldPattern pattern : contents.sourceFields()) {
            for (MappedField field : schema.fieldsMatching(pattern.pattern()))
                fromSource.put(field.name(), shown(field, pattern));
        }
    }

    private ShownField shown(MappedField field, FieldPattern pattern) {
        String format = pattern.format();
        long bytes = BYTES_PER_FIELD + (format == null ? 0L : (long) BYTES_PER_FORMAT_CHARACTER * format.length());
        RequestWork.claim(bytes);

        return ShownField.of(field, format);
    }

    boolean isEmpty() {
        return fromDocValues.isEmpty() && !needsSource();
    }

    boolean needsSource() {
        return !stored.isEmpty() || !fromSource.isEmpty();
    }

    /**
     * The values by field name. A field that has none is left out. Only stored fields are read from the whole source.
     *
     * @param root the document itself, unless that is a nested object
     */
    ObjectNode read(LeafReader segment, int doc, int root, byte[] visible, byte[] whole, GrowingHold memory)
            throws IOException {
        ObjectNode fields = Json.object();
        for (ShownField wanted : fromDocValues) {
            // A field that is asked for again, in another format, gets both.
            ArrayNode values =
                    fields.get(wanted.field().name()) instanceof ArrayNode earlier ? earlier : fields.arrayNode();
            int holder = wanted.field().name().equals(MetadataFields.SEQ_NO) ? root : doc;
            forEachDocValue(wanted, segment, holder, value -> add(value, values, memory));
            put(fields, wanted, values);
        }
        if (!stored.isEmpty()) read(stored.values(), ExactTree.withDecimalsAsText(whole), fields, memory);
        if (!fromSource.isEmpty()) read(fromSource.values(), Json.parse(visible), fields, memory);
        return fields;
    }

    private void read(Collection<ShownField> all, JsonNode source, ObjectNode fields, GrowingHold memory) {
        for (ShownField wanted : all) {
            ArrayNode values = fields.arrayNode();
            wanted.forEachInSource(schema, source, value -> add(value, values, memory));
            put(fields, wanted, values);
        }
    }

    /** A format, or many fields of one source value, can make far more text than the document has. */
    private static void add(JsonNode value, ArrayNode values, GrowingHold memory) {
        long text = value.isTextual() ? value.textValue().length() : 0;
        memory.add(BYTES_PER_VALUE * (1L + value.size()) + BYTES_PER_CHARACTER * text);
        values.add(value);
    }

    private static void put(ObjectNode fields, ShownField wanted, ArrayNode values) {
        if (!values.isEmpty()) fields.set(wanted.field().name(), values);
    }

    private static void forEachDocValue(ShownField wanted, LeafReader segment, int doc, Consumer<JsonNode> action)
            throws IOException {
        if (wanted.field().docValues() == MappedField.DocValues.KEYWORD) {
            SortedSetDocValues keywords =
                    DocValues.getSortedSet(segment, wanted.field().name());
            for (int left = keywords.advanceExact(doc) ? keywords.docValueCount() : 0; left > 0; left--) {
                action.accept(
                        TextNode.valueOf(keywords.lookupOrd(keywords.nextOrd()).utf8ToString()));
            }
        } else {
            SortedNumericDocValues numbers =
                    DocValues.getSortedNumeric(segment, wanted.field().name());
            for (int left = numbers.advanceExact(doc) ? numbers.docValueCount() : 0; left > 0; left--) {
                JsonNode value = wanted.ofDocValue(numbers.nextValue());
                action.accept(value.isFloat() ? DoubleNode.valueOf(value.doubleValue()) : value);
            }
        }
    }
}
