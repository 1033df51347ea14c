package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An object and its children.
 *
 * @param prefix what its children's full names start with; empty for the document itself
 * @param dynamic what an unknown child does, inherited unless the object says otherwise
 * @param nesting null unless it is of the type {@code nested}, so that each such object is a Lucene document of its own
 */
public record MappedObject(
        String prefix,
        Dynamic dynamic,
        boolean enabled,
        @Nullable Nesting nesting,
        Map<String, Mapped> children,
        ObjectNode definition)
        implements Mapped {
    /** Where else the fields of a nested object are indexed. */
    public record Nesting(boolean inParent, boolean inRoot) {}

    /** Its full name, which is empty for the document itself. */
    public String path() {
        return prefix.isEmpty() ? "" : prefix.substring(0, prefix.length() - 1);
    }

    public enum Dynamic {
        TRUE,
        FALSE,
        STRICT,
        /** As {@link #FALSE}, but for the fields that a dynamic template matches. */
        FALSE_ALLOW_TEMPLATES,
        STRICT_ALLOW_TEMPLATES
    }
}
