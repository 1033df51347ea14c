package io.sluice.mapping;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.FieldSpec;
import io.sluice.mapping.field.IndexRules;
import io.sluice.mapping.field.Mapped;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedObject;
import io.sluice.mapping.field.MappedObject.Dynamic;
import io.sluice.source.SourceFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks a mapping whose dotted names are already expanded, and builds its objects and fields. Used once. */
final class MappingCompiler {
    /** Names that the engine or OpenSearch's API gives a meaning to. */
    static final Set<String> RESERVED = Set.of(
            "_id",
            "_routing",
            "_source",
            "_version",
            "_seq_no",
            "_primary_term",
            "_index",
            "_header",
            "_ignored",
            MetadataFields.NESTED_PATH,
            "_doc_count",
            "_data_stream_timestamp",
            MappedField.FIELD_NAMES);

    private static final int MAX_TEMPLATES = 200;
    private static final int MAX_TEMPLATE_DEPTH = 20;

    private final IndexRules rules;
    private final List<DynamicTemplate> templates = new ArrayList<>();
    private final Map<String, MappedField> fields = new LinkedHashMap<>();
    private final Map<String, MappedObject> nested = new LinkedHashMap<>();
    private SourceFilter shownSource = SourceFilter.ALL;
    private int count;

    /** How many of the nested objects around the field at hand are included in a parent. */
    private int including;

    MappingCompiler(IndexRules rules) {
        this.rules = rules;
    }

    static SluiceException tooManyFields(int limit) {
        return SluiceException.illegalArgument("Limit of total fields [" + limit + "] has been exceeded");
    }

    /** Every field by full name, subfields included, once {@link #root} has run. */
    Map<String, MappedField> fields() {
        return fields;
    }

    /** How many objects, fields and subfields count towards the limit, once {@link #root} has run. */
    int counted() {
        return count;
    }

    /** The nested objects by path, once {@link #root} has run. */
    Map<String, MappedObject> nested() {
        return nested;
    }

    SourceFilter shownSource() {
        return shownSource;
    }

    List<DynamicTemplate> templates() {
        return templates;
    }

    MappedObject root(ObjectNode mapping) {
        var options = new JsonOptions(mapping, "the root of the mapping", SluiceException::mapping);
        JsonNode meta = options.get("_meta");
        if (meta != null && !meta.isObject()) throw options.invalid("_meta", "must be an object");
        if (meta != null && depth(meta) > Json.MAX_NESTING / 2)
            throw options.error("has a [_meta] that nests too deeply");
        if (meta != null) options.changed().set("_meta", meta);
        JsonOptions routing = section(options, "_routing");
        if (routing.flag("required", false)) options.changed().set("_routing", routing.changed());
        routing.finish();
        JsonOptions source = section(options, "_source");
        source.onlyDefault("enabled", "true");
        shownSource = new SourceFilter(true, source.texts("includes"), source.texts("excludes"));
        shownSource
                .includes()
                .forEach(pattern -> options.changed()
                        .withObjectProperty("_source")
                        .withArrayProperty("includes")
                        .add(pattern));
        shownSource
                .excludes()
                .forEach(pattern -> options.changed()
                        .withObjectProperty("_source")
                        .withArrayProperty("excludes")
                        .add(pattern));
        source.finish();
        for (String detection : List.of("date_detection", "numeric_detection")) {
            if (options.get(detection) != null) options.changed().put(detection, options.flag(detection, false));
        }
        List<JsonNode> entries = options.list("dynamic_templates");
        if (entries.size() > MAX_TEMPLATES)
            throw options.error("has more than " + MAX_TEMPLATES + " [dynamic_templates]");
        for (JsonNode entry : entries) {
            if (depth(entry) > MAX_TEMPLATE_DEPTH) throw options.error("has a dynamic template that nests too deeply");
            templates.add(DynamicTemplate.parse(entry, rules));
            options.changed().withArrayProperty("dynamic_templates").add(entry);
        }
        MappedObject root = object("", options, Dynamic.TRUE, null);
        for (String name : root.children().keySet()) {
            if (RESERVED.contains(name))
                throw SluiceException.mapping("Field [" + name + "] is a metadata field and cannot be mapped");
        }
        return root;
    }

