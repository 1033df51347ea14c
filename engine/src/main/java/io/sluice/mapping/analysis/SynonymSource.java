package io.sluice.mapping.analysis;

import java.util.List;

/** One version of each set of synonyms that an index's analysis names. */
public interface SynonymSource {
    /** For all that an index does but answer queries. Every set is empty. */
    SynonymSource NONE = _ -> new SynonymSet(List.of());

    SynonymSet read(String name);

    /** For a rule of which a filter that is not lenient has had to leave something out. The line counts from 1. */
    default void onUnusable(String name, int line, String complaint) {}
}
