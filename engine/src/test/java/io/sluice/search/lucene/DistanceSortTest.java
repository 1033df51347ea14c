package io.sluice.search.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.search.RigShard;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.SortKey;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Sort;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DistanceSortTest {
    private static final String MAPPINGS = """
            {'properties': {'own': PLACE, 'copied': PLACE,
              'a': {'type': 'keyword', 'fields': {'place': PLACE}, 'copy_to': [%s]},
              'b': {'type': 'keyword', 'copy_to': [%s]}}}""";

    @TempDir
    Path root;

    /** Release 0.1.0 indexed places as {@code doc_values: false} does today. Since then, the {@code copy_to} has moved. */
    @ParameterizedTest
    @CsvSource({"own, min, 1 4", "own, max, 1 4", "a.place, min, 2 5", "copied, min, 2 5", "copied, max, 2 7"})
    void documentsWithoutDocValuesSortByThePlacesThatWereIndexed(String field, String mode, String degrees)
            throws IOException {
        Schema then = schema(MAPPINGS.formatted("'copied'", ""), false);
        Schema now = schema(MAPPINGS.formatted("", "'copied'"), true);
        SortKey key = SearchRequest.parse(Options.of(
                        "search", json("{'sort':{'_geo_distance':{'%s':'0,0','mode':'%s'}}}".formatted(field, mode))))
                .sort()
                .getFirst();
        try (IndexResources resources = new IndexResources();
                RigShard shard = new RigShard(root, resources, then)) {
            shard.put(
                    "far",
                    json("{'own':'4,0','a':'5,0','b':'9,0','copied':'7,0'}").toString());
            shard.put("nowhere", json("{'b':'1,0'}").toString());
            shard.put("near", json("{'own':'1,0','a':'2,0','b':'9,0'}").toString());
            shard.publish();
            try (ShardView view = shard.acquire()) {
                Sort sort = new Sort(SortColumn.of(key, now, () -> 0, _ -> MatchAllDocsQuery.INSTANCE)
                        .field());
                List<String> found = Stream.of(
                                new IndexSearcher(view.reader()).search(MatchAllDocsQuery.INSTANCE, 3, sort).scoreDocs)
                        .map(hit -> "%.0f".formatted((Double) ((FieldDoc) hit).fields[0] / 111_195))
                        .toList();
                assertThat(String.join(" ", found)).isEqualTo(degrees + " Infinity");
            }
        }
    }

    private static Schema schema(String mappings, boolean docValues) {
        return Schema.of(
                Json.object(), json(mappings.replace("PLACE", "{'type':'geo_point','doc_values':" + docValues + "}")));
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
