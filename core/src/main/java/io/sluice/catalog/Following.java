package io.sluice.catalog;

import io.sluice.schema.Tag;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a cluster follows of its leader beside single indices.
 *
 * @param patterns by the rule's name. Each of the leader's indices that matches one is followed
 * @param taken a fingerprint of each script, template and attachment as it was last taken from the leader
 */
public record Following(
        @Tag(1) SortedMap<String, String> patterns, @Tag(2) SortedMap<String, Long> taken) {
    public static final Following NONE = new Following(new TreeMap<>(), new TreeMap<>());

    public Following {
        patterns = Collections.unmodifiableSortedMap(new TreeMap<>(patterns));
        taken = Collections.unmodifiableSortedMap(new TreeMap<>(taken));
    }
}
