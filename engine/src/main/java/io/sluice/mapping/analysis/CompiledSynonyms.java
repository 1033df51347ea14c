package io.sluice.mapping.analysis;

import java.util.List;
import org.apache.lucene.analysis.synonym.SynonymMap;

/**
 * A list or set of synonyms, as one filter reads it. Any number of analyzers and threads may share it.
 *
 * @param unusable the rules of a set of which a filter that is not lenient has had to leave something out
 */
public record CompiledSynonyms(SynonymMap map, boolean hasCjk, List<Unusable> unusable) {
    /** The line counts from 1. */
    public record Unusable(int line, String rule, String complaint) {
        private static final int OVERHEAD_BYTES = 128;

        long heapBytes() {
            return OVERHEAD_BYTES + (long) Character.BYTES * (rule.length() + complaint.length());
        }
    }

    public long heapBytes() {
        return map.words.ramBytesUsed()
                + (map.fst == null ? 0 : map.fst.ramBytesUsed())
                + unusable.stream().mapToLong(Unusable::heapBytes).sum();
    }
}
