package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.field.FieldSpec;
import io.sluice.mapping.field.IndexOrder;
import io.sluice.mapping.field.IndexRules;
import io.sluice.mapping.field.Mapped;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedKeyword;
import io.sluice.mapping.field.MappedObject;
import io.sluice.mapping.field.MappedText;
import io.sluice.source.SourceFilter;
import io.sluice.source.Wildcards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/** One version of an index's mapping, compiled. Immutable. Whatever is wrong with a mapping is a 400. */
public final class Schema {
    private final IndexRules rules;
    private final MappedObject root;
    private final List<DynamicTemplate> templates;
    private final Map<String, MappedField> fields;
    private final Map<String, MappedObject> nested;
    private final SourceFilter shownSource;
    private final int roomForFields;
    private final Similarity similarity;
    private final Map<String, MappedField> metadataFields;
    private final Map<String, List<String>> copySources = new HashMap<>();
    private final Shapes shapes = new Shapes(this);
    private volatile long fingerprint;

    private Schema(IndexRules rules, ObjectNode expanded) {
        var compiler = new MappingCompiler(rules);
        this.rules = rules;
        root = compiler.root(expanded);
        fields = compiler.fields();
        nested = compiler.nested();
        shownSource = compiler.shownSource();
        similarity = rules.similarities().of(fields.values());
        roomForFields = rules.maxFields() - compiler.counted();
        for (MappedField field : fields.values()) {
            for (String target : field.copyTo())
                copySources.computeIfAbsent(target, _ -> new ArrayList<>()).add(field.name());
        }
        templates = compiler.templates();
        metadataFields = Map.of(
                "_id",
                metadataField("_id", "keyword", Json.object()),
                "_routing",
                metadataField(
                        "_routing",
                        "keyword",
                        Json.object().put("doc_values", false).put("use_similarity", true)),
                "_seq_no",
                metadataField("_seq_no", "long", Json.object().put("index", false)));
    }

    private Schema(Schema same, SourceFilter shownSource) {
        this.shownSource = shownSource;
        rules = same.rules;
        root = same.root;
        fields = same.fields;
        nested = same.nested;
        similarity = same.similarity;
        roomForFields = same.roomForFields;
        copySources.putAll(same.copySources);
        templates = same.templates;
        metadataFields = same.metadataFields;
    }

    /** The settings are a tree, without the leading {@code index}. */
    public static Schema of(ObjectNode settings, ObjectNode mappings) {
        return of(IndexRules.of(settings), mappings);
    }

    /** As {@link #of}, with the checks that only a mapping which is not stored yet must pass. */
    public static Schema ofNew(ObjectNode settings, ObjectNode mappings) {
        IndexRules rules = IndexRules.of(settings);
        Schema schema = new Schema(rules, merged(rules, Json.object(), mappings, false));
        schema.refuseCopyFaultsBeyond(List.of());
        return requireSortable(rules, schema);
    }

    /** For a new index with the stored mapping of another. Only its settings are new. */
    public static Schema ofInherited(ObjectNode settings, ObjectNode mappings) {
        IndexRules rules = IndexRules.of(settings);
        return requireSortable(rules, of(rules, mappings));
    }

    private static Schema requireSortable(IndexRules rules, Schema schema) {
        rules.order().requireFieldsOf(schema.fields::get);
        for (IndexOrder.Level level : rules.order().levels()) {
            if (!schema.levelOf(level.field()).isEmpty())
                throw SluiceException.illegalArgument(
                        "index sorting on nested fields is not supported: found nested sort field [" + level.field()
                                + "]");
        }
        return schema;
    }

    static Schema of(IndexRules rules, ObjectNode mappings) {
        ObjectNode expanded = new MappingMerger(rules.maxDepth(), false).merge(Json.object(), mappings);
        MappingSize.requireRoom(expanded, Runtime.getRuntime().maxMemory());
        return new Schema(rules, expanded);
    }

    /** The canonical mapping, for the catalog and for clients. It must not be changed. */
    public ObjectNode mappings() {
        return root.definition();
    }

