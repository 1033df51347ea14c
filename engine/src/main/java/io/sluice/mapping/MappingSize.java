package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.field.IndexRules;
import io.sluice.mapping.field.OptionalLimit;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits what a mapping may become, before it is compiled. Each field keeps its full name, in the schema and in every segment, so
 * a short mapping can stand for a great deal of heap. The limits spare what is stored already.
 */
final class MappingSize {
    static final int MAX_NAME_LENGTH = 2_048;
    /** Of all its names, full names included, and values. */
    static final int MAX_CHARACTERS = 8 << 20;

    private static final int SHOWN_LENGTH = 100;
    private static final List<String> CHILDREN = List.of("properties", "fields");

    private MappingSize() {}

    /** Both have their dotted names expanded. */
    static void requireWithinLimits(JsonNode stored, JsonNode next, IndexRules rules) {
        requireNewNames(stored, next, "", rules);
        long size = characters(next);
        if (size > MAX_CHARACTERS && size > characters(stored)) throw tooLarge();
    }

    /** A mapping from before these limits may not fit the heap. Its index then fails alone, and can be deleted. */
    static void requireRoom(JsonNode stored, long heapBytes) {
        long size = characters(stored);
        if (size <= Math.max(MAX_CHARACTERS, heapBytes / 16)) return;
        throw new SluiceException(
                413,
                "content_too_long_exception",
                "the index's mapping has " + size
                        + " characters with its fields' full names, which is too much for this"
                        + " node's heap. Give it a larger one, or delete the index");
    }

    static SluiceException tooLarge() {
        return SluiceException.illegalArgument("Limit of mapping size [" + MAX_CHARACTERS
                + "] has been exceeded. It counts characters, with each field's full name");
    }

    static void requireName(String prefix, String name) {
        String fault = faultOf(prefix, name);
        if (fault != null) throw SluiceException.illegalArgument("field name [" + shown(prefix + name) + "] " + fault);
    }

    /** What keeps a field from having that name, if anything. */
    static @Nullable String faultOf(String prefix, String name) {
        if (prefix.length() + name.length() > MAX_NAME_LENGTH)
            return "is longer than the limit of [" + MAX_NAME_LENGTH + "] characters";
        return StandardCharsets.UTF_8.newEncoder().canEncode(name) ? null : "has an unpaired surrogate";
    }

    static String shown(String name) {
        return name.length() <= 2 * SHOWN_LENGTH ? name : name.substring(0, SHOWN_LENGTH) + "...";
    }

    /** Those of its text, and of every field's full name. */
    private static long characters(JsonNode mapping) {
        return textOf(mapping) + prefixes(mapping, 0);
    }

    /** Those of its names and values. */
    static long textOf(JsonNode node) {
        long size = node.isTextual() ? node.asText().length() + 1 : 1;
        for (JsonNode child : node) size += textOf(child);
        for (var member : node.properties()) size += member.getKey().length();
        return size;
    }

    private static long prefixes(JsonNode parent, long prefixLength) {
        long size = 0;
        for (String kind : CHILDREN) {
            for (var child : parent.path(kind).properties())
                size += prefixLength
                        + prefixes(
                                child.getValue(), prefixLength + child.getKey().length() + 1);
        }
        return size;
    }

    private static void requireNewNames(JsonNode stored, JsonNode next, String prefix, IndexRules rules) {
        for (String kind : CHILDREN) {
            next.path(kind).forEachEntry((name, child) -> {
                JsonNode known = stored.path(kind).path(name);
                if (known.isMissingNode()) {
                    requireName(prefix, name);
                    rules.require(OptionalLimit.FIELD_NAME_LENGTH, name.length());
                }
                if (!known.equals(child)) requireNewNames(known, child, prefix + name + ".", rules);
            });
        }
    }
}
