package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KnnSearchTest {
    private static final String MAPPINGS = """
            {"properties": {
              "title": {"type": "text"}, "brand": {"type": "keyword"}, "price": {"type": "long"},
              "l2": {"type": "knn_vector", "dimension": 2},
              "cos": {"type": "knn_vector", "dimension": 2, "method": {"name": "hnsw", "engine": "faiss", "space_type": "cosinesimil"}},
              "dot": {"type": "knn_vector", "dimension": 2, "space_type": "innerproduct"},
              "l1": {"type": "knn_vector", "dimension": 2, "space_type": "l1"},
              "linf": {"type": "knn_vector", "dimension": 2, "space_type": "linf"},
              "photos": {"type": "nested", "properties": {
                "at": {"type": "knn_vector", "dimension": 2}, "kind": {"type": "keyword"}, "likes": {"type": "long"}}}}}""";

    private SearchRig rig;
    private RigShard shard;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), MAPPINGS);
        shard = rig.shards.getFirst();
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private JsonNode search(String body) {
        return rig.node("client").request("search", "", body);
    }

    private JsonNode knn(String field, String options) {
        return search("{'query':{'knn':{'" + field + "':{" + options + "}}}}");
    }

    private static List<Float> scores(JsonNode answer) {
        assertThat(answer.has("error")).as("%s", answer).isFalse();
        return answer.at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_score").floatValue())
                .toList();
    }

    @Test
    void everySpaceScoresAsInOpenSearch() throws IOException {
        rig.load(Stream.of("[3,4]", "[2,0]", "[-3,0]")
                .map(at -> "{'l2':@,'cos':@,'dot':@,'l1':@,'linf':@}".replace("@", at))
                .toArray(String[]::new));
        String all = "'vector':[1,0],'k':3";
        assertThat(scores(knn("l2", all))).containsExactly(1 / 2f, 1 / 17f, 1 / 21f);
        assertThat(scores(knn("cos", all))).containsExactly(1f, 0.8f, 0f);
        assertThat(scores(knn("dot", all))).containsExactly(4f, 3f, 1 / 4f);
        assertThat(scores(knn("l1", all))).containsExactly(1 / 2f, 1 / 5f, 1 / 7f);
        assertThat(scores(knn("linf", all + ",'boost':2"))).containsExactly(1f, 2 / 5f, 2 / 5f);

        assertThat(ids(knn("l2", "'vector':[1,0],'max_distance':16"))).containsExactly("1", "2");
        assertThat(ids(knn("l2", "'vector':[2,0],'max_distance':0"))).containsExactly("1");
        assertThat(ids(knn("cos", "'vector':[1,0],'min_score':0.8"))).containsExactly("1", "0");
        assertThat(ids(knn("dot", "'vector':[1,0],'max_distance':-2.5"))).containsExactly("0");
        assertThat(ids(knn("dot", "'vector':[1,0],'min_score':3"))).containsExactly("0", "1");
    }

    @Test
    void pagesCutOneListOfHits(@TempDir Path root) throws IOException {
        Random random = new Random(1);
        Supplier<String> vector = () -> {
            Random centre = new Random(new SplittableRandom(random.nextInt(300)).nextLong());
            return Stream.generate(() -> Math.round(centre.nextGaussian(0, 100) + random.nextGaussian(0, 120)))
                    .limit(64)
                    .toList()
                    .toString();
        };
        rig.close();
        rig = new SearchRig(root, 2, 2, new IndexResources(), """
            {"properties": {"at": {"type": "knn_vector", "dimension": 64}}}""");
        for (int id = 0; id < 60_000; id++) {
            if (id == 30_000) rig.publish();
            rig.shards.get(id % 2).put("" + id, "{\"at\":" + vector.get() + "}");
        }
        for (RigShard each : rig.shards) each.merge();
        rig.publish();
        for (int query = 0; query < 10; query++) {
            String body = "{'from':%d,'size':%d,'query':{'knn':{'at':{'k':100,'vector':" + vector.get() + "}}}}";
            List<String> paged = new ArrayList<>();
            for (int from = 0; from < 100; from += 10) paged.addAll(ids(search(body.formatted(from, 10))));
            assertThat(paged).hasSize(100).isEqualTo(ids(search(body.formatted(0, 100))));
        }
    }

    @Test
    void onlyItsOwnFilterComesFirst() throws IOException {
        rig.load(
                "{'l2':[0,0],'brand':'a','title':'oak desk'}",
                "{'l2':[1,0],'brand':'b'}",
                "{'l2':[2,0],'brand':'b'}",
                "{'brand':'b','title':'oak'}");
        String ofB = "{'term':{'brand':'b'}}";
        String nearest = "{'knn':{'l2':{'vector':[0,0],'k':2,'_name':'near'}}}";
        assertThat(ids(knn("l2", "'vector':[0,0],'k':2,'filter':" + ofB))).containsExactly("1", "2");
        assertThat(ids(search("{'query':{'bool':{'must':" + nearest + ",'filter':" + ofB + "}}}")))
                .containsExactly("1");
        assertThat(ids(search("{'query':{'bool':{'must_not':" + nearest + "}}}")))
                .containsExactly("2", "3");
        assertThat(ids(search("{'min_score':0.6,'query':" + nearest + "}"))).containsExactly("0");
        assertThat(ids(search("{'query':{'exists':{'field':'l2'}}}"))).containsExactly("0", "1", "2");
        assertThat(ids(search("{'query':{'query_string':{'query':'desk'}}}"))).containsExactly("0");

        JsonNode both =
                search("{'explain':true,'fields':['l2'],'highlight':{'fields':{'*':{}}},'query':{'bool':{'should':["
                        + nearest + ",{'match':{'title':'oak'}}]}}}");
        assertThat(ids(both)).as("%s", both).startsWith("0").containsOnly("0", "1", "3");
        assertThat(both.at("/hits/hits/0").toString())
                .contains("<em>oak</em>", "[\"near\"]", "\"fields\":{\"l2\":[0,0]}", "among the nearest");
    }

    @Test
    void repeatedSearchesFollowEveryChange() throws IOException {
        record Item(int place, int price) {}
        Random random = new Random(1);
        Map<String, Item> items = new HashMap<>();
        String nearest = "{'knn':{'l2':{'vector':[0,0],'k':7,'filter':{'range':{'price':{'lt':50}}}}}}";
        String sum = "'aggs':{'sum':{'sum':{'field':'price'}}}";
        List<String> expected = List.of();
        for (int round = 0; round < 12; round++) {
            for (int i = 0; i < (round == 0 ? 20_000 : 100); i++) {
                Item item = new Item(random.nextInt(10_000_000), random.nextInt(100));
                items.put(round + "-" + i, item);
                shard.put(round + "-" + i, "{\"l2\":[" + item.place() + ",0],\"price\":" + item.price() + "}");
            }
            if (round > 0) {
                items.remove(expected.get(0));
                shard.delete(expected.get(0));
                items.compute(expected.get(1), (_, item) -> new Item(item.place(), 99));
                shard.amend(expected.get(1), "{\"price\":99}");
            }
            if (round == 8) shard.merge();
            rig.publish();
            expected = items.keySet().stream()
                    .filter(id -> items.get(id).price() < 50)
                    .sorted(Comparator.comparingInt(id -> items.get(id).place()))
                    .limit(7)
                    .toList();
            int total = expected.stream().mapToInt(id -> items.get(id).price()).sum();
            for (int again = 0; again < 4; again++) {
                JsonNode answer = search("{'query':" + nearest + "," + sum + "}");
                assertThat(ids(answer)).isEqualTo(expected);
                assertThat(answer.at("/aggregations/sum/value").asInt()).isEqualTo(total);
                assertThat(ids(search("{'sort':'price','query':{'bool':{'filter':" + nearest + "}}}")))
                        .hasSameElementsAs(expected);
                assertThat(search("{'size':0,'aggs':{'near':{'filter':" + nearest + "," + sum + "}}}")
                                .at("/aggregations/near/sum/value")
                                .asInt())
                        .isEqualTo(total);
            }
        }
    }

    private JsonNode byPhotos(String options) {
        return search(
                "{'query':{'nested':{'path':'photos','score_mode':'max','inner_hits':{},'query':{'knn':{'photos.at':{'vector':[0,0],'k':2"
                        + options + "}}}}}}");
    }

    @Test
    void aDocumentCountsOnceWithItsNearestObject() throws IOException {
        rig.load(
                "{'brand':'a','price':1,'photos':[{'at':[2,0],'kind':'front','likes':1},{'kind':'none'},{'at':[1,0],'kind':'side'}]}",
                "{'brand':'b','photos':[{'at':[3,0],'kind':'side'},{'at':[9,0],'kind':'front'}]}",
                "{'brand':'b','photos':{'at':[4,0],'kind':'front'}}",
                "{'brand':'b'}");
        assertThat(scores(byPhotos(""))).containsExactly(1 / 2f, 1 / 10f);
        assertThat(byPhotos("").at("/hits/hits/0/inner_hits/photos/hits/hits").findValues("at"))
                .hasToString("[[1,0]]");
        assertThat(byPhotos(",'expand_nested_docs':true")
                        .at("/hits/hits/0/inner_hits/photos/hits/hits")
                        .findValues("at"))
                .hasToString("[[1,0], [2,0]]");

        String front = "{'term':{'photos.kind':'front'}}";
        assertThat(scores(byPhotos(",'filter':{'term':{'brand':'b'}}"))).containsExactly(1 / 10f, 1 / 17f);
        assertThat(scores(byPhotos(",'filter':" + front))).containsExactly(1 / 5f, 1 / 17f);
        assertThat(scores(byPhotos(",'filter':{'nested':{'path':'photos','query':" + front + "}}")))
                .containsExactly(1 / 5f, 1 / 17f);
        assertThat(scores(byPhotos(",'filter':{'bool':{'filter':" + front + ",'must_not':{'term':{'brand':'a'}}}}")))
                .containsExactly(1 / 17f, 1 / 82f);

        String amended =
                "{'brand':'a','price':20,'photos':[{'at':[2,0],'kind':'front','likes':300},{'kind':'none'},{'at':[1,0],'kind':'side'}]}";
        shard.amend("0", amended.replace('\'', '"'));
        rig.publish();
        assertThat(byPhotos(",'filter':{'range':{'photos.likes':{'gt':1}}}").at("/hits/hits/0/_source"))
                .isEqualTo(SearchRig.json(amended));
        shard.delete("0");
        rig.publish();
        assertThat(ids(byPhotos(""))).containsExactly("1", "2");
        assertThat(ids(byPhotos(",'filter':" + front))).containsExactly("2", "1");
    }

    @Test
    void manyShardsGiveTheSamePageAndTotalHoweverTheNeighboursAreSpread(@TempDir Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 8, 2, new IndexResources(), MAPPINGS);
        // Near 0 the shards take turns. From 1,000 on, all are in one.
        for (int i = 0; i < 400; i++) rig.shards.get(i % 8).put("" + i, "{\"l2\":[" + i + ",0]}");
        for (int i = 1_000; i < 1_100; i++) rig.shards.get(3).put("" + i, "{\"l2\":[" + i + ",0]}");
        rig.publish();
        for (int place : List.of(0, 1_000)) {
            JsonNode answer =
                    search("{'from':5,'size':20,'query':{'knn':{'l2':{'vector':[" + place + ",0],'k':100}}}}");
            assertThat(ids(answer))
                    .isEqualTo(IntStream.range(place + 5, place + 25)
                            .mapToObj(String::valueOf)
                            .toList());
            assertThat(answer.at("/hits/total/value").asInt()).isEqualTo(7 * 50 + 100);
        }
    }

    @Test
    void aQueryThatDoesNotFitIsRefused() throws IOException {
        rig.load("{'l2':[0,0]}");
        assertFails(knn("l2", "'vector':[1],'k':1"), 400, "[l2]", "Expected: 2, Given: 1");
        assertFails(knn("l2", "'vector':[1,'NaN'],'k':1"), 400, "[l2]", "NaN");
        assertFails(knn("l2", "'vector':'oak','k':1"), 400, "[l2]", "array of numbers");
        assertFails(knn("cos", "'vector':[0,0],'k':1"), 400, "[cos]", "zero vector");
        assertFails(knn("l2", "'vector':[1,1]"), 400, "exactly one of");
        assertFails(knn("l2", "'vector':[1,1],'k':1,'min_score':1"), 400, "exactly one of");
        assertFails(knn("l2", "'vector':[1,1],'k':10001"), 400, "[k]");
        assertFails(knn("l2", "'vector':[1,1],'max_distance':-1"), 400, "below 0");
        assertFails(knn("brand", "'vector':[1,1],'k':1"), 400, "brand", "not knn_vector");
        assertThat(scores(knn("absent", "'vector':[1,1],'k':1,'ignore_unmapped':true")))
                .isEmpty();
    }

    @Test
    void everyKindOfClauseInAFilterIsAboutTheLevelWhoseFieldsItNames(@TempDir Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 1, 2, new IndexResources(), """
      {"properties": {"t": {"type": "text"}, "n": {"type": "long"}, "o": {"type": "nested", "properties": {
        "t": {"type": "text"}, "n": {"type": "long"}, "v": {"type": "knn_vector", "dimension": 2}}}}}""");
        List<String> values = List.of("'t':'oak desk','n':9", "'t':'pine bed','n':1");
        rig.load(IntStream.range(0, 4)
                .mapToObj(i -> "{%s,'o':{%s,'v':[%d,0]}}".formatted(values.get(i / 2), values.get(i % 2), i))
                .toArray(String[]::new));
        Function<String, List<String>> passing = filter ->
                ids(search("{'query':{'nested':{'path':'o','query':{'knn':{'o.v':{'vector':[0,0],'k':9,'filter':"
                        + filter + "}}}}}}"));
        for (String clause : List.of(
                "{'match':{'@t':'oak'}}",
                "{'match_phrase':{'@t':'oak desk'}}",
                "{'match_phrase_prefix':{'@t':'oak de'}}",
                "{'match_bool_prefix':{'@t':'oak de'}}",
                "{'fuzzy':{'@t':'oaks'}}",
                "{'span_term':{'@t':'oak'}}",
                "{'terms':{'@n':[8,9]}}",
                "{'range':{'@n':{'gt':5}}}",
                "{'more_like_this':{'fields':['@t'],'like':'oak','min_term_freq':1,'min_doc_freq':1}}",
                "{'script':{'script':'doc[\\'@n\\'].value > 5'}}",
                "{'script':{'script':{'source':'doc[params.f].value > 5','params':{'f':'@n'}}}}",
                "{'script_score':{'query':{'match_all':{}},'script':'doc[\\'@n\\'].value','min_score':5}}",
                "{'function_score':{'field_value_factor':{'field':'@n','missing':0},'min_score':5}}",
                "{'function_score':{'functions':[{'filter':{'term':{'@t':'oak'}},'weight':9}],'min_score':5}}")) {
            String ofRoot = clause.replace("@", "");
            String ofObject = clause.replace("@", "o.");
            String without = "{'bool':{'filter':%s,'must_not':%s}}";
            assertThat(passing.apply(ofRoot)).as(clause).containsExactly("0", "1");
            assertThat(passing.apply(ofObject)).as(clause).containsExactly("0", "2");
            assertThat(passing.apply(without.formatted(ofRoot, ofObject)))
                    .as(clause)
                    .containsExactly("1");
            assertThat(passing.apply(without.formatted(ofObject, ofRoot)))
                    .as(clause)
                    .containsExactly("2");
        }
    }

    @Test
    void deepVectorsCountByTheObjectOfTheEnclosingQuery(@TempDir Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 1, 2, new IndexResources(), """
      {"properties": {"a": {"type": "nested", "properties": {"colour": {"type": "keyword"},
        "b": {"type": "nested", "properties": {"v": {"type": "knn_vector", "dimension": 2}}}}}}}""");
        rig.load("{'a':[{'colour':'blue','b':{'v':[0,0]}},{'colour':'red','b':[{'v':[2,0]},{'v':[1,0]}]}]}");
        String near = "{'nested':{'path':'a.b','query':{'knn':{'a.b.v':{'vector':[0,0],'k':9}}}}}";
        assertThat(scores(search(
                        "{'query':{'nested':{'path':'a','query':{'bool':{'filter':{'term':{'a.colour':'red'}},'must':"
                                + near + "}}}}}")))
                .containsExactly(1 / 2f);
        assertThat(scores(search("{'query':" + near + "}"))).containsExactly(1f);
    }

    @Test
    void theEngineLuceneTakesAnInnerProductForADistance(@TempDir Path root) throws IOException {
        rig.close();
        rig = new SearchRig(root, 1, 2, new IndexResources(), """
      {"properties": {"v": {"type": "knn_vector", "dimension": 2, "method": {"engine": "lucene", "space_type": "innerproduct"}}}}""");
        rig.load("{'v':[3,1]}", "{'v':[0,1]}", "{'v':[-3,1]}");
        assertThat(ids(knn("v", "'vector':[1,0],'max_distance':2.5"))).containsExactly("0");
        assertThat(ids(knn("v", "'vector':[1,0],'max_distance':-2.5"))).containsExactly("0", "1");
        assertThat(ids(knn("v", "'vector':[1,0],'k':3"))).hasSize(3);
    }
}
