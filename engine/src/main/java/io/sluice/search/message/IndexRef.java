package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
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
    /** One that is searched alone. */
    public IndexRef(String name, String uuid, long mappingVersion, @Nullable String filter) {
        this(name, uuid, mappingVersion, filter, false);
    }

    /** An alias's filter can be long. */
    public long memoryBytes() {
        return 2L * (name.length() + (filter == null ? 0 : filter.length()));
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
