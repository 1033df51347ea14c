package io.sluice.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two groups, each behind a relay. A preference makes a search go directly, which gives the answers to compare with. */
class RelayedSearchIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster("--nodes=8", "--java-opts=-XX:TieredStopAtLevel=1 -Dsluice.relay.groups=2");

    private static final int ITEMS = 1_500;
    private static final List<String> SEARCHES = List.of(
            "{'query':{'match':{'title':'red hat'}},'highlight':{'fields':{'title':{}}}}",
            "{'sort':[{'price':'desc'}],'from':17,'size':30}",
            "{'sort':['seller','price'],'search_after':['s3',700]}",
            "{'collapse':{'field':'seller'},'sort':'price','from':2,'size':4}",
            "{'size':0,'aggs':{'sellers':{'terms':{'field':'seller'},'aggs':{'sum':{'sum':{'field':'price'}}}}}}",
            "{'track_total_hits':100,'size':1}",
            "{'track_total_hits':false,'size':1}",
            "{'track_total_hits':true,'size':0}",
            "{'query':{'term':{'seller':'crowded'}},'track_total_hits':400,'size':1}",
            "{'query':{'term':{'seller':'nobody'}}}",
            "{'query':{'hybrid':{'pagination_depth':4,'queries':[{'match':{'title':'red'}},{'match':{'title':'old'}}]}},'from':5}");

    private static String home;

    @BeforeAll
    static void load() {
        CLUSTER.createIndex("items", """
                {"settings": {"number_of_shards": 32, "number_of_replicas": 2},
                 "mappings": {"properties": {"seller": {"type": "keyword"}, "price": {"type": "long"}, "title": {"type": "text"}}}}""");
        home = CLUSTER.primaryOf("items", 0);
        String bulk = IntStream.range(0, ITEMS)
                .mapToObj(i -> {
                    String seller = i % 5 == 0 ? "crowded" : "s" + i % 7;
                    return "{'index':{'_id':'%d','routing':'%s'}}\n{'price':%d,'seller':'%s','title':'%s hat'}\n"
                            .formatted(
                                    i,
                                    i % 5 == 0 ? seller : i,
                                    i,
                                    seller,
                                    "red ".repeat(i % 4) + "old ".repeat(i % 11));
                })
                .collect(Collectors.joining());
        assertThat(post("/items/_bulk?refresh=true", bulk).ok().path("errors").asBoolean())
                .isFalse();
    }

    @Test
    void answersAreThoseOfADirectSearchWhileReplicasPauseAndDie() {
        List<JsonNode> direct = answers("?preference=_replica");
        assertThat(direct.get(7).at("/hits/total/value").asInt()).isEqualTo(ITEMS);
        assertThat(direct.get(8).at("/hits/total/value").asInt()).isEqualTo(ITEMS / 5);
        assertThat(relayed()).isZero();
        assertThat(answers("")).isEqualTo(direct);
        assertThat(relayed()).isGreaterThanOrEqualTo(2 * SEARCHES.size());

        List<String> replicas = CLUSTER.nodesHolding("items", 0, false);
        CLUSTER.pause(replicas.getFirst());
        try {
            assertThat(answers("")).isEqualTo(direct);
        } finally {
            CLUSTER.resume(replicas.getFirst());
        }
        CLUSTER.kill(replicas.getLast());
        assertThat(answers("")).isEqualTo(direct);

        Response wrong = post("/items/_search", "{'query':{'range':{'price':{'gte':'cheap'}}}}");
        assertThat(wrong.status()).isEqualTo(400);
        assertThat(wrong.body()).contains("cheap");
    }

    private static int relayed() {
        return CLUSTER.callOn(home, "GET", "/_metrics", "")
                .body()
                .lines()
                .filter(line -> line.startsWith("sluice_search_relay_calls_total"))
                .mapToInt(line -> (int) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static List<JsonNode> answers(String parameters) {
        return SEARCHES.stream()
                .<JsonNode>map(body ->
                        ((ObjectNode) post("/items/_search" + parameters, body).ok()).without("took"))
                .toList();
    }

    private static Response post(String path, String singleQuoted) {
        return CLUSTER.callOn(home, "POST", path, singleQuoted.replace('\'', '"'));
    }
}
