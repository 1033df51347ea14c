package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripts that read vectors. The scores are OpenSearch 3.5's, which however fails a plain cosine with the zero vector. */
class VectorScriptTest {
    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 1, new IndexResources(), """
                {"properties": {"v": {"type": "knn_vector", "dimension": 2}, "n": {"type": "long"}}}""");
        rig.load("{'n':0,'v':[1,2]}", "{'n':1,'v':[-3,0.5]}", "{'n':2,'v':[0,0]}", "{'n':3}");
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static JsonNode search(String script) {
        return rig.node("client")
                .request(
                        "search",
                        "",
                        "{'sort':'n','track_scores':true,'query':{'script_score':{'query':{'match_all':{}},'script':"
                                + script + "}}}");
    }

    private static JsonNode knnScore(String params) {
        return search("{'lang':'knn','source':'knn_score','params':{" + params + "}}");
    }

    private static JsonNode painless(String source) {
        return search("{'params':{'q':[2,1],'f':'v'},'source':'if (doc.v.size() == 0) return 0; " + source + "'}");
    }

    private static void assertScores(JsonNode answer, String expected) {
        assertThat(answer.findValues("_score").stream()
                        .mapToDouble(JsonNode::asDouble)
                        .toArray())
                .as("%s", answer)
                .containsExactly(
                        Stream.of(expected.split(" ", -1))
                                .mapToDouble(Double::parseDouble)
                                .toArray(),
                        within(1e-5));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            l2, 0.33333 0.0381 0.16667 0
            l1, 0.33333 0.15385 0.25 0
            linf, 0.5 0.16667 0.33333 0
            cosinesimil, 0.9 0.09563 0.5 0
            innerproduct, 5 0.15385 1 0
            """)
    void knnScoreTakesAnySpace(String space, String expected) {
        assertScores(knnScore("'field':'v','query_value':[2,1],'space_type':'" + space + "'"), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            l2Squared(params.q, doc.v) | 2 25.25 5 0
            l2Squared([1, 2.5], doc.v) | 0.25 20 7.25 0
            l1Norm(params.q, doc.v) | 2 5.5 3 0
            lInfNorm(params.q, doc.v) | 1 5 2 0
            10 + innerProduct(params.q, doc.v) | 14 4.5 10 0
            1 + cosineSimilarity(params.q, doc[params.f]) | 1.8 0.19126 1 0
            10 + cosineSimilarity(params.q, doc.v, 2.0) | 11.26491 8.72128 10 0
            doc.v.value[0] = 99; 10 + doc.v.value[0] | 11 7 10 0
            def q = [0, 0]; l1Norm(q, doc.v); q[0] = 2; q[1] = 1; l1Norm(q, doc.v) | 2 5.5 3 0
            """)
    void painlessMeasuresVectors(String source, String expected) {
        assertScores(painless(source), expected);
    }

    @Test
    void mistakesAreNamed() {
        assertFails(knnScore("'field':'v','query_value':[2,1]"), 400, "space_type");
        assertFails(knnScore("'field':'v','query_value':[2,1],'space_type':'hamming'"), 400, "hamming");
        assertFails(knnScore("'field':'n','query_value':[2,1],'space_type':'l2'"), 400, "[n]", "knn_vector");
        assertFails(knnScore("'field':'v','query_value':[2],'space_type':'l2'"), 400, "[v]", "dimension");
        assertFails(knnScore("'field':'v','query_value':[0,0],'space_type':'cosinesimil'"), 400, "zero vector");
        assertFails(search("{'lang':'knn','source':'other'}"), 400, "knn_score");
        assertFails(painless("l2Squared([1], doc.v)"), 400, "[v]", "dimensions");
        assertFails(painless("l2Squared(params.q, doc.n)"), 400, "knn_vector");
        assertFails(painless("cosineSimilarity([0, 0], doc.v)"), 400, "zero vector");
        assertFails(search("'l2Squared([1, 2], doc.v)'"), 400, "have a value");
    }

    @Test
    void aHybridsFilterNarrowsWhereNeighboursAreSought() {
        String query =
                "{'hybrid':{'filter':{'range':{'n':{'gt':0}}},'queries':[{'knn':{'v':{'vector':[1,2],'k':1%s}}}]}}";
        assertThat(SearchRig.ids(rig.node("client").search("", "{'query':" + query.formatted("") + "}")))
                .containsExactly("2");
        assertThat(SearchRig.ids(rig.node("client")
                        .search("", "{'query':" + query.formatted(",'filter':{'range':{'n':{'lt':2}}}") + "}")))
                .containsExactly("1");
    }
}
