package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;

/**
 * An object and its children.
 *
 * @param prefix what its children's full names start with; empty for the document itself
 * @param dynamic what an unknown child does, inherited unless the object says otherwise
 */
public record MappedObject(
        String prefix, Dynamic dynamic, boolean enabled, Map<String, Mapped> children, ObjectNode definition)
        implements Mapped {
    public enum Dynamic {
        TRUE,
        FALSE,
        STRICT,
        /** As {@link #FALSE}, but for the fields that a dynamic template matches. */
        FALSE_ALLOW_TEMPLATES,
        STRICT_ALLOW_TEMPLATES
    }
}
