package io.sluice.search.message;

import com.github.benmanes.caffeine.cache.Interner;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.JsonSize;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * An index as the gatherer knows it.
 *
 * @param filter the JSON of a query that an alias adds, or null
 * @param amongOthers whether the search covers other indices too
 */
public record IndexRef(
        String name,
        String uuid,
        long mappingVersion,
        @Nullable String filter,
        boolean amongOthers) {
    /** A filter can take megabytes, so all of a node's searches and views share one copy of any that is this long. */
    private static final int LONG_FILTER = 1_024;

    private static final Interner<String> LONG_FILTERS = Interner.newWeakInterner();

    public IndexRef {
        if (filter != null && filter.length() >= LONG_FILTER) filter = LONG_FILTERS.intern(filter);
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

    IndexRef withFilter(String other) {
        return new IndexRef(name, uuid, mappingVersion, other, amongOthers);
    }

    static IndexRef readFrom(Decoder in) {
        return new IndexRef(in.string(), in.string(), in.number(), in.optionalString(), in.flag());
    }

    void writeTo(Encoder out) {
        out.string(name)
                .string(uuid)
                .number(mappingVersion)
                .optionalString(filter)
                .flag(amongOthers);
    }
}