    /** This schema with a user's additions, which may not change what indexed values mean. */
    public Schema merge(ObjectNode addition) {
        return merge(addition, false);
    }

    /** This schema with a document's new fields. One that has been mapped meanwhile keeps its mapping. */
    public Schema mergeDynamic(ObjectNode addition) {
        return merge(addition, true);
    }

    /** The field of that full name, or null if it is unmapped or an object. */
    public @Nullable MappedField field(String name) {
        MappedField field = fields.get(name);
        return field != null ? field : metadataFields.get(name);
    }

    /** Whether the path is that of an object of the type {@code nested}. */
    public boolean isNested(String path) {
        return nested.containsKey(path);
    }

    /** Whether the path is that of an object of any type. */
    public boolean isObject(String path) {
        Mapped reached = root;
        for (String name : path.split("\\.", -1))
            reached = reached instanceof MappedObject object ? object.children().get(name) : null;
        return reached instanceof MappedObject;
    }

    /** The path of the innermost nested object around a field or object. It is empty if there is none. */
    public String levelOf(String name) {
        if (nested.isEmpty()) return "";
        for (int dot = name.lastIndexOf('.'); dot > 0; dot = name.lastIndexOf('.', dot - 1)) {
            if (isNested(name.substring(0, dot))) return name.substring(0, dot);
        }
        return "";
    }

    /** The fields whose full names match, where {@code *} stands for any text. A wildcard skips metadata fields. */
    public List<MappedField> fieldsMatching(String pattern) {
        if (!pattern.contains("*")) return Stream.ofNullable(field(pattern)).toList();
        return fields.values().stream()
                .filter(field -> Wildcards.matches(pattern, field.name()))
                .toList();
    }

    /** Where a source has the field's values. A multi-field such as {@code title.keyword} has its parent's. */
    public String sourcePath(MappedField field) {
        String parent = field.name().substring(0, Math.max(0, field.name().lastIndexOf('.')));
        MappedField outer = fields.get(parent);
        return outer == null ? field.name() : sourcePath(outer);
    }

    /** Its own {@link #sourcePath}, and those of the fields that {@code copy_to} fills it from. */
    public List<String> sourcePaths(MappedField field) {
        String own = sourcePath(field);
        return Stream.concat(Stream.of(own), copySources.getOrDefault(own, List.of()).stream())
                .toList();
    }

    boolean isCopiedTo(MappedField field) {
        return copySources.containsKey(field.name());
    }

    /** Whether the name is one of a document's metadata fields, which a mapping cannot define. */
    public static boolean isReserved(String name) {
        return MappingCompiler.RESERVED.contains(name);
    }

    /** Throws a 400 for a metadata field that {@link #field} does not describe, which would pass for an unmapped one. */
    public void refuseOtherMetadata(String name, String use) {
        if (isReserved(name) && field(name) == null)
            throw SluiceException.illegalArgument(use + " does not support the metadata field [" + name + "]");
    }

    /**
     * Throws a 400 for the one metadata field that only the whole document has, if the level is that of a nested object. The field
     * would seem to have no value.
     */
    public static void refuseInNested(String name, String level) {
        if (name.equals(MetadataFields.SEQ_NO) && !level.isEmpty())
            throw SluiceException.illegalArgument("the objects of [" + level
                    + "] cannot be searched, sorted or aggregated by [" + name + "], which only their document has");
    }

    /** Equal under two schemas only if they index a document alike. The fields are those that this one made of it. */
    public long shapeOf(List<IndexableField> made) {
        return shapes.of(made);
    }

    /** Equal for two schemas only if they index every document alike. A change of replicas or of the refresh keeps it. */
    public long fingerprint() {
        if (fingerprint == 0) fingerprint = shapes.ofEveryDocument();
        return fingerprint;
    }

    /** Whether a value that is ignored for want of a field, such as a null, may count once a template has mapped that field. */
    public boolean mayMapIgnoredValues() {
        if (templates.isEmpty()) return false;
        String text = mappings().toString();
        return text.contains("\"false_allow_templates\"")
                || text.contains("\"null_value\"")
                || mappings().path("dynamic_templates").findValue("copy_to") != null;
    }

