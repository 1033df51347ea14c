package io.sluice.query.pattern;

import java.util.Map;
import org.apache.lucene.search.Query;

/** A searcher that remembers what each fuzzy word stands for, since a search's hits, total and facets each rewrite it. */
public interface Expansions {
    /** Any thread may use it. */
    Map<Query, Query> expansions();
}
