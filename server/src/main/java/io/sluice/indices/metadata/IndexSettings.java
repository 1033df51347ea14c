package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.TimeValues;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.analysis.Edition;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Settings by dotted name, without the leading {@code index.}. As in OpenSearch, a value is a string or a list of
 * strings. In a request it may also be null, which means the default.
 */
public record IndexSettings(SortedMap<String, JsonNode> values) {
    private static final String PREFIX = "index.";
    private static final int MAX_NAME_PARTS = 10;

    /** Reads any mix of nested and dotted names, and refuses unknown names and bad values. */
    public static IndexSettings parse(JsonNode tree) {
        IndexSettings settings = stored(tree);
        settings.values.forEach((name, value) -> {
            Setting setting = Setting.named(name);
            if (!value.isNull()) setting.check().accept(PREFIX + name, value);
        });
        return settings;
    }

    /** Settings that passed the checks of the release that stored them, which may have been fewer. */
    static IndexSettings stored(JsonNode tree) {
        SortedMap<String, JsonNode> values = new TreeMap<>();
        flatten("", Bodies.anyObject(tree, "settings"), values);
        return new IndexSettings(values);
    }

    public static IndexSettings of(IndexMetadata index) {
        SortedMap<String, JsonNode> values = new TreeMap<>();
        flatten("", index.settings(), values);
        values.remove(Edition.SETTING);
        values.put(Setting.SHARDS, new TextNode(String.valueOf(index.shards())));
        values.put(Setting.REPLICAS, new TextNode(String.valueOf(index.replicas())));
        return new IndexSettings(values);
    }

    /** The defaults of the settings that are not set here. */
    public IndexSettings defaults() {
        SortedMap<String, JsonNode> defaults = new TreeMap<>();
        for (Setting setting : Setting.ALL) {
            if (setting.fallback() != null && !values.containsKey(setting.name()))
                defaults.put(setting.name(), new TextNode(setting.fallback()));
        }
        return new IndexSettings(defaults);
    }

    public IndexSettings with(String name, String value) {
        SortedMap<String, JsonNode> next = new TreeMap<>(values);
        next.put(name, new TextNode(value));
        return new IndexSettings(next);
    }

    /** Keeps the settings whose full names pass the test. */
    public IndexSettings filter(Predicate<String> test) {
        SortedMap<String, JsonNode> kept = new TreeMap<>(values);
        kept.keySet().removeIf(name -> !test.test(PREFIX + name));
        return new IndexSettings(kept);
    }

    /** For a copy under another name. Its scheduled snapshots would outlive it, and take the room of the original's. */
    public IndexSettings andNoSchedule(IndexMetadata copy) {
        return andDefaultsFor(copy, List.of(SnapshotTimetable.INTERVAL));
    }

    /** Requests the default for each setting that matches a pattern, unless this gives it a value. */
    public IndexSettings andDefaultsFor(IndexMetadata index, List<String> patterns) {
        SortedMap<String, JsonNode> next = new TreeMap<>(values);
        for (String name : of(index)
                .filter(full -> Wildcards.matchesAny(patterns, full)
                        || Wildcards.matchesAny(patterns, full.substring(PREFIX.length())))
                .values
                .keySet()) next.putIfAbsent(name, NullNode.getInstance());
        return new IndexSettings(next);
    }

    /** An index with these settings and no aliases. */
    public IndexMetadata newIndex(String name, String uuid, long createdMillis, ObjectNode mappings) {
        return newIndex(name, uuid, createdMillis, mappings, Edition.NEWEST, Schema::ofNew);
    }

    /** The same, for a definition that may come from an older index. */
    public IndexMetadata newIndex(
            String name,
            String uuid,
            long createdMillis,
            ObjectNode mappings,
            Edition edition,
            BiFunction<ObjectNode, ObjectNode, Schema> compiler) {
        ObjectNode own =
                Json.object().put(Edition.SETTING, edition.forNewIndex().stored());
        SortedMap<String, JsonNode> kept = new TreeMap<>(values);
        kept.keySet().removeIf(CopiedSettings::describesTheOriginal);
        return new IndexSettings(kept)
                .applyTo(
                        new IndexMetadata(name, uuid, createdMillis, 1, 0, 0, own, mappings, 0, Json.object()),
                        compiler);
    }

    /** The index with these changes to its settings. */
    public IndexMetadata update(IndexMetadata index, boolean preserveExisting) {
        SortedMap<String, JsonNode> before = of(index).values;
        SortedMap<String, JsonNode> after = new TreeMap<>(before);
        values.forEach((name, value) -> {
            if (name.startsWith("analysis.")) {
                if (!index.closed())
                    throw SluiceException.illegalArgument("Can't update non dynamic setting [" + PREFIX + name
                            + "] while the index is open. Close it first.");
            } else if (!Setting.named(name).dynamic()) {
                throw SluiceException.illegalArgument(
                        "Can't update non dynamic setting [" + PREFIX + name + "]. Create a new index with it.");
            }
            if (!preserveExisting || !before.containsKey(name)) after.put(name, value);
        });
        return new IndexSettings(after).inPlaceOfThoseOf(index);
    }

