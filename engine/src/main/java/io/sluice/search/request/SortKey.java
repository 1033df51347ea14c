package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Options;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One key of a {@code sort}.
 *
 * @param missing the value for documents that have none, or null to put them first or last
 * @param distance null unless the field is {@link #DISTANCE}
 * @param script null unless the field is {@link #SCRIPT}
 */
public record SortKey(
        String field,
        boolean descending,
        Mode mode,
        boolean missingFirst,
        @Nullable JsonNode missing,
        @Nullable String unmappedType,
        @Nullable DistanceFrom distance,
        @Nullable ScriptOrder script,
        @Nullable NestedOrder nested) {
    public static final String SCORE = "_score";
    public static final String SCRIPT = "_script";
    public static final String DOC = "_doc";
    public static final String DISTANCE = "_geo_distance";

    /** A number that differs for every document of a point in time: its shard's rank, then its place in the shard. */
    public static final String SHARD_DOC = "_shard_doc";

    private static final int MAX_KEYS = 64;

    /** Which number stands for a document that has several. */
    public enum Mode {
        MIN,
        MAX,
        SUM,
        AVG,
        MEDIAN
    }

    /** Gives no keys for a sort by falling score alone, which is what a search does anyway. */
    static List<SortKey> parseAll(@Nullable JsonNode sort) {
        List<SortKey> keys = new ArrayList<>();
        for (JsonNode entry : JsonOptions.oneOrMany(sort)) {
            if (entry.isTextual()) keys.add(parse(entry.asText(), Json.object()));
            else if (entry.isObject()) entry.forEachEntry((field, options) -> keys.add(parse(field, options)));
            else throw SluiceException.parsing("malformed [sort]: each entry must be a field name or an object");
        }
        if (keys.size() > MAX_KEYS) throw SluiceException.illegalArgument("[sort] has more than " + MAX_KEYS + " keys");
        return keys.size() == 1 && keys.getFirst().isBestScoreFirst() ? List.of() : List.copyOf(keys);
    }

    private static SortKey parse(String field, JsonNode definition) {
        JsonOptions options =
                Options.of("sort", definition.isTextual() ? Json.object().set("order", definition) : definition);
        String order = Options.choice(options, "order", "asc", "desc");
        boolean descending = order == null ? field.equals(SCORE) : order.equals("desc");
        String mode = Objects.requireNonNullElse(
                Options.choice(options, "mode", "min", "max", "sum", "avg", "median"), descending ? "max" : "min");
        JsonNode missing = Options.scalar(options, "missing");
        String place = missing == null ? "_last" : missing.asText();
        SortKey key = new SortKey(
                field,
                descending,
                Mode.valueOf(mode.toUpperCase(Locale.ROOT)),
                place.equals("_first"),
                place.equals("_first") || place.equals("_last") ? null : missing,
                options.text("unmapped_type"),
                field.equals(DISTANCE) ? DistanceFrom.parse(definition, options) : null,
                field.equals(SCRIPT) ? ScriptOrder.parse(options) : null,
                NestedOrder.parse(options));
        options.finish();
        if (key.nested != null
                && List.of(SCORE, DOC, SHARD_DOC, DISTANCE, SCRIPT).contains(field))
            throw options.error("does not support [nested] for [" + field + "]");
        return key;
    }

    public boolean isShardDoc() {
        return field.equals(SHARD_DOC);
    }

    public boolean isBestScoreFirst() {
        return field.equals(SCORE) && descending;
    }
}
