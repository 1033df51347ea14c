package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.cluster.Layout;
import io.sluice.search.aggregation.Aggregations;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.message.SearchBody;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays add up their nodes' facets. A preference makes a search go directly, which gives the answers to compare with. */
class RelayedFacetsTest {
    private static final int GROUPS = 32;

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, GROUPS, GROUPS);
        rig.layout()
                .shards()
                .replaceAll((shard, placed) -> new Layout.Assignment(
                        "p",
                        0,
                        false,
                        placed.replicas(),
                        List.of(),
                        new Layout.Goal(shard.number(), 2, List.of(), Layout.Pin.NONE)));
        Random random = new Random(1);
        for (int id = 0; id < 40 * GROUPS; id++)
            rig.shards
                    .get(id % GROUPS)
                    .put(
                            "" + id,
                            "{\"title\":\"%s\",\"brand\":\"b%d\",\"price\":%d,\"sizes\":%d}"
                                    .formatted(
                                            id % 3 == 0 ? "red" : "blue",
                                            random.nextInt(1 + random.nextInt(30)),
                                            random.nextInt(100),
                                            random.nextInt(-6, 6)));
        rig.publish();
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'terms':{'field':'brand'}}",
                "{'terms':{'field':'brand','size':4,'shard_size':4}}",
                "{'terms':{'field':'brand','size':4,'shard_size':4,'show_term_doc_count_error':true}}",
                "{'terms':{'field':'brand','size':30,'min_doc_count':20,'shard_min_doc_count':2}}",
                "{'terms':{'field':'brand','size':3,'shard_size':3,'order':{'_count':'asc'}}}",
                "{'terms':{'field':'sizes','size':3,'shard_size':3,'order':{'_key':'desc'}}}",
                "{'terms':{'field':'brand','min_doc_count':0}}",
                "{'terms':{'field':'brand','size':2},'aggs':{'b':{'cardinality':{'field':'price'}}}}",
                "{'terms':{'field':'unmapped'}}",
                "{'stats':{'field':'price'}}",
                "{'min':{'field':'weight'}}",
                "{'histogram':{'field':'price','interval':30},'aggs':{'b':{'terms':{'field':'brand','size':2,'shard_size':2}}}}",
                "{'range':{'field':'price','ranges':[{'to':1},{'from':40}]},'aggs':{'b':{'avg':{'field':'sizes'}}}}",
                "{'filter':{'term':{'sizes':2}},'aggs':{'b':{'terms':{'field':'brand','size':1,'shard_size':1}}}}",
                "{'global':{},'aggs':{'b':{'terms':{'field':'brand'}}}}",
                "{'terms':{'field':'brand'}}},'suggest':{'s':{'text':'rad','term':{'field':'title'}}"
            })
    void theyAreThoseOfADirectSearch(String facet) {
        String body = "{'query':{'match':{'title':'red'}},'aggs':{'a':" + facet + "}}";
        rig.nodes().forEach(node -> node.received.clear());
        JsonNode direct = answer("preference=_replica", body);
        assertThat(rig.nodes()).noneMatch(node -> node.received.contains("search/relay"));
        assertThat(answer("", body)).isEqualTo(direct);
        assertThat(rig.nodes()).anyMatch(node -> node.received.contains("search/relay"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheErrorOfEachTermNeedsTheParts(boolean shown) {
        String body = "{\"aggs\":{\"a\":{\"terms\":{\"field\":\"brand\",\"show_term_doc_count_error\":%s}}}}"
                .formatted(shown);
        Aggregations facets = new SearchBody(body.getBytes(StandardCharsets.UTF_8)).aggregations();
        assertThat(facets.sumOf(List.of(), new Workspace(0)) == null).isEqualTo(shown);
    }

    private static JsonNode answer(String parameters, String body) {
        return ((ObjectNode) rig.node("client").search(parameters, body)).without("took");
    }
}
