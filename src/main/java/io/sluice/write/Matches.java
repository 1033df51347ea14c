package io.sluice.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.Decoder;
import io.sluice.common.Encoder;
import io.sluice.common.Json;
import io.sluice.common.SluiceException;
import io.sluice.index.MetadataFields;
import io.sluice.index.ShardView;
import io.sluice.index.StoredDocuments;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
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

/**
 * Asks for one page of the published documents that match a query, by sequence number. Those numbers mean the same in
 * every checkpoint and term, so paging holds no reader open and goes on through a failover.
 */
public record Matches(JsonNode query, long nowMillis, long afterSeqNo, long throughSeqNo, int size) {
    static Matches readFrom(Decoder in) {
        return new Matches(Json.parse(in.bytes()), in.number(), in.number(), in.number(), in.count());
    }

    void writeTo(Encoder out) {
        out.bytes(Json.toBytes(query))
                .number(nowMillis)
                .number(afterSeqNo)
                .number(throughSeqNo)
                .number(size);
    }

    /** The documents without their sources, or one failure if the query cannot run. */
    List<Outcome> find(ShardView view, Schema schema) throws IOException {
        IndexSearcher searcher = new IndexSearcher(view.reader());
        searcher.setQueryCache(null);
        ScoreDoc[] hits;
        try {
            Query page = new BooleanQuery.Builder()
                    .add(QueryCompiler.compile(schema, query, nowMillis).query(), Occur.FILTER)
                    .add(
                            NumericDocValuesField.newSlowRangeQuery(
                                    MetadataFields.SEQ_NO, afterSeqNo + 1, throughSeqNo),
                            Occur.FILTER)
                    .build();
            hits = searcher.search(page, size, new Sort(new SortField(MetadataFields.SEQ_NO, SortField.Type.LONG)))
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
