package io.sluice.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopScoreDocCollectorManager;

/** Every match of a query, from an uncached Lucene search that skips nothing. Tests sort and count these in plain Java. */
final class PlainSearch {
    record Match(int shard, int doc, float score, String id, JsonNode source) {
        List<JsonNode> values(String field) {
            JsonNode value = source.path(field);
            if (value.isMissingNode()) return List.of();
            return value.isArray() ? value.valueStream().toList() : List.of(value);
        }
    }

    private PlainSearch() {}

    /** In the order of shard and document. */
    static List<Match> matches(SearchRig rig, List<Integer> shards, JsonNode query) throws IOException {
        List<Match> matches = new ArrayList<>();
        for (int shard : shards) {
            try (ShardView view = rig.shards.get(shard).acquire()) {
                matches.addAll(matches(rig.schema, view, shard, query, 0));
            }
        }
        return matches;
    }

    static List<Match> matches(Schema schema, ShardView view, int shard, JsonNode query, long nowMillis)
            throws IOException {
        Query compiled = QueryCompiler.compile(schema, query, nowMillis).query();
        IndexSearcher searcher = new IndexSearcher(view.reader());
        searcher.setQueryCache(null);
        ScoreDoc[] all = searcher.search(
                        compiled, new TopScoreDocCollectorManager(view.reader().maxDoc() + 1, Integer.MAX_VALUE))
                .scoreDocs;
        Arrays.sort(all, Comparator.comparingInt(found -> found.doc));
        StoredDocuments stored = new StoredDocuments(view.reader());
        List<Match> matches = new ArrayList<>();
        for (ScoreDoc found : all) {
            StoredDocument document = stored.read(found.doc, true);
            matches.add(new Match(shard, found.doc, found.score, document.id(), Json.parse(document.source())));
        }
        return matches;
    }
}
