package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.mapping.analysis.Edition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The index settings that bear on mappings and queries.
 *
 * @param corrected whether date patterns are read as they have been since {@link Edition#SINCE_0_3}
 * @param listsUnindexedValues whether every document lists the fields whose values exist without making a Lucene field
 */
public record IndexRules(
        Analyzers analyzers,
        long analysisHash,
        int maxFields,
        int maxDepth,
        int maxNestedFields,
        int maxNestedObjects,
        int maxInnerWindow,
        boolean coerce,
        boolean ignoreMalformed,
        int maxTerms,
        Map<OptionalLimit, Integer> optionalLimits,
        List<String> defaultFields,
        IndexOrder order,
        Similarities similarities,
        boolean corrected,
        boolean listsUnindexedValues) {
    public static IndexRules of(ObjectNode settings) {
        JsonOptions index = group(settings, "");
        JsonOptions mapping = group(settings, "/mapping");
        List<String> defaultFields = group(settings, "/query").words("default_field");
        JsonNode analysis = Objects.requireNonNullElse(index.get("analysis"), Json.object());
        Edition edition = Edition.of(settings);
        return new IndexRules(
                new Analyzers(
                        analysis,
                        index.integer("max_ngram_diff", 1, 0, Integer.MAX_VALUE),
                        index.integer("max_shingle_diff", 3, 0, Integer.MAX_VALUE),
                        edition),
                hashOf(analysis),
                group(settings, "/mapping/total_fields").integer("limit", 1000, 0, Integer.MAX_VALUE),
                // A mapping nests twice for each level, and the catalog that holds it must stay readable.
                group(settings, "/mapping/depth").integer("limit", 20, 1, Json.MAX_NESTING / 2 - 10),
                group(settings, "/mapping/nested_fields").integer("limit", 50, 0, Integer.MAX_VALUE),
                group(settings, "/mapping/nested_objects").integer("limit", 10_000, 0, Integer.MAX_VALUE),
                index.integer("max_inner_result_window", 100, 0, Integer.MAX_VALUE),
                mapping.flag("coerce", true),
                mapping.flag("ignore_malformed", false),
                index.integer("max_terms_count", 65_536, 1, Integer.MAX_VALUE),
                Stream.of(OptionalLimit.values())
                        .collect(Collectors.toUnmodifiableMap(limit -> limit, limit -> limit.in(settings))),
                defaultFields.isEmpty() ? List.of("*") : defaultFields,
                IndexOrder.of(group(settings, "/sort")),
                new Similarities(settings.path("similarity")),
                edition.includes(Edition.SINCE_0_3),
                edition.includes(Edition.SINCE_0_6));
    }

    /** The {@link #analysisHash} of an index with this {@code analysis} in its settings. */
    public static long hashOf(JsonNode analysis) {
        return StringHelper.murmurhash3_x64_128(new BytesRef(analysis.toString()))[0];
    }

    public IndexRules with(Analyzers others) {
        return new IndexRules(
                others,
                analysisHash,
                maxFields,
                maxDepth,
                maxNestedFields,
                maxNestedObjects,
                maxInnerWindow,
                coerce,
                ignoreMalformed,
                maxTerms,
                optionalLimits,
                defaultFields,
                order,
                similarities,
                corrected,
                listsUnindexedValues);
    }

    /** Throws a 400 if the index sets that limit, and the size is above it. */
    public void require(OptionalLimit limit, long size) {
        limit.require(size, Objects.requireNonNull(optionalLimits.get(limit)));
    }

    private static JsonOptions group(ObjectNode settings, String pointer) {
        JsonNode group = settings.at(pointer);
        String name = "[index" + pointer.replace('/', '.') + "]";
        return new JsonOptions(group.isMissingNode() ? Json.object() : group, name, SluiceException::illegalArgument);
    }
}
