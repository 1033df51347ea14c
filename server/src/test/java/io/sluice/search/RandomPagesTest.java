package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small pages must add up to one large page, however hits are ranked. {@code -Dpages.seed=N} gives other documents and searches. */
class RandomPagesTest {
    private static final int DOCUMENTS = 60;
    private static final String MAPPINGS = """
            {'properties':{'title':{'type':'text'},'brand':{'type':'keyword'},'sold':{'type':'long'},'big':{'type':'unsigned_long'},
              'price':{'type':'double'},'weight':{'type':'float'},'half':{'type':'half_float'},'small':{'type':'byte'},
              'cost':{'type':'scaled_float','scaling_factor':100},'listed':{'type':'date','format':'epoch_second'},'new':{'type':'boolean'},
              'at':{'type':'geo_point'},'look':{'type':'knn_vector','dimension':2},
              'offers':{'type':'nested','properties':{'price':{'type':'double'},'shop':{'type':'text'}}}}}""";

    private static final List<String> QUERIES = List.of(
            "{'match_all':{}}",
            "{'match':{'title':'oak desk'}}",
            "{'function_score':{'field_value_factor':{'field':'small','missing':1}}}",
            "{'knn':{'look':{'vector':[1,2],'k':7}}}",
            "{'knn':{'look':{'vector':[1,2],'min_score':0.2}}}");

    private static final List<String> SORTS = List.of(
            "{'_score':{%s}}",
            "{'brand':{%s}}",
            "{'brand':{%s,'missing':'_first'}}",
            "{'brand':{%s,'missing':'b'}}",
            "{'sold':{%s}}",
            "{'sold':{%s,'mode':'avg','missing':'_first'}}",
            "{'big':{%s}}",
            "{'price':{%s}}",
            "{'price':{%s,'mode':'median','missing':0}}",
            "{'weight':{%s}}",
            "{'half':{%s}}",
            "{'small':{%s,'mode':'sum'}}",
            "{'cost':{%s}}",
            "{'listed':{%s}}",
            "{'new':{%s}}",
            "{'absent':{%s,'unmapped_type':'long'}}",
            "{'_seq_no':{%s}}",
            "{'_geo_distance':{%s,'at':'48,2','unit':'mi'}}",
            "{'_script':{%s,'type':'number','script':{'source':'doc[params.f].size() / 3.0','params':{'f':'sold'}}}}",
            "{'offers.price':{%s,'nested':{'path':'offers'}}}");

    private final Random random = new Random(Long.getLong("pages.seed", 49));
    private SearchRig rig;

    @BeforeEach
    void load(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 3, 2, new IndexResources(), json(MAPPINGS).toString());
        for (int n = 0; n < DOCUMENTS; n++) {
            rig.shards.get(random.nextInt(3)).put("" + n, document().toString());
            if (n % 25 == 0) rig.publish();
        }
        rig.publish();
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private ObjectNode document() {
        ObjectNode document = object("look", List.of(random.nextInt(4), random.nextInt(4)));
        maybe(document, "title", "'oak'", "'oak desk'", "'desk'", "'pine desk lamp'");
        maybe(document, "brand", "'a'", "'b'", "''", "'\uFFFD'", "'\uD83E\uDE91'", "'c'", "'d'");
        maybe(document, "sold", "0", "-1", "9007199254740993", "9007199254740992", "[1,4]", "9223372036854775807");
        maybe(document, "big", "0", "18446744073709551615", "18446744073709551614", "9223372036854775808");
        maybe(document, "price", "0.0", "-0.0", "0.1", "1e300", "[0.1,0.2]");
        maybe(document, "weight", "9.99", "0.1", "-0.0", "3e38");
        maybe(document, "half", "9.99", "0.1", "65504");
        maybe(document, "small", "1", "2", "5", "9", "20", "[3,4]");
        maybe(document, "cost", "9.99", "4.35", "0.07", "-1.15");
        maybe(document, "listed", "0", "-86400", "1767225600", "1767225601");
        maybe(document, "new", "true", "false");
        maybe(document, "at", "'48,2'", "'52.5,13.4'", "'-33,151'");
        for (int left = random.nextInt(9); left > 0; left--)
            document.withArrayProperty("offers")
                    .add(object("price", random.nextInt(3), "shop", pick("oak", "oak hall")));
        return document;
    }

    private void maybe(ObjectNode document, String field, String... values) {
        if (random.nextInt(6) > 0) document.set(field, SearchRig.json(pick(values)));
    }

