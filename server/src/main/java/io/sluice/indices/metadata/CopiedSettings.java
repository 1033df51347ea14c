package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.ReplicaRange;
import io.sluice.mapping.field.OptionalLimit;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The settings that an index definition brings from OpenSearch. Tools such as elasticdump hide a refusal and go on without the index's
 * analyzers, so only what would change an answer, and cannot be obeyed, is refused. The {@link OptionalLimit}s and
 * {@code merge.policy.expunge_deletes_allowed} are obeyed. The rest are hints.
 */
public final class CopiedSettings {
    /** Shown among a target's settings until it is whole, since only an admin sees the task. It is not stored. */
    public static final String REBUILD_SOURCE = "rebuild.source";

    /** They describe the index that was copied, and not the new one. */
    private static final List<String> OF_THE_ORIGINAL = List.of(
            "uuid",
            "history.uuid",
            "provided_name",
            "creation_date",
            "creation_date_string",
            "version.created",
            "version.created_string",
            "version.upgraded",
            "version.upgraded_string",
            "verified_before_close",
            REBUILD_SOURCE,
            "resize.source.*",
            "shrink.source.*",
            "routing.allocation.initial_recovery.*",
            "remote_store.*");

    /** They tune how OpenSearch stores, caches, places and logs. */
    private static final List<String> TUNING = List.of(
            "codec.compression_level",
            "compound_format",
            "store.preload",
            "store.hybrid.*",
            "merge.policy",
            "merge.policy.*",
            "merge.scheduler.*",
            "merge.log_byte_size_policy.*",
            "merge_on_flush.*",
            "translog.sync_interval",
            "translog.flush_threshold_size",
            "translog.generation_threshold_size",
            "translog.retention.*",
            "soft_deletes.*",
            "fielddata.cache",
            "search.idle.after",
            "search.concurrent.max_slice_count",
            "indexing.slowlog.*",
            "knn.*",
            "routing.allocation.*",
            "routing.rebalance.enable",
            "allocation.max_retries",
            "unassigned.node_left.delayed_timeout",
            "write.wait_for_active_shards");

    private static final List<String> TUNING_FLAGS = List.of(
            "knn",
            "requests.cache.enable",
            "queries.cache.enabled",
            "warmer.enabled",
            "use_compound_file",
            "load_fixed_bitset_filters_eagerly",
            "search.concurrent_segment_search.enabled");

    /** They place copies, or limit a feature that Sluice lacks. A refresh here has no listeners to run out of. */
    private static final List<String> NUMBERS = List.of(
            "priority",
            "number_of_search_replicas",
            "max_adjacency_matrix_filters",
            "max_refresh_listeners",
            "max_slices_per_scroll",
            "max_slices_per_pit");

    private CopiedSettings() {}

    static Stream<Setting> all() {
        return Stream.of(
                        OF_THE_ORIGINAL.stream().map(name -> new Setting(name, null, false, (_, _) -> {})),
                        hints(TUNING, (_, _) -> {}),
                        hints(TUNING_FLAGS, Setting::checkFlag),
                        hints(NUMBERS, Setting.between(0, Integer.MAX_VALUE)),
                        Stream.of(OptionalLimit.values())
                                .map(limit -> new Setting(
                                        limit.setting(), null, true, Setting.between(0, Integer.MAX_VALUE))),
                        choices(),
                        onlyAsSluiceWorks())
                .flatMap(settings -> settings);
    }

    /** Whether a new index leaves it out. */
    static boolean describesTheOriginal(String name) {
        return Wildcards.matchesAny(OF_THE_ORIGINAL, name);
    }

    private static Stream<Setting> hints(List<String> names, BiConsumer<String, JsonNode> check) {
        return names.stream().map(name -> new Setting(name, null, true, check));
    }

    private static Stream<Setting> choices() {
        return Stream.of(
                new Setting("replication.type", "SEGMENT", false, Setting.only("SEGMENT", "DOCUMENT")),
                new Setting("translog.durability", "request", true, Setting.only("request", "async")),
                new Setting(ReplicaRange.SETTING, "false", true, CopiedSettings::checkReplicaRange),
                new Setting(
                        "codec",
                        "default",
                        false,
                        Setting.only("default", "lz4", "best_compression", "zlib", "zstd", "zstd_no_dict")),
                // The type "remote_snapshot" would be an index with documents in it.
                new Setting("store.type", null, false, Setting.only("fs", "hybridfs", "mmapfs", "niofs")),
                new Setting("search.concurrent_segment_search.mode", null, true, Setting.only("auto", "all", "none")));
    }

    /** Any other value would change answers. */
    private static Stream<Setting> onlyAsSluiceWorks() {
        return Stream.of(
                always("routing_partition_size", "1"),
                always("default_pipeline", "_none"),
                always("final_pipeline", "_none"),
                always("hidden", "false"),
                always("append_only.enabled", "false"),
                always("derived_source.enabled", "false"),
                always("query_string.lenient", "false"),
                always("query.parse.allow_unmapped_fields", "true"),
                always("blocks.read", "false"),
                always("blocks.metadata", "false"),
                always("blocks.search_only", "false"));
    }

    private static Setting always(String name, String value) {
        return new Setting(name, null, true, Setting.only(value));
    }

    private static void checkReplicaRange(String name, JsonNode value) {
        String text = Bodies.scalar(value, name);
        if (!text.equals("false") && ReplicaRange.parse(text) == null)
            throw Setting.badValue(name, text, "must be false, or a range such as 0-1");
    }
}