    /** The index with just these settings. It does not ask which of them may change. */
    IndexMetadata inPlaceOfThoseOf(IndexMetadata index) {
        return equals(of(index)) ? index : applyTo(index, Schema::of);
    }

    /** The index with all that follows from its settings worked out again, as after it was given an older definition. */
    public static IndexMetadata reapplied(IndexMetadata index) {
        return of(index).applyTo(index, Schema::of);
    }

    private IndexMetadata applyTo(IndexMetadata index, BiFunction<ObjectNode, ObjectNode, Schema> compiler) {
        int shards = Integer.parseInt(valueOrDefault(Setting.SHARDS));
        if (values.containsKey(Setting.ROUTING_SHARDS)
                && values.get(Setting.ROUTING_SHARDS).asInt(0) % shards != 0) {
            throw SluiceException.illegalArgument(
                    "[index.number_of_routing_shards] must be a multiple of the " + shards + " shards");
        }
        int replicas = Integer.parseInt(valueOrDefault(Setting.REPLICAS));
        long refreshMillis = TimeValues.parseStored(Setting.REFRESH, valueOrDefault(Setting.REFRESH))
                .toMillis();
        ObjectNode rest = tree().remove(List.of(Setting.SHARDS, Setting.REPLICAS));

        if (index.settings().has(Edition.SETTING))
            rest.set(Edition.SETTING, index.settings().get(Edition.SETTING));

        SnapshotTimetable timetable = SnapshotTimetable.of(rest);
        if (timetable.kept() >= RetentionHolds.MAX_SNAPSHOTS
                && !timetable.equals(SnapshotTimetable.of(index.settings())))
            throw SluiceException.illegalArgument(
                    "[index.snapshot.interval] and [index.snapshot.retention] would keep more than the "
                            + RetentionHolds.MAX_SNAPSHOTS + " snapshots that a bucket holds");

        boolean newAnalysis = !rest.path("analysis").equals(index.settings().path("analysis"));
        Schema schema = newAnalysis
                ? AnalysisMeter.forDefinition(Runtime.getRuntime().maxMemory())
                        .run(() -> compiler.apply(rest, index.mappings()))
                : compiler.apply(rest, index.mappings());
        return index.with(shards, replicas, refreshMillis)
                .with(index.definition().next(rest, schema.mappings()));
    }

    private String valueOrDefault(String name) {
        JsonNode value = values.get(name);
        return value == null || value.isNull()
                ? Objects.requireNonNull(Setting.named(name).fallback())
                : value.asText();
    }

    /** As an answer shows them, with {@code index} in front. */
    public ObjectNode toJson(boolean flat) {
        ObjectNode json = Json.object();
        if (flat) values.forEach((name, value) -> json.set(PREFIX + name, value));
        else if (!values.isEmpty()) json.set("index", tree());
        return json;
    }

    private ObjectNode tree() {
        ObjectNode root = Json.object();
        values.forEach((name, value) -> {
            if (value.isNull()) return;
            List<String> parts = List.of(name.split("\\.", -1));
            ObjectNode parent = root;
            int depth = 0;
            while (depth < parts.size() - 1 && !hasValue(parent, parts.get(depth)))
                parent = parent.withObjectProperty(parts.get(depth++));
            if (depth < parts.size() - 1 && name.startsWith("analysis."))
                throw SluiceException.illegalArgument(
                        "setting [" + PREFIX + name + "] is inside another that has a value");
            // As in OpenSearch, codec.compression_level keeps its dot beside codec.
            parent.set(String.join(".", parts.subList(depth, parts.size())), value);
        });
        return root;
    }

    private static boolean hasValue(ObjectNode parent, String name) {
        return parent.has(name) && !parent.get(name).isObject();
    }

    private static void flatten(String prefix, JsonNode object, Map<String, JsonNode> into) {
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            String path = prefix + field.getKey();
            String name = path.startsWith(PREFIX) ? path.substring(PREFIX.length()) : path;
            if (name.split("\\.", -1).length > MAX_NAME_PARTS)
                throw SluiceException.illegalArgument("setting [" + path + "] is nested too deeply");
            if (field.getValue().isObject()) flatten(path + ".", field.getValue(), into);
            else if (into.put(name, asStrings(path, field.getValue())) != null) {
                throw SluiceException.illegalArgument("setting [" + PREFIX + name + "] is given twice");
            }
        }
    }

    private static JsonNode asStrings(String name, JsonNode value) {
        if (!value.isArray()) return value.isNull() ? value : new TextNode(value.asText());
        ArrayNode strings = Json.MAPPER.createArrayNode();
        value.forEach(element -> strings.add(Bodies.scalar(element, name)));
        return strings;
    }
}
