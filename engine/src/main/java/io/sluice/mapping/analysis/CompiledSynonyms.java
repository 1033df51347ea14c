package io.sluice.mapping.analysis;

import org.apache.lucene.analysis.synonym.SynonymMap;
import org.jspecify.annotations.Nullable;

/**
 * A list or set of synonyms, as one filter reads it. Any number of analyzers and threads may share it.
 *
 * @param firstUnusable the first rule of a set of which a filter that is not lenient has had to leave something out
 */
public record CompiledSynonyms(
        SynonymMap map, boolean hasCjk, @Nullable Unusable firstUnusable) {
    /** The line counts from 1. */
    public record Unusable(int line, String rule, String complaint) {}

    public long heapBytes() {
        return map.words.ramBytesUsed() + (map.fst == null ? 0 : map.fst.ramBytesUsed());
    }
}
