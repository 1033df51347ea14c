package io.sluice.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.index.document.SourceVector;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.MeteredPattern;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.Mapped;
import io.sluice.mapping.field.MappedCompletion;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.mapping.field.MappedGeoShape;
import io.sluice.mapping.field.MappedObject;
import io.sluice.mapping.field.MappedObject.Dynamic;
import io.sluice.mapping.field.MappedVector;
import io.sluice.mapping.field.UnsupportedValueException;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Turns a document's source into Lucene fields in one streaming pass. What the index writer would refuse is a 400. */
public final class DocumentParser {
    /** The most Lucene fields that one document may make, beside its completions' further forms. */
    public static final int MAX_VALUES = 100_000;

    /** A Lucene field as an object, and its value in the writer's buffer. */
    private static final int BYTES_FOR_A_FIELD = 72;

    private static final int BYTES_FOR_A_NODE = 80;
    private static final int BYTES_FOR_A_NESTED_DOCUMENT = 200;
    /** Values that make no field, as under {@code ignore_above}, are not limited by {@link #MAX_VALUES}. */
    private static final int STEPS_FOR_A_VALUE = 2;

    private static final int STEPS_FOR_A_FAILURE = 100;
    private static final int PREVIEW_LENGTH = 100;

    private static final ObjectReader PART =
            Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final Schema schema;
    private final String id;
    private final JsonParser json;
    private final DocumentBlock block = new DocumentBlock();
    private final Map<String, JsonNode> additions = new LinkedHashMap<>();
    private final Set<CutInput> cutInputs = new LinkedHashSet<>();
    private final boolean lenient;
    private final AnalysisMeter meter = AnalysisMeter.current();

    private long addedCharacters;
    private int values;
    private int roomForForms = MappedCompletion.ROOM_FOR_FURTHER_FORMS;
    private boolean copying;
    /** As in OpenSearch, a member that is null passes a {@code strict} that its object only inherits. */
    private boolean passesStrict;

    private DocumentParser(Schema schema, String id, JsonParser json, boolean lenient) {
        this.lenient = lenient;
        this.schema = schema;
        this.id = id;
        this.json = json;
    }

    public static ParsedDocument parse(Schema schema, String id, byte[] source) {
        DocumentParser pass = read(schema, id, source, false);
        if (pass.additions.isEmpty()) return new ParsedDocument.Fields(pass.fields(), pass.cutInputs);
        ObjectNode addition = Json.object();
        Schema extended = schema;
        // A document that its own additions would not accept must leave the mapping alone. What a template maps may
        // lead to more fields.
        for (int round = 0; !pass.additions.isEmpty(); round++) {
            if (round > schema.rules().maxDepth())
                throw SluiceException.mapping("the dynamic templates keep adding fields to this document");
            try {
                extended.requireRoomFor(pass.additions);
                addition.withObjectProperty("properties").setAll(pass.additions);
                extended = schema.mergeDynamic(addition);
                pass = read(extended, id, source, false);
            } catch (SluiceException e) {
                // With no addition yet, nothing has been compiled.
                throw e.status() == 400 && !addition.isEmpty() ? new CostlyRefusalException(e) : e;
            }
        }
        return new ParsedDocument.NeedsMapping(addition, extended, pass.cutInputs);
    }

    /** For a source that an older schema accepted, as in a log: it leaves out whatever this schema would refuse. */
    public static List<IndexableField> parseLenient(Schema schema, String id, byte[] source) {
        return read(schema, id, source, true).fields();
    }

    static Set<CutInput> cutInputsOf(Schema schema, String id, byte[] accepted) {
        return read(schema, id, accepted, true).cutInputs;
    }

    private static DocumentParser read(Schema schema, String id, byte[] source, boolean lenient) {
        if (!AnalysisMeter.isRunning()) return meterOfItsOwn().run(() -> read(schema, id, source, lenient));
        try (JsonParser json = Json.MAPPER.getFactory().createParser(source)) {
            if (!(json instanceof UTF8StreamJsonParser) || json.nextToken() != JsonToken.START_OBJECT) {
                throw SluiceException.mapping("failed to parse: a document must be a JSON object in UTF-8");
            }
            var pass = new DocumentParser(schema, id, json, lenient);
            MeteredPattern.sharingSteps(() -> {
                pass.object(schema.root());
                return pass;
            });
            if (json.nextToken() != null)
                throw SluiceException.mapping("failed to parse: there is text after the document");

            return pass;
        } catch (IOException e) {

            throw SluiceException.mapping("failed to parse: " + Json.complaint(e));
        }
    }

