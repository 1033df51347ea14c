package io.sluice.write.primary;

import io.sluice.common.SluiceException;
import io.sluice.index.ShardView;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocuments;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import io.sluice.write.Matches;
import io.sluice.write.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;

/** Finds a page of {@link Matches} in a published checkpoint. */
final class MatchFinder {
    private MatchFinder() {}

    /** The documents without their sources, or one failure if the query cannot run. */
    static List<Outcome> find(Matches matches, ShardView view, Schema schema) throws IOException {
        IndexSearcher searcher = new IndexSearcher(view.reader());
        searcher.setQueryCache(null);
        ScoreDoc[] hits;
        try {
            Query page = new BooleanQuery.Builder()
                    .add(
                            QueryCompiler.compile(schema, matches.query(), matches.nowMillis())
                                    .query(),
                            Occur.FILTER)
                    .add(
                            NumericDocValuesField.newSlowRangeQuery(
                                    MetadataFields.SEQ_NO, matches.afterSeqNo() + 1, matches.throughSeqNo()),
                            Occur.FILTER)
                    .build();
            hits = searcher.search(
                            page, matches.size(), new Sort(new SortField(MetadataFields.SEQ_NO, SortField.Type.LONG)))
                    .scoreDocs;
        } catch (SluiceException e) {
            return List.of(new Outcome.Failed(e));
        } catch (IndexSearcher.TooManyClauses e) {
            return List.of(new Outcome.Failed(
                    SluiceException.illegalArgument("the query has too many clauses: " + e.getMessage())));
        }
        StoredDocuments stored = new StoredDocuments(view.reader());
        List<Outcome> found = new ArrayList<>(hits.length);
        for (ScoreDoc hit : hits) found.add(new Outcome.Found(ShardDocuments.from(stored.read(hit.doc, false))));
        return found;
    }
}
