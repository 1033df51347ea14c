package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stored search pipelines, and the manual's page on hybrid search. */
class HybridIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    private static final String QUERY = "'query':{'hybrid':{'queries':[{'match_all':{}}]}}";

    private static Response call(String method, String path, String singleQuoted) {
        return CLUSTER.call(method, path, singleQuoted.replace('\'', '"'));
    }

    private static String byRank(int constant) {
        return "{'phase_results_processors':[{'score-ranker-processor':{'combination':{'rank_constant':" + constant
                + "}}}]}";
    }

    private static double bestScore(String path, String rest) {
        return call("POST", path, "{" + QUERY + rest + "}")
                .ok()
                .at("/hits/max_score")
                .asDouble();
    }

    @Test
    void theManualsExamplesGiveWhatItSays() throws IOException {
        assertThat(ManualExamples.run("docs/use/hybrid.md", CLUSTER)).isGreaterThan(6);
    }

    @Test
    void aSearchUsesThePipelineThatItNamesOrElseItsIndexs() {
        call("PUT", "/ranked/_doc/1?refresh=true", "{'n':1}").ok();
        call("PUT", "/_search/pipeline/a-half", byRank(1)).ok();
        call("PUT", "/_search/pipeline/a-quarter", byRank(3)).ok();
        assertThat(call("GET", "/_search/pipeline/a-h*", "").body().replace('"', '\''))
                .isEqualTo("{'a-half':" + byRank(1) + "}");
        assertThat(bestScore("/ranked/_search", "")).isEqualTo(1);

        call("PUT", "/ranked/_settings", "{'index.search.default_pipeline':'a-half'}")
                .ok();
        assertThat(bestScore("/ranked/_search", "")).isEqualTo(0.5);
        assertThat(bestScore("/ranked/_search?search_pipeline=a-quarter", "")).isEqualTo(0.25);
        assertThat(bestScore("/ranked/_search?search_pipeline=_none", "")).isEqualTo(1);
        assertThat(bestScore("/ranked/_search", ",'search_pipeline':'a-quarter'"))
                .isEqualTo(0.25);
        assertThat(bestScore("/ranked/_search", ",'search_pipeline':" + byRank(7)))
                .isEqualTo(0.125);
        String lines = "{}\n{" + QUERY + "}\n{'search_pipeline':'a-quarter'}\n{" + QUERY + "}\n";
        assertThat(call("POST", "/ranked/_msearch", lines).ok().findValuesAsText("max_score"))
                .containsExactly("0.5", "0.25");
        String pit = call("POST", "/ranked/_search/point_in_time?keep_alive=10m", "")
                .ok()
                .path("pit_id")
                .asText();
        assertThat(bestScore("/_search", ",'pit':{'id':'" + pit + "'}")).isEqualTo(0.5);

        call("PUT", "/_search/pipeline/a-half", byRank(7)).ok();
        assertThat(bestScore("/ranked/_search", "")).isEqualTo(0.125);

        call("PUT", "/other", "{'settings':{'search.default_pipeline':'a-quarter'}}")
                .ok();
        assertThat(call("POST", "/ranked,other/_search", "{" + QUERY + "}").body())
                .contains("different default pipelines");

        call("DELETE", "/_search/pipeline/a-*", "").ok();
        assertThat(call("GET", "/_search/pipeline/a-half", "").status()).isEqualTo(404);
        assertThat(call("DELETE", "/_search/pipeline/a-half", "").status()).isEqualTo(404);
        assertThat(call("POST", "/ranked/_search", "{" + QUERY + "}").body())
                .contains("Pipeline a-half is not defined");
        assertThat(call("POST", "/ranked/_search?search_pipeline=a-half", "{}").status())
                .isEqualTo(400);
    }

    @Test
    void aPipelineThatCannotRunIsNotStored() {
        Response refused = call("PUT", "/_search/pipeline/renames", "{'response_processors':[{'rename_field':{}}]}");
        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.body()).contains("rename_field");
        assertThat(call("GET", "/_search/pipeline/renames", "").status()).isEqualTo(404);
    }
}
