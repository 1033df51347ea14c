package io.sluice.search.message;

import com.github.benmanes.caffeine.cache.Interner;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.JsonSize;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An index as the gatherer knows it.
 *
 * @param filter the JSON of a query that an alias adds, or null
 * @param amongOthers whether the search covers other indices too
 * @param synonyms the tag of each set that its analysis names, so that all shards and caches go by one version. From feature level 3
 */
public record IndexRef(
        String name,
        String uuid,
        long mappingVersion,
        @Nullable String filter,
        boolean amongOthers,
        Map<String, Long> synonyms) {
    private static final int AMONG_OTHERS = 1;
    private static final int HAS_SYNONYMS = 2;

    /** A filter can take megabytes, so all of a node's searches and views share one copy of any that is this long. */
    private static final int LONG_FILTER = 1_024;

    private static final Interner<String> LONG_FILTERS = Interner.newWeakInterner();

    public IndexRef {
        if (filter != null && filter.length() >= LONG_FILTER) filter = LONG_FILTERS.intern(filter);
    }

    public IndexRef(String name, String uuid, long mappingVersion, @Nullable String filter, boolean amongOthers) {
        this(name, uuid, mappingVersion, filter, amongOthers, Map.of());
    }

    /** One that is searched alone. */
    public IndexRef(String name, String uuid, long mappingVersion, @Nullable String filter) {
        this(name, uuid, mappingVersion, filter, false);
    }

    /** An alias's filter can be long. */
    public long memoryBytes() {
        return 2L * (name.length() + (filter == null ? 0 : filter.length()));
    }

    /** What a long filter takes as a tree. */
    public long parsedFilterBytes() {
        return filter == null || filter.length() < LONG_FILTER
                ? 0
                : JsonSize.of(filter.getBytes(StandardCharsets.UTF_8)).treeBytes();
    }

    public IndexRef withSynonyms(Map<String, Long> tags) {
        return tags.isEmpty() ? this : new IndexRef(name, uuid, mappingVersion, filter, amongOthers, tags);
    }

    public IndexRef withFilter(@Nullable String other) {
        return new IndexRef(name, uuid, mappingVersion, other, amongOthers, synonyms);
    }

    static IndexRef readFrom(Decoder in) {
        String name = in.string();
        String uuid = in.string();
        long mappingVersion = in.number();
        String filter = in.optionalString();
        long flags = in.number();
        Map<String, Long> synonyms = (flags & HAS_SYNONYMS) == 0 ? Map.of() : new TreeMap<>();
        for (int left = (flags & HAS_SYNONYMS) == 0 ? 0 : in.count(); left > 0; left--)
            synonyms.put(in.string(), in.number());
        return new IndexRef(name, uuid, mappingVersion, filter, (flags & AMONG_OTHERS) != 0, synonyms);
    }

    void writeTo(Encoder out) {
        out.string(name)
                .string(uuid)
                .number(mappingVersion)
                .optionalString(filter)
                .number((amongOthers ? AMONG_OTHERS : 0) | (synonyms.isEmpty() ? 0 : HAS_SYNONYMS));
        if (!synonyms.isEmpty())
            out.list(synonyms.entrySet(), (set, _) -> out.string(set.getKey()).number(set.getValue()));
    }
}
