package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopHitsTest {
    private static final String QUERY = "{'match':{'title':'red hat'}}";
    private static SearchRig rig;

    /** One brand has enough items in a shard to be ranked in several batches. */
    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        Random random = new Random(1);
        rig = new SearchRig(root, 2);
        rig.load(IntStream.range(0, 12_000)
                .mapToObj(i -> "{'title':'%s','brand':'b%d','price':%d}"
                        .formatted(
                                "red ".repeat(random.nextInt(9)) + "hat ".repeat(random.nextInt(5)),
                                i % 5 == 0 ? random.nextInt(99) : 0,
                                random.nextInt(999)))
                .toArray(String[]::new));
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'size':3",
                "'from':2,'size':4,'sort':{'price':'desc'},'_source':'price'",
                "'size':2,'sort':'price','track_scores':true",
                "'size':1,'highlight':{'fields':{'title':{}}}"
            })
    void aBucketsHitsAreThoseOfASearchForThatBucket(String options) {
        RigNode client = rig.node("client");
        JsonNode buckets = client.search(
                        "",
                        "{'query':" + QUERY
                                + ",'aggs':{'b':{'terms':{'field':'brand','size':3,'order':{'_key':'asc'}},'aggs':{'t':{'top_hits':{"
                                + options + "}}}}}}")
                .at("/aggregations/b/buckets");
        assertThat(buckets).hasSize(3);
        for (JsonNode bucket : buckets) {
            String filter = "{'term':{'brand':'" + bucket.path("key").asText() + "'}}";
            assertThat(bucket.at("/t/hits"))
                    .isEqualTo(client.search(
                                    "",
                                    "{'track_total_hits':true,'query':" + QUERY + ",'post_filter':" + filter + ","
                                            + options + "}")
                            .path("hits"));
        }
    }

    @Test
    void aGlobalBucketIgnoresTheQuery() {
        JsonNode answer = rig.node("client")
                .search(
                        "",
                        "{'query':{'match_none':{}},'aggs':{'g':{'global':{},'aggs':{'t':{'top_hits':{}}}},'none':{'top_hits':{}}}}");
        assertThat(answer.at("/aggregations/g/t/hits/hits")).hasSize(3);
        assertThat(answer.at("/aggregations/none/hits"))
                .isEqualTo(SearchRig.json("{'total':{'value':0,'relation':'eq'},'max_score':null,'hits':[]}"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 50, 5_000})
    void aBucketsHitsAreRescoredAsASearchForThatBucketIs(int window) {
        String rescored = "'query':" + QUERY + ",'rescore':{'window_size':" + window
                + ",'query':{'rescore_query':{'function_score':{'field_value_factor':{'field':'price'}}}}}";
        String brand = "{'term':{'brand':'b0'}}";
        RigNode client = rig.node("client");
        JsonNode grouped = client.search(
                "",
                "{'size':0," + rescored + ",'aggs':{'b':{'filter':" + brand
                        + ",'aggs':{'t':{'top_hits':{'from':1}}}}}}");
        JsonNode alone = client.search(
                "", "{'from':1,'size':3,'track_total_hits':true," + rescored + ",'post_filter':" + brand + "}");
        assertThat(grouped.at("/aggregations/b/t/hits")).isEqualTo(alone.path("hits"));
    }
}