    /** The part of a source that answers show. All of it is stored, so that an update or a copy loses no field. */
    public SourceFilter shownSource() {
        return shownSource;
    }

    /** This schema for a reader that may see the whole source: a job, or a search with {@code hidden_source}. */
    public Schema hidingNothing() {
        return new Schema(this, SourceFilter.ALL);
    }

    public boolean routingRequired() {
        return mappings().has("_routing");
    }

    /** Scores each field's terms as its mapping says. */
    public Similarity similarity() {
        return similarity;
    }

    public IndexRules rules() {
        return rules;
    }

    /** Makes the terms that indexing makes, with their places in the text. */
    public Analyzer offsetAnalyzerOf(String field) {
        return switch (fields.get(field)) {
            case MappedText text -> text.analyzer();
            case MappedKeyword keyword -> Objects.requireNonNullElse(keyword.searchAnalyzer(false), Analyzers.KEYWORD);
            case null, default -> Analyzers.KEYWORD;
        };
    }

    /** The same for every field. The caller closes it. */
    public Analyzer offsetAnalyzer() {
        return new DelegatingAnalyzerWrapper(Analyzer.PER_FIELD_REUSE_STRATEGY) {
            @Override
            protected Analyzer getWrappedAnalyzer(String field) {
                return offsetAnalyzerOf(field);
            }

            @Override
            public int getPositionIncrementGap(String field) {
                return fields.get(field) instanceof MappedText text ? text.positionGap() : 0;
            }
        };
    }

    /** The mapping that the first matching template gives a new field, or null if none matches. */
    @Nullable
    ObjectNode templated(String prefix, String name, ObjectNode usual) {
        for (DynamicTemplate template : templates) {
            if (template.matches(prefix, name, usual)) return template.apply(name, usual);
        }
        return null;
    }

    /** Refuses definitions of unmapped names that surely pass the limit, which a merge finds only by compiling the whole mapping. */
    void requireRoomFor(Map<String, JsonNode> definitions) {
        Set<String> names = new HashSet<>();
        definitions.forEach((name, definition) -> collectNames(name, definition, names));
        if (names.size() > roomForFields) throw MappingCompiler.tooManyFields(rules.maxFields());
    }

    private static void collectNames(String name, JsonNode definition, Set<String> names) {
        names.add(name);
        for (String members : List.of("fields", "properties"))
            definition.path(members).forEachEntry((member, inner) -> collectNames(name + "." + member, inner, names));
    }

    MappedObject root() {
        return root;
    }

    private Schema merge(ObjectNode addition, boolean keepExisting) {
        var merged = new Schema(rules, merged(rules, mappings(), addition, keepExisting));
        MappingMerger.requireCompatible(root, merged.root, "_doc");
        // A document that was written without a key could no longer be read, updated or deleted by its id.
        if (merged.routingRequired() != routingRequired())
            throw MappingMerger.conflict("_routing", "required", routingRequired(), merged.routingRequired());
        // A stored mapping may have such a fault from before they were refused, and can still be extended.
        merged.refuseCopyFaultsBeyond(CopyTargets.faults(root, fields.values()));
        return merged;
    }

    private static ObjectNode merged(IndexRules rules, ObjectNode stored, ObjectNode addition, boolean keepExisting) {
        ObjectNode merged = new MappingMerger(rules.maxDepth(), keepExisting).merge(stored, addition);
        MappingSize.requireWithinLimits(stored, merged, rules);
        return merged;
    }

    private void refuseCopyFaultsBeyond(List<String> known) {
        for (String fault : CopyTargets.faults(root, fields.values())) {
            if (!known.contains(fault)) throw SluiceException.mapping(fault);
        }
    }

    /** Describes a field that the index writer adds, so that queries and sorts can use it. */
    private MappedField metadataField(String name, String type, ObjectNode definition) {
        var options = new JsonOptions(definition, name, SluiceException::mapping);
        return new FieldSpec(name, type, options, rules, List.of()).create();
    }
}
