package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.ReplicaRange;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.error.SluiceException;
import io.sluice.json.TimeValues;
import io.sluice.search.insight.SlowLog;
import io.sluice.search.plan.Techniques;
import io.sluice.source.Wildcards;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index setting that Sluice honours, or one of the {@link CopiedSettings}. Any other is refused.
 *
 * @param name without the leading {@code index.}; it may be a pattern
 * @param fallback its default, if that can be written down
 * @param dynamic whether it can change once the index exists
 * @param check is given the full name and the value, and throws a 400 for a bad value
 */
public record Setting(String name, @Nullable String fallback, boolean dynamic, BiConsumer<String, JsonNode> check) {
    public static final String SHARDS = "number_of_shards";
    static final String ROUTING_SHARDS = "number_of_routing_shards";
    static final String REPLICAS = "number_of_replicas";
    static final String REFRESH = "refresh_interval";
    public static final String READ_ONLY = "blocks.read_only";

    private static final int ANY = Integer.MAX_VALUE;

    private static final List<Setting> HONOURED = List.of(
            new Setting(SHARDS, "1", false, between(1, IndexMetadata.MAX_SHARDS)),
            new Setting(ROUTING_SHARDS, null, false, between(1, ANY)),
            new Setting(REPLICAS, "1", true, between(0, ReplicaRange.MAX_REPLICAS)),
            new Setting(REFRESH, "1s", true, Setting::checkRefresh),
            new Setting(IndexMetadata.GC_DELETES, IndexMetadata.DEFAULT_GC_DELETES, true, Setting::checkNotNegative),
            new Setting(IndexMetadata.HISTORY_RETENTION, "-1", true, offOr(lasting("1s", "31d"))),
            new Setting(SnapshotTimetable.INTERVAL, "-1", true, offOr(lasting("5s", "366d"))),
            new Setting(SnapshotTimetable.RETENTION, SnapshotTimetable.DEFAULT_RETENTION, true, lasting("1s", "3660d")),
            new Setting("max_result_window", "10000", true, between(1, ANY)),
            new Setting("search.default_pipeline", "_none", true, (name, value) -> Bodies.scalar(value, name)),
            new Setting("search." + Techniques.OPTION, null, true, Setting::checkTechniques),
            new Setting("max_terms_count", "65536", true, between(1, ANY)),
            new Setting("max_ngram_diff", "1", true, between(0, ANY)),
            new Setting("max_shingle_diff", "3", true, between(0, ANY)),
            new Setting("mapping.total_fields.limit", "1000", true, between(0, ANY)),
            new Setting("mapping.depth.limit", "20", true, between(1, ANY)),
            new Setting("mapping.nested_fields.limit", "50", true, between(0, ANY)),
            new Setting("mapping.nested_objects.limit", "10000", true, between(0, ANY)),
            new Setting("max_inner_result_window", "100", true, between(0, ANY)),
            new Setting("mapping.coerce", "true", false, Setting::checkFlag),
            new Setting("mapping.ignore_malformed", "false", false, Setting::checkFlag),
            new Setting("blocks.write", "false", true, Setting::checkFlag),
            new Setting(READ_ONLY, "false", true, Setting::checkFlag),
            new Setting("blocks.read_only_allow_delete", "false", true, Setting::checkFlag),
            // The mapping's compiler checks these.
            new Setting("query.default_field", "*", true, (_, _) -> {}),
            new Setting("sort.field", null, false, (_, _) -> {}),
            new Setting("sort.order", null, false, (_, _) -> {}),
            new Setting("sort.mode", null, false, (_, _) -> {}),
            new Setting("sort.missing", null, false, (_, _) -> {}),
            new Setting("similarity.*", null, false, (_, _) -> {}),
            new Setting("analysis.*", null, false, (_, _) -> {}));

    /** The first that matches a name counts. */
    static final List<Setting> ALL = Stream.of(HONOURED.stream(), ofTheSlowLog(), CopiedSettings.all())
            .flatMap(settings -> settings)
            .toList();

    private static Stream<Setting> ofTheSlowLog() {
        return Stream.concat(
                Stream.of("query", "fetch")
                        .flatMap(phase -> SlowLog.LEVELS.stream()
                                .map(level -> new Setting(
                                        "search.slowlog.threshold." + phase + "." + level,
                                        "-1",
                                        true,
                                        (name, value) -> TimeValues.parse(name, Bodies.scalar(value, name))))),
                Stream.of(new Setting(
                        "search.slowlog.level", "TRACE", true, only(SlowLog.LEVELS.toArray(String[]::new)))));
    }

    static Setting named(String name) {
        return ALL.stream()
                .filter(setting -> Wildcards.matches(setting.name, name))
                .findFirst()
                .orElseThrow(
                        () -> SluiceException.illegalArgument("unknown or unsupported setting [index." + name + "]"));
    }

    static BiConsumer<String, JsonNode> between(int min, int max) {
        return (name, value) -> {
            String text = Bodies.scalar(value, name);
            if (!text.matches("\\d{1,10}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
                throw badValue(name, text, "must be >= " + min + " and <= " + max);
            }
        };
    }

    private static BiConsumer<String, JsonNode> lasting(String least, String most) {
        return (name, value) -> {
            String text = Bodies.scalar(value, name);
            Duration time = TimeValues.parse(name, text);
            if (time.compareTo(TimeValues.parse(name, least)) < 0 || time.compareTo(TimeValues.parse(name, most)) > 0)
                throw badValue(name, text, "must be >= " + least + " and <= " + most);
        };
    }

    private static BiConsumer<String, JsonNode> offOr(BiConsumer<String, JsonNode> check) {
        return (name, value) -> {
            if (!List.of("-1", "0").contains(Bodies.scalar(value, name))) check.accept(name, value);
        };
    }

    static BiConsumer<String, JsonNode> only(String... supported) {
        return (name, value) -> {
            String text = Bodies.scalar(value, name);
            if (Stream.of(supported).noneMatch(text::equalsIgnoreCase)) {
                throw badValue(name, text, "supports only " + List.of(supported));
            }
        };
    }

    /** A node of the level before would ignore it. */
    private static void checkTechniques(String name, JsonNode value) {
        if (!Techniques.parse(value).equals(Techniques.NONE)) Formats.requireLevel(3, "[" + name + "]");
    }

    static void checkFlag(String name, JsonNode value) {
        Bodies.flag(value, name);
    }

    private static void checkNotNegative(String name, JsonNode value) {
        String text = Bodies.scalar(value, name);
        if (TimeValues.parse(name, text).isNegative()) throw badValue(name, text, "must not be negative");
    }

    private static void checkRefresh(String name, JsonNode value) {
        String text = Bodies.scalar(value, name);
        if (TimeValues.parse(name, text).toMillis() == 0) throw badValue(name, text, "must be -1 or at least 1ms");
    }

    static SluiceException badValue(String name, String value, String rule) {
        return SluiceException.illegalArgument(
                "Failed to parse value [" + value + "] for setting [" + name + "] " + rule);
    }
}
