package io.sluice.indices.metadata;

import io.sluice.error.SluiceException;
import io.sluice.source.Wildcards;
import java.util.List;

/** Whether one request may delete whatever a pattern matches. */
public enum WildcardDeletes {
    REFUSED,
    ALLOWED;

    /** Throws a 400 unless each part is a plain name, or patterns are allowed. */
    public void check(List<String> parts, String what) {
        if (this == ALLOWED || parts.stream().noneMatch(part -> part.equals("_all") || Wildcards.isPattern(part)))
            return;
        throw SluiceException.illegalArgument(
                "Wildcard expressions or all " + what + " are not allowed in a deletion. Name the " + what
                        + ", or start the nodes with --allow-wildcard-deletes.");
    }
}
