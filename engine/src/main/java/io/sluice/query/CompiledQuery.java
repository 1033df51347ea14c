package io.sluice.query;

import java.util.Map;
import org.apache.lucene.search.Query;

/**
 * A query for one schema. If it depends on the clock, the same JSON may later mean another query.
 *
 * @param phraseBytes what its long phrases take while it runs, which compiling it has claimed
 * @param lists about how many other lists of documents it reads at once. One query has too few to count.
 * @param named its parts that have a {@code _name}
 */
public record CompiledQuery(Query query, boolean usesNow, long phraseBytes, int lists, Map<String, Named> named) {
    /** Its level is the path of the nested objects that it is about, or empty for documents. */
    public record Named(Query query, String level) {}
}