    private MappedObject object(
            String prefix, JsonOptions options, Dynamic inherited, MappedObject.@Nullable Nesting nesting) {
        ObjectNode definition = options.changed();
        Dynamic dynamic = options.choice("dynamic", inherited);
        if (options.get("dynamic") != null)
            definition.put("dynamic", dynamic.name().toLowerCase(Locale.ROOT));
        boolean enabled = options.flag("enabled", true);
        Map<String, Mapped> children = new HashMap<>();
        sorted(options.get("properties")).forEach((name, child) -> {
            Mapped mapped = MappingMerger.isObject(child)
                    ? childObject(prefix + name, child, dynamic)
                    : field(prefix + name, child, false);
            children.put(name, mapped);
            definition.withObjectProperty("properties").set(name, mapped.definition());
        });
        options.finish();
        return new MappedObject(prefix, dynamic, enabled, nesting, children, definition);
    }

    private MappedObject childObject(String name, JsonNode definition, Dynamic inherited) {
        count();
        var options = new JsonOptions(definition, "object [" + name + "]", SluiceException::mapping);
        options.get("type");
        if (!MappingMerger.isNested(definition)) {
            if (!definition.has("properties")) options.changed().put("type", "object");
            return object(name + ".", options, inherited, null);
        }
        options.changed().put("type", "nested");
        var nesting = new MappedObject.Nesting(
                options.flag("include_in_parent", false), options.flag("include_in_root", false));
        int included = nesting.inParent() || nesting.inRoot() ? 1 : 0;
        including += included;
        MappedObject object = object(name + ".", options, inherited, nesting);
        including -= included;
        nested.put(name, object);
        if (nested.size() > rules.maxNestedFields())
            throw SluiceException.illegalArgument(
                    "Limit of nested fields [" + rules.maxNestedFields() + "] has been exceeded");
        return object;
    }

    private MappedField field(String name, JsonNode definition, boolean isSubfield) {
        count();
        var options = new JsonOptions(definition, "field [" + name + "]", SluiceException::mapping);
        String type = options.requireText("type");
        List<MappedField> subfields = new ArrayList<>();
        JsonNode subfieldDefinitions = isSubfield ? null : options.get("fields");
        if (subfieldDefinitions != null && !subfieldDefinitions.isObject())
            throw options.invalid("fields", "must be an object");
        sorted(subfieldDefinitions).forEach((key, child) -> {
            if (key.isBlank() || key.contains("."))
                throw options.error("has a subfield whose name is empty or has a dot: [" + key + "]");
            MappedField subfield = field(name + "." + key, child, true);
            subfields.add(subfield);
            // Those that its type implies get the same values.
            subfields.addAll(subfield.subfields());
            options.changed().withObjectProperty("fields").set(key, subfield.definition());
        });
        MappedField field;
        try {
            field = new FieldSpec(name, type, options, rules, subfields, including > 0).create();
            field.index(JsonToken.VALUE_NULL, "", new ArrayList<>());
        } catch (IllegalArgumentException e) {
            throw options.error("has an invalid [format] or [null_value]: " + e.getMessage());
        }
        if (isSubfield && !field.copyTo().isEmpty()) throw options.error("is a subfield, and cannot have [copy_to]");
        options.finish();
        // The canonical mapping has a decimal's null value as a number, however it was written.
        if (field.isDecimal()) options.number("null_value", Double.NaN);
        fields.put(name, field);
        for (MappedField subfield : field.subfields()) {
            MappedField known = fields.putIfAbsent(subfield.name(), subfield);
            if (known == null) count();
            else if (!known.equals(subfield))
                throw options.error("has the subfield [" + subfield.name() + "] by its type already");
        }
        return field;
    }

    private void count() {
        if (++count > rules.maxFields()) throw tooManyFields(rules.maxFields());
    }

    private static int depth(JsonNode node) {
        return 1 + node.valueStream().mapToInt(MappingCompiler::depth).max().orElse(0);
    }

    private static JsonOptions section(JsonOptions root, String name) {
        return new JsonOptions(
                Objects.requireNonNullElse(root.get(name), Json.object()), "[" + name + "]", SluiceException::mapping);
    }

    private static Map<String, JsonNode> sorted(@Nullable JsonNode object) {
        Map<String, JsonNode> entries = new TreeMap<>();
        if (object != null) object.forEachEntry(entries::put);
        return entries;
    }
}
