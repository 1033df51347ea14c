package io.sluice.search;

import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MinScoreTest {
    private static final String MAPPINGS = """
            {"properties": {"n": {"type": "long"}, "v": {"type": "knn_vector", "dimension": 1},
              "o": {"type": "nested", "properties": {"c": {"type": "keyword"}}}}}""";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), MAPPINGS);
        rig.load("{}", "{'n':1,'v':[1],'o':{'c':'red'}}", "{'n':7,'v':[7],'o':{'c':'red'}}");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private JsonNode search(String body) {
        return rig.node("client").search("", body);
    }

    @Test
    void deletedAndNestedDocumentsFailNoFunction() throws IOException {
        rig.shards.getFirst().delete("0");
        rig.publish();
        for (String function : List.of(
                "'script_score':{'script':'doc[\\'n\\'].value'}",
                "'script_score':{'script':'params._source.n'}",
                "'field_value_factor':{'field':'n'}",
                "'script_score':{'script':{'lang':'knn','source':'knn_score','params':{'field':'v','query_value':[1],'space_type':'innerproduct'}}}")) {
            for (String more : List.of(
                    "'size':9", "'collapse':{'field':'n'}", "'aggs':{'n':{'sum':{'field':'n'}}}", "'sort':'n'")) {
                for (String body : List.of(
                        "{'min_score':5,'query':{'function_score':{%s}},%s}",
                        "{'query':{'function_score':{'min_score':5,%s}},%s}"))
                    assertThat(ids(search(body.formatted(function, more)))).containsExactly("2");
            }
        }
    }
}