    private List<IndexableField> fields() {
        return block.finish(schema.rules().order());
    }

    /** For a caller that only asks whether a document fits. The primary that indexes it measures its plain texts. */
    private static AnalysisMeter meterOfItsOwn() {
        MemoryClaim alone = MemoryLedger.forWholeHeap().requests().open();
        return AnalysisMeter.forNewDocument(
                new AnalysisMeter.Shared(Long.MAX_VALUE), made -> alone.add(made - alone.bytes()));
    }

    private void nested(MappedObject object, MappedObject.Nesting nesting) throws IOException {
        block.begin(object, nesting, schema.rules().maxNestedObjects());
        object(object);
        int added = block.end(nesting);
        values += added;
        meter.addBytes(BYTES_FOR_A_NESTED_DOCUMENT + (long) added * BYTES_FOR_A_FIELD);
        if (values > MAX_VALUES && !lenient) throw tooManyValues();
    }

    private static SluiceException tooManyValues() {
        return SluiceException.mapping("a document may index at most " + MAX_VALUES + " values");
    }

    private void object(MappedObject object) throws IOException {
        if (!object.enabled()) {
            json.skipChildren();
            return;
        }
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            passesStrict = json.nextToken() == JsonToken.VALUE_NULL
                    && !object.definition().has("dynamic");
            try {
                property(object, name);
            } catch (SluiceException e) {
                refuse(e);
            }
        }
    }

    /** Reads the current value as the child of that name, which may be dotted. */
    private void property(MappedObject parent, String name) throws IOException {
        Mapped child = parent.children().get(name);
        if (child != null) {
            value(child, parent, name);
            return;
        }
        if (name.isBlank() || name.startsWith(".") || name.endsWith(".") || name.contains("..")) {
            throw SluiceException.mapping("field name [" + parent.prefix() + name + "] is empty or has an empty part");
        }
        int dot = name.indexOf('.');
        if (dot < 0) {
            if (acceptsNew(parent, name)) value(null, parent, name);
            return;
        }
        String head = name.substring(0, dot);
        MappedObject object = switch (parent.children().get(head)) {
            case null -> acceptsNew(parent, head) ? newObject(parent, head) : null;
            case MappedObject known -> known;
            case MappedField field ->
                throw SluiceException.mapping(
                        "Could not add [" + parent.prefix() + name + "]: " + field + " is not an object");
        };
        if (object != null && object.nesting() != null && object.enabled() && !copying) {
            throw SluiceException.mapping("Cannot add a value for field [" + parent.prefix() + name
                    + "] since one of the intermediate objects is mapped as a nested object: [" + object.path() + "]");
        }
        if (object != null && object.enabled()) property(object, name.substring(dot + 1));
        else json.skipChildren();
    }

    private void value(@Nullable Mapped mapped, MappedObject parent, String name) throws IOException {
        JsonToken token = json.currentToken();
        if (token.isStructStart() && mapped instanceof MappedGeoPoint places) {
            for (JsonNode place : GeoPoint.values(meteredTree()).toList())
                index(places, place.asToken(), place.isContainerNode() ? place.toString() : place.asText());
        } else if (token == JsonToken.START_ARRAY && mapped instanceof MappedVector vector) {
            index(vector, token, "[...]");
        } else if (token == JsonToken.START_OBJECT && mapped instanceof MappedField whole && whole.takesObjects()) {
            index(whole, token, meteredTree().toString());
        } else if (token == JsonToken.START_ARRAY && mapped == null && isTemplatedWhole(parent, name)) {
            newObject(parent, name);
            json.skipChildren();
        } else if (token == JsonToken.START_ARRAY) {
            while (json.nextToken() != JsonToken.END_ARRAY) {
                try {
                    value(mapped, parent, name);
                } catch (SluiceException e) {
                    refuse(e);
                }
            }
        } else if (mapped instanceof MappedField field) {
            field(field, token);
        } else if (token == JsonToken.START_OBJECT) {
            MappedObject object = mapped instanceof MappedObject known ? known : newObject(parent, name);
            if (object == null) json.skipChildren();
            else if (object.nesting() != null && object.enabled()) nested(object, object.nesting());
            else object(object);
        } else if (token == JsonToken.VALUE_NULL) {
            return;
        } else if (mapped == null) {
            addNew(parent, name, DynamicFields.definition(token, json.getText(), schema.mappings()));
        } else if (mapped instanceof MappedObject object && object.enabled()) {
            throw SluiceException.mapping("object mapping for [" + parent.prefix() + name + "] tried to parse field ["
                    + name + "] as object, but found a concrete value");
        }
    }

    /** The current value, counted as its tree grows. */
    private JsonNode meteredTree() throws IOException {
        return PART.readTree(new JsonParserDelegate(json) {
            @Override
            public JsonToken nextToken() throws IOException {
                meter.addBytes(BYTES_FOR_A_NODE);
                return super.nextToken();
            }
        });
    }

    private void field(MappedField field, JsonToken token) throws IOException {
        if (token == JsonToken.START_OBJECT) {
            if (!field.lenientByIndex() && !field.ignoresMalformed())
                throw malformed(field, "{...}", "an object is not a value");
            json.skipChildren();
            return;
        }
        String text = json.getText();
        index(field, token, text);
        for (MappedField subfield : field.subfields()) index(subfield, token, text);
        if (copying || field.copyTo().isEmpty()) return;
        copying = true;
        for (String target : field.copyTo()) {
            meter.addSteps(STEPS_FOR_A_VALUE);
            try {
                property(schema.root(), target);
            } catch (SluiceException e) {
                refuse(e);
            }
        }
        copying = false;
    }

    private void index(MappedField field, JsonToken token, String text) throws IOException {
        meter.addSteps(STEPS_FOR_A_VALUE);
        String objection = field instanceof MappedGeoShape shapes ? shapes.objectionTo(token, text) : null;
        try {
            if (values >= MAX_VALUES) throw tooManyValues();
            List<IndexableField> fields = block.fieldsFor(field);
            int before = fields.size();
            if (token == JsonToken.START_ARRAY && field instanceof MappedVector vector) vector.index(json, fields);
            else if (field.index(token, text, fields)) block.list(field);
            values += fields.size() - before;
            // No suggester reads a nested completion, whose copies in its parent would count as values.
            if (field instanceof MappedCompletion completion
                    && fields.size() - before >= MappedCompletion.FIRST_FORMS
                    && schema.levelOf(field.name()).isEmpty())
                roomForForms = completion.indexFurtherForms(
                        token,
                        text,
                        roomForForms,
                        fields,
                        input -> cutInputs.add(CutInput.ofCompletion(field.name(), input)));
            for (int i = before; i < fields.size(); i++) meter.addBytes(bytesOf(fields.get(i)));
        } catch (IllegalArgumentException e) {
            meter.addSteps(STEPS_FOR_A_FAILURE + text.length());
            if (e instanceof UnsupportedValueException) objection = e.getMessage();
            if (!field.ignoresMalformed())
                refuse(malformed(field, text, String.valueOf(objection == null ? e.getMessage() : objection)));
        } catch (SluiceException e) {
            refuse(e);
        }
        if (objection != null) cutInputs.add(new CutInput(field.name(), text, whyMalformed(field, text, objection)));
    }

    /** A text is one string in all the fields that it goes to, but each keyword has bytes of its own, as a term and as a value. */
    private static long bytesOf(IndexableField field) {
        if (field instanceof SourceVector vector)
            return BYTES_FOR_A_FIELD + 2L * Float.BYTES * vector.vectorValue().length;
        BytesRef term = field.numericValue() == null ? field.binaryValue() : null;
        return term == null ? BYTES_FOR_A_FIELD : 2L * (BYTES_FOR_A_FIELD + term.length) + term.bytes.length;
    }

    /** Refuses the document, or in a lenient pass only the current value. */
    private void refuse(SluiceException reason) throws IOException {
        if (!lenient) throw reason;
        json.skipChildren();
    }

    /** Whether an unknown child is to be mapped. If it is to be ignored, its value is skipped. */
    private boolean acceptsNew(MappedObject parent, String name) throws IOException {
        String prefix = parent.prefix();
        if (prefix.isEmpty() && Schema.isReserved(name)) {
            throw SluiceException.mapping(
                    "Field [" + name + "] is a metadata field and cannot be added inside a document."
                            + " Use the index API request parameters.");
        }
        if (parent.dynamic() == Dynamic.STRICT && passesStrict) return false;
        if (parent.dynamic() == Dynamic.STRICT) throw notAllowed(parent, name);
        if (parent.dynamic() == Dynamic.FALSE) json.skipChildren();
        return parent.dynamic() != Dynamic.FALSE;
    }

    private static SluiceException notAllowed(MappedObject parent, String name) {
        String prefix = parent.prefix();
        String within = prefix.isEmpty() ? "_doc" : prefix.substring(0, prefix.length() - 1);
        return new SluiceException(
                400,
                "strict_dynamic_mapping_exception",
                "mapping set to " + parent.dynamic().name().toLowerCase(Locale.ROOT) + ", dynamic introduction of ["
                        + name + "] within [" + within + "] is not allowed");
    }

    /** Whether a new array is a point's coordinates or a vector, and not a list of numbers. */
    private boolean isTemplatedWhole(MappedObject parent, String name) {
        ObjectNode templated = schema.templated(parent.prefix(), name, DynamicFields.typed("object"));
        return templated != null
                && List.of("geo_point", "knn_vector")
                        .contains(templated.path("type").asText());
    }

    /** Maps a new child, if its parent allows that. Returns whether it got the usual mapping. */
    private boolean addNew(MappedObject parent, String name, ObjectNode usual) {
        ObjectNode templated = schema.templated(parent.prefix(), name, usual);
        if (templated == null && parent.dynamic() == Dynamic.STRICT_ALLOW_TEMPLATES) throw notAllowed(parent, name);
        if (templated == null && parent.dynamic() == Dynamic.FALSE_ALLOW_TEMPLATES) return false;
        MappingSize.requireName(parent.prefix(), name);
        add(parent.prefix() + name, Objects.requireNonNullElse(templated, usual));
        return templated == null;
    }

    /** Null if its content is not to be read in this pass: it is ignored, or a template's mapping must be compiled first. */
    private @Nullable MappedObject newObject(MappedObject parent, String name) {
        String prefix = parent.prefix() + name + ".";
        int maxDepth = schema.rules().maxDepth();
        if (prefix.chars().filter(character -> character == '.').count() >= maxDepth)
            throw MappingMerger.tooDeep(maxDepth, prefix);
        ObjectNode definition = DynamicFields.typed("object");
        return addNew(parent, name, definition)
                ? new MappedObject(prefix, Dynamic.TRUE, true, null, Map.of(), definition)
                : null;
    }

    private void add(String name, ObjectNode definition) {
        JsonNode earlier = additions.putIfAbsent(name, definition);
        // Taking the first type of [1, 1.5] would silently truncate the second value.
        if (earlier != null) MappingMerger.requireSameType(earlier, definition, name);
        if (earlier == null) addedCharacters += name.length() + MappingSize.textOf(definition);
        if (addedCharacters > MappingSize.MAX_CHARACTERS) throw MappingSize.tooLarge();
        if (additions.size() > schema.rules().maxFields())
            throw MappingCompiler.tooManyFields(schema.rules().maxFields());
    }

    private SluiceException malformed(MappedField field, String value, String cause) {
        return SluiceException.mapping(whyMalformed(field, value, cause));
    }

    private String whyMalformed(MappedField field, String value, String cause) {
        return "failed to parse " + field + " in document with id '" + id + "'. Preview of field's value: '"
                + preview(value) + "': " + preview(cause);
    }

    private static String preview(String text) {
        return text.length() <= 2 * PREVIEW_LENGTH ? text : text.substring(0, PREVIEW_LENGTH) + "...";
    }
}
