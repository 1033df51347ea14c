package io.sluice.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.launch.TestCluster;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Pages through indices that give a field different types, and expects what one big page shows. {@code -Dsort.seed} draws other cases. */
class MixedSortIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    private static final long SEED = Long.getLong("sort.seed", 1);
    private static final String SMALL = "0 1 9 10 -9 ";
    private static final String LARGE =
            "16777217 9007199254740992 9007199254740993 1234567890123456768 1234567890123456800 9223372036854775806 ";
    private static final String FRACTIONS =
            "0.1 9.99 -9.99 9.5 -0.0 0.10000000149011612 9.989999771118164 0.333333333333 1e-50 ";

    /** The kind says how documents without a value are shown. */
    private record Type(String index, String kind, String mapping, String values) {}

    private static final List<Type> TYPES = List.of(
            new Type("long", "whole", "'long'", SMALL + LARGE + "-9007199254740993"),
            new Type("integer", "whole", "'integer'", SMALL + "16777217"),
            new Type("date", "whole", "'date'", "0 1 9 10 16777217 9007199254740993"),
            new Type("boolean", "whole", "'boolean'", "true false"),
            new Type(
                    "unsigned",
                    "unsigned",
                    "'unsigned_long'",
                    "1 9 10 " + LARGE
                            + "9223372036854775808 9223372036854776000 10000000000000000000 18446744073709551614"),
            new Type("double", "decimal", "'double'", SMALL + LARGE + FRACTIONS + "1e19 1.7e308 -1e300"),
            new Type("float", "decimal", "'float'", SMALL + LARGE + FRACTIONS + "1e19 3e38"),
            new Type("half", "decimal", "'half_float'", SMALL + FRACTIONS + "65504"),
            new Type(
                    "cents",
                    "decimal",
                    "'scaled_float','scaling_factor':100",
                    SMALL + FRACTIONS + "16777217 9007199254740993"),
            new Type("thirds", "decimal", "'scaled_float','scaling_factor':3", SMALL + FRACTIONS + "16777217"));

    private final Random random = new Random(SEED);

    /** Each value is in two documents, as {@code one}. {@code many} has up to three. */
    @BeforeAll
    static void load() {
        Random random = new Random(SEED);
        StringBuilder bulk = new StringBuilder();
        for (Type type : TYPES) {
            String field = "{'type':" + type.mapping() + "}";
            CLUSTER.createIndex(
                    type.index(),
                    json("{'settings':{'number_of_shards':2,'number_of_replicas':0},'mappings':{'properties':{'one':%s,'many':%s,'tie':{'type':'integer'}}}}"
                                    .formatted(field, field))
                            .toString());
            List<String> values = List.of((type.values() + " null").split(" "));
            for (int i = 0; i < 2 * values.size(); i++) {
                List<String> many = random.ints(random.nextInt(4), 0, values.size())
                        .mapToObj(values::get)
                        .toList();
                bulk.append("{'index':{'_index':'%s','_id':'%x'}}\n{'one':%s,'many':%s,'tie':%d}\n"
                        .formatted(type.index(), random.nextLong(), values.get(i / 2), many, random.nextInt(2)));
            }
        }
        JsonNode loaded = CLUSTER.callOn(
                        "node-1", "POST", "/_bulk?refresh=true", bulk.toString().replace('\'', '"'))
                .ok();
        assertThat(loaded.findValues("error")).isEmpty();
    }

    /** Every type alone, every pair, and all at once. */
    private static List<List<Type>> mixes() {
        List<List<Type>> mixes = new ArrayList<>(List.of(TYPES));
        for (int i = 0; i < TYPES.size(); i++) {
            for (int j = i; j < TYPES.size(); j++)
                mixes.add(Stream.of(TYPES.get(i), TYPES.get(j)).distinct().toList());
        }
        return mixes;
    }

    @Test
    void searchAfterFollowsTheShownValues() {
        for (List<Type> mix : mixes()) {
            for (String order : List.of("asc", "desc")) {
                ObjectNode search = json("{'sort':[{'one':'" + order + "'},'_id']}");
                List<JsonNode> all = all(path(mix), search);
                assertThat(all.stream()
                                .map(hit -> hit.at("/sort/0"))
                                .filter(JsonNode::isNumber)
                                .map(value -> new BigDecimal(value.asText()))
                                .toList())
                        .isSortedAccordingTo(
                                order.equals("asc") ? Comparator.naturalOrder() : Comparator.reverseOrder());
                assertPages(path(mix), search, UnaryOperator.identity());
            }
        }
    }

    @Test
    void searchAfterTakesModesMissingValuesAndNumbersAsStrings() {
        for (List<Type> mix : mixes()) {
            assertPages(path(mix), json("{'sort':[" + randomKeys(mix) + ",'_id']}"), UnaryOperator.identity());
            // A date would read the text by its format.
            if (mix.stream()
                    .anyMatch(
                            type -> type.index().equals("date") || type.index().equals("boolean"))) continue;
            assertPages(path(mix), json("{'sort':[" + randomKeys(mix) + ",'_id']}"), values -> {
                ArrayNode texts = Json.MAPPER.createArrayNode();
                values.forEach(value -> texts.add(value.asText()));
                return texts;
            });
        }
    }

    @Test
    void aPointInTimeShowsEachItemOnce() {
        for (List<Type> mix : mixes()) {
            String id = post(path(mix) + "/point_in_time?keep_alive=10m", "")
                    .ok()
                    .path("pit_id")
                    .asText();
            assertPages(
                    "/_search",
                    json("{'pit':{'id':'" + id + "'},'sort':[" + randomKeys(mix) + ",'_shard_doc']}"),
                    UnaryOperator.identity());
        }
    }

    @Test
    void aScrollShowsEachItemOnce() {
        for (List<Type> mix : mixes()) {
            ObjectNode search = json("{'sort':[" + randomKeys(mix) + "]}");
            List<JsonNode> all = all(path(mix), search);
            List<JsonNode> paged = new ArrayList<>();
            JsonNode page =
                    post(path(mix) + "?scroll=10m", search.put("size", 3)).ok();
            while (paged.size() <= all.size() && paged.addAll(hits(page)))
                page = post(
                                "/_search/scroll",
                                Json.object().put("scroll", "10m").set("scroll_id", page.get("_scroll_id")))
                        .ok();
            assertThat(paged).as("%s %s", path(mix), search).isEqualTo(all);
        }
    }

    @Test
    void collapsedPagesShowEachGroupOnceOrAreRefused() {
        for (List<Type> mix : mixes()) {
            ObjectNode search = json("{'collapse':{'field':'one'},'sort':[{'one':{" + randomOrder() + "}}]}");
            if (mix.stream().map(Type::kind).distinct().count() == 1) {
                assertPages(path(mix), search, UnaryOperator.identity());
            } else {
                search.putArray("search_after").add(1);
                assertThat(post(path(mix), search).status()).isEqualTo(400);
            }
        }
    }

    @Test
    void amongIndicesOfOneTypeAValueFromTheSourceStandsForWhatWasIndexed() {
        CLUSTER.createIndex(
                "float-too",
                json("{'mappings':{'properties':{'one':{'type':'float'}}}}").toString());
        JsonNode hits = post(
                        "/float,float-too/_search", json("{'sort':['one'],'search_after':[0.333333333333],'size':1}"))
                .ok();
        assertThat(hits.at("/hits/hits/0/sort/0").asDouble()).isOne();
    }

    @Test
    void aNewFieldDoesNotChangeWhereThePageOfAPointInTimeStarts() {
        for (String index : List.of("grown-a", "grown-b"))
            CLUSTER.createIndex(
                    index,
                    json("{'mappings':{'properties':{'price':{'type':'float'}}}}")
                            .toString());
        post("/grown-a/_doc/cheap?refresh", json("{'price':3.1,'cut':0.5}")).ok();
        post("/grown-b/_doc/dear?refresh", json("{'price':4.1}")).ok();
        String id = post("/grown-*/_search/point_in_time?keep_alive=10m", "")
                .ok()
                .path("pit_id")
                .asText();
        post("/grown-b/_doc/later?refresh", json("{'cut':0.1}")).ok();

        for (String page : List.of(
                "'sort':'price','search_after':[3.0999999046325684]",
                "'sort':{'price':{'unmapped_type':'float'}},'search_after':[3.0999999046325684]",
                "'sort':{'price':{'unmapped_type':'double'}},'search_after':[3.0999999046325684]",
                "'sort':{'price':{'unmapped_type':'unknown'}},'search_after':[3.0999999046325684]",
                "'sort':[{'cut':{'unmapped_type':'long','missing':0,'order':'desc'}},'price'],'search_after':['0.5',9]")) {
            JsonNode answer = post("/_search", json("{'pit':{'id':'" + id + "'}," + page + "}"))
                    .ok();
            assertThat(answer.findValuesAsText("_id")).as(page).containsExactly("dear");
        }
    }

    @Test
    void aFieldOfAnotherTypeThatComesLaterDoesNotMoveThePageOfAPointInTime() {
        post("/early-a/_doc/cheap?refresh", json("{'price':3.1}")).ok();
        post("/early-b/_doc/unpriced?refresh", json("{}")).ok();
        String id = post("/early-*/_search/point_in_time?keep_alive=10m", "")
                .ok()
                .path("pit_id")
                .asText();
        ObjectNode page = json("{'pit':{'id':'" + id
                + "'},'sort':{'price':{'unmapped_type':'float'}},'search_after':[3.0999999046325684]}");
        assertThat(post("/_search", page).ok().findValuesAsText("_id")).containsExactly("unpriced");

        post("/early-b/_doc/later?refresh", json("{'price':4}")).ok();

        for (String node : CLUSTER.nodeNames()) {
            JsonNode answer =
                    CLUSTER.callOn(node, "POST", "/_search", page.toString()).ok();
            assertThat(answer.findValuesAsText("_id")).containsExactly("unpriced");
        }
    }

    @Test
    void aValueThatARoundedExtremeCouldBeTakenForHasItsOwnPlace() {
        Map<String, String> values = Map.of(
                "long", "1",
                "unsigned_long", "9223372036854776000",
                "double", "9223372036854776000 -9223372036854776000 18446744073709552000");
        List<String> indices = new ArrayList<>();
        for (String type : List.of("long", "unsigned_long", "unsigned_long", "double", "double")) {
            String index = "edge-" + indices.size();
            indices.add(index);
            CLUSTER.call(
                            "PUT",
                            "/" + index,
                            json("{'mappings':{'properties':{'n':{'type':'" + type + "'}}}}")
                                    .toString())
                    .ok();
            for (String value : (values.get(type) + " null").split(" ", -1)) {
                String item = "{\"index\":{}}\n{\"n\":" + value + "}\n";
                post("/" + index + "/_bulk?refresh", item.repeat(3)).ok();
            }
        }
        for (String order : List.of("asc", "desc")) {
            ObjectNode search = json("{'sort':[{'n':'" + order + "'},'_id']}");
            for (String alike : List.of("/edge-1,edge-2/_search", "/edge-3,edge-4/_search"))
                assertPages(alike, search.deepCopy(), UnaryOperator.identity());
            for (String path : List.of("/edge-0,edge-1/_search", "/edge-0,edge-3/_search", "/edge-*/_search")) {
                assertPages(path, search.deepCopy(), UnaryOperator.identity());
                assertPages(
                        path,
                        search.deepCopy(),
                        throughDoubles(value -> BigDecimal.valueOf(value).toPlainString()));
                assertPages(path, search.deepCopy(), throughDoubles(Object::toString));
            }
        }
        assertThat(post("/edge-1/_search", json("{'sort':'n'}")).ok().at("/hits/hits/0/sort"))
                .as("one index shows it as OpenSearch does")
                .hasToString("[9223372036854776000]");
    }

    /** A client that reads every number as a double, and writes it so. */
    private static UnaryOperator<JsonNode> throughDoubles(Function<Double, String> written) {
        return values -> parse(values.valueStream()
                .map(value -> value.isNumber() ? written.apply(value.doubleValue()) : value.toString())
                .collect(Collectors.joining(",", "[", "]")));
    }

    @Test
    void anExtremeThatJavaScriptRoundedStillStandsForNoValue() {
        for (String path : List.of("/long,integer/_search", "/long,float/_search")) {
            assertPages(
                    path,
                    json("{'sort':['one','_id']}"),
                    values -> parse(values.toString().replace("9223372036854775807", "9223372036854776000")));
        }
    }

    @Test
    void sumsAndMeansOfLongsAreExactOrRefused() {
        CLUSTER.createIndex("huge", "{}");
        long max = Long.MAX_VALUE;
        List<List<Long>> documents = List.of(
                List.of(max, 1L), List.of(-max, -max, max, max, 7L), List.of(max - 1, max - 3), List.of(-4L, -1L));
        for (int id = 0; id < documents.size(); id++)
            CLUSTER.call("PUT", "/huge/_doc/" + id + "?refresh", "{\"n\":" + documents.get(id) + "}")
                    .ok();

        assertThat(post("/huge/_search", json("{'sort':{'n':{'mode':'avg'}}}"))
                        .ok()
                        .findValues("sort"))
                .hasToString("[[-2], [1], [" + (1L << 62) + "], [" + (max - 2) + "]]");
        assertThat(post("/huge/_search", json("{'sort':{'n':{'mode':'median'}}}"))
                        .ok()
                        .findValues("sort"))
                .hasToString("[[-2], [7], [" + (1L << 62) + "], [" + (max - 2) + "]]");
        ObjectNode bySum = json("{'sort':{'n':{'mode':'sum'}}}");
        TestCluster.Response refused = post("/huge/_search", bySum);
        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.body()).contains("more than a long holds");
        bySum.set("query", json("{'ids':{'values':['1','3']}}"));
        assertThat(post("/huge/_search", bySum).ok().findValues("sort")).hasToString("[[-5], [7]]");
    }

    private String randomKeys(List<Type> mix) {
        boolean unsigned = mix.stream().anyMatch(type -> type.kind().equals("unsigned"));
        String mode = unsigned ? pick("min", "max") : pick("min", "max", "sum", "avg", "median");
        // Some of that index's sums do not fit a long, and are refused.
        if (mode.equals("sum") && mix.stream().anyMatch(type -> type.index().equals("long"))) mode = "avg";
        String options = pick(randomOrder(), randomOrder(), "'missing':9.99");
        return pick("", "'tie',") + "{'many':{'mode':'" + mode + "'," + options + "}}" + pick("", ",{'one':'desc'}");
    }

    private String randomOrder() {
        return "'order':'" + pick("asc", "desc") + "','missing':'" + pick("_first", "_last") + "'";
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private void assertPages(String path, ObjectNode search, UnaryOperator<JsonNode> client) {
        List<JsonNode> all = all(path, search);
        List<JsonNode> paged = new ArrayList<>();
        JsonNode page = post(path, search.put("size", random.nextInt(1, 4))).ok();
        JsonNode total = page.at("/hits/total");
        while (paged.size() <= all.size() && paged.addAll(hits(page))) {
            search.put("size", random.nextInt(1, 4))
                    .set("search_after", client.apply(paged.getLast().get("sort")));
            page = post(path, search).ok();
            assertThat(page.at("/hits/total")).isEqualTo(total);
        }
        assertThat(paged).as("%s %s", path, search).isEqualTo(all);
    }

    private static List<JsonNode> all(String path, ObjectNode search) {
        List<JsonNode> all =
                hits(post(path, search.deepCopy().put("size", 1_000)).ok());
        assertThat(all).isNotEmpty();
        return all;
    }

    private static List<JsonNode> hits(JsonNode answer) {
        return answer.at("/hits/hits").valueStream().toList();
    }

    private static String path(List<Type> mix) {
        return mix.stream().map(Type::index).collect(Collectors.joining(",", "/", "/_search"));
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) parse(singleQuoted.replace('\'', '"'));
    }

    private static JsonNode parse(String text) {
        return Json.parse(text.getBytes(StandardCharsets.UTF_8));
    }

    private static TestCluster.Response post(String path, Object body) {
        return CLUSTER.callOn("node-1", "POST", path, body.toString());
    }
}