    private String pick(String... choices) {
        return pick(List.of(choices));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private JsonNode search(ObjectNode body) {
        return rig.nodes().get(random.nextInt(rig.nodes().size())).search("", body.toString());
    }

    private List<ObjectNode> rescores() {
        return IntStream.rangeClosed(0, random.nextInt(2))
                .mapToObj(_ -> json("""
                        {'window_size':%d,'query':{'score_mode':'%s','query_weight':%s,'rescore_query_weight':%s,'rescore_query':%s}}""".formatted(
                                random.nextInt(12),
                                pick("total", "multiply", "avg", "min", "max"),
                                pick("1", "1", "0", "0.5", "-1"),
                                pick("1", "0.1", "10", "-1"),
                                pick(QUERIES.subList(0, 3)))))
                .toList();
    }

    private JsonNode sortKey(String template) {
        return json(template.formatted("'order':'" + pick("asc", "desc") + "'"));
    }

    /** @param pager gives the hits for a {@code from} and a {@code size} */
    private List<JsonNode> checkPages(Object what, BiFunction<Integer, Integer, JsonNode> pager) {
        List<JsonNode> whole = pager.apply(0, DOCUMENTS).valueStream().toList();
        List<JsonNode> paged = new ArrayList<>();
        for (int from = 0, size; from <= whole.size(); from += size) {
            size = 1 + random.nextInt(2 + whole.size() / 4);
            pager.apply(from, size).forEach(paged::add);
        }
        assertThat(paged).as("%s", what).doesNotHaveDuplicates().isEqualTo(whole);
        return whole;
    }

    private List<JsonNode> checkPages(ObjectNode body) {
        body.put("_source", false);
        return checkPages(
                body,
                (from, size) -> search(body.deepCopy().put("from", from).put("size", size))
                        .at("/hits/hits"));
    }

    @Test
    void rescoredHits() {
        for (int round = 0; round < 30; round++) {
            ObjectNode body = object("query", json(pick(QUERIES)), "rescore", rescores());
            assertThat(checkPages(body))
                    .hasSize(search(body).at("/hits/total/value").asInt());
        }
    }

    /** That is what OpenSearch shows, and what a model whose scores are on another scale needs. */
    @Test
    void theFirstPageHasTheWindowEvenIfItsScoresFall() {
        ObjectNode body = json("{'size':5,'query':%s}".formatted(QUERIES.get(2)));
        List<String> before = SearchRig.ids(search(body));
        body.set("rescore", json("""
                {'window_size':5,'query':{'score_mode':'multiply','rescore_query_weight':0.001,'rescore_query':{'match_all':{}}}}"""));
        assertThat(SearchRig.ids(search(body))).isEqualTo(before);
    }

    @Test
    void plainAndCollapsedHits() {
        for (int round = 0; round < 30; round++) {
            ObjectNode body = object("query", json(pick(QUERIES)));
            if (random.nextBoolean()) body.set("sort", sortKey(pick(SORTS)));
            if (round % 3 > 0) body.set("collapse", object("field", pick("brand", "listed", "big", "weight", "cost")));
            assertThat(checkPages(body)).isNotEmpty();
        }
    }

    @Test
    void hybridHits() {
        for (int round = 0; round < 15; round++) {
            List<ObjectNode> queries = List.of(json(pick(QUERIES)), json(pick(QUERIES)));
            ObjectNode body =
                    object("query", clause("hybrid", "queries", queries, "pagination_depth", 1 + random.nextInt(15)));
            if (round % 3 == 1) body.set("rescore", Json.MAPPER.valueToTree(rescores()));
            if (round % 3 == 2) body.set("sort", sortKey(pick(SORTS.subList(1, SORTS.size()))));
            assertThat(checkPages(body)).isNotEmpty();
        }
    }

    @Test
    void searchAfterWithEverySort() {
        for (String key : SORTS) {
            for (int round = 0; round < 2; round++)
                checkSearchAfter(object("query", json(pick(QUERIES)), "sort", List.of(sortKey(key), "_id")));
        }
        for (String field : List.of("brand", "price", "weight", "cost", "small"))
            checkSearchAfter(object("collapse", object("field", field), "sort", sortKey("{'" + field + "':{%s}}"))
                    .set(
                            "query",
                            json("{'script':{'script':{'source':'doc[params.f].size() < 2','params':{'f':'%s'}}}}"
                                    .formatted(field))));
    }

    private void checkSearchAfter(ObjectNode body) {
        body.put("_source", false);
        List<JsonNode> whole = search(body.put("size", DOCUMENTS))
                .at("/hits/hits")
                .valueStream()
                .toList();
        List<JsonNode> paged = new ArrayList<>();
        for (int before = -1; paged.size() > before && paged.size() <= whole.size(); ) {
            before = paged.size();
            if (before > 0) body.set("search_after", paged.getLast().get("sort"));
            search(body.put("size", 1 + random.nextInt(2 + whole.size() / 4)))
                    .at("/hits/hits")
                    .forEach(paged::add);
        }
        assertThat(paged).as("%s", body).isNotEmpty().isEqualTo(whole);
    }

    @Test
    void theHitsOfBuckets() {
        for (int round = 0; round < 20; round++) {
            ObjectNode body = object("size", 0, "query", json(pick(QUERIES)));
            ObjectNode hits = object("_source", false);
            if (round % 2 == 0) body.set("rescore", Json.MAPPER.valueToTree(rescores()));
            else hits.set("sort", sortKey(pick(SORTS)));
            assertThat(checkPages(List.of(body, hits), (from, size) -> {
                        body.set(
                                "aggs",
                                clause(
                                        "best",
                                        "top_hits",
                                        hits.put("from", from).put("size", size)));
                        return search(body).at("/aggregations/best/hits/hits");
                    }))
                    .isNotEmpty();
        }
    }

    @Test
    void innerHits() {
        for (int round = 0; round < 20; round++) {
            boolean ofGroup = round % 2 == 0;
            ObjectNode hits = object("name", "inner", "_source", false);
            if (random.nextBoolean()) hits.set("sort", sortKey(ofGroup ? pick(SORTS) : "{'offers.price':{%s}}"));
            ObjectNode body = ofGroup
                    ? object("query", json(pick(QUERIES.subList(0, 3))), "collapse", object("field", "new"))
                    : object("query", json("{'nested':{'path':'offers','query':{'match':{'offers.shop':'oak'}}}}"));
            body.put("from", random.nextInt(2)).put("size", 1);
            assertThat(checkPages(List.of(body, hits), (from, size) -> {
                        body.withObject(ofGroup ? "/collapse" : "/query/nested")
                                .set("inner_hits", hits.put("from", from).put("size", size));
                        return search(body).at("/hits/hits/0/inner_hits/inner/hits/hits");
                    }))
                    .isNotEmpty();
        }
    }
}
