package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.IndexResources;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard that is large enough for its columns to be packed, which the first pages bring about. */
class CompositePagesTest {
    @Test
    void thePagesCountEveryCombinationOnce(@TempDir Path root) throws IOException {
        var random = new Random(1);
        Map<String, Integer> expected = new HashMap<>();
        try (var rig = new SearchRig(root, 1)) {
            for (int n = 0; n < 6_000; n++) {
                List<String> tags = random.ints(random.nextInt(3), 0, 30)
                        .distinct()
                        .mapToObj(tag -> "t" + tag)
                        .toList();
                int price = random.nextInt(100);
                rig.shards
                        .getFirst()
                        .put("" + n, object("tags", tags, "price", price).toString());
                for (String tag : tags.isEmpty() ? List.of("null") : tags)
                    expected.merge(tag + " " + price / 10 * 10, 1, Integer::sum);
            }
            rig.publish();
            ObjectNode tag = object("tag", clause("terms", "field", "tags", "missing_bucket", true));
            ObjectNode price = object("price", clause("histogram", "field", "price", "interval", 10, "order", "desc"));

            assertThat(allPages(rig, List.of(tag, price))).isEqualTo(expected);
            assertThat(allPages(rig, List.of(price, tag))).isEqualTo(expected);
        }
    }

    /** Facets copy the price into the rows of their keywords, which give changed values last. */
    @Test
    void aPriceThatChangesInPlaceMovesOnlyItsDocument(@TempDir Path root) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        try (var rig = new SearchRig(root, 1)) {
            RigShard shard = rig.shards.getFirst();
            for (int n = 0; n < 6_000; n++)
                shard.put(
                        "" + n,
                        object(
                                        "brand",
                                        "b" + n % 200,
                                        "tags",
                                        "t" + n % 3,
                                        "labels",
                                        "l",
                                        "price",
                                        n % 7,
                                        "cost",
                                        n % 7)
                                .toString());
            for (int round = 0; round < 5; round++) {
                rig.publish();
                JsonNode buckets = rig.node("client").request("search", "", """
                    {'size':0,'query':{'term':{'brand':'b0'}},'aggs':{
                      'a':{'terms':{'field':'brand'}},'b':{'terms':{'field':'tags'}},'c':{'terms':{'field':'labels'}},'d':{'stats':{'field':'price'}},
                      'page':{'composite':{'sources':[{'price':{'terms':{'field':'price'}}}]},'aggs':{'cost':{'avg':{'field':'cost'}}}}}}""").at("/aggregations/page/buckets");
                assertThat(buckets)
                        .hasSize(7)
                        .allSatisfy(
                                bucket -> assertThat(bucket.at("/cost/value").asDouble())
                                        .isEqualTo(bucket.at("/key/price").asDouble()));
                shard.amend("" + 200 * round, "{\"price\":6,\"cost\":6}");
            }
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    @Test
    void bucketsThatArePushedOffThePageGiveTheirRoomBack(@TempDir Path root) throws IOException {
        ObjectNode metrics = object();
        for (int n = 0; n < 90; n++) metrics.set("m" + n, clause("max", "field", "price"));
        try (var rig = new SearchRig(root, 1)) {
            for (int n = 0; n < 30_000; n++) rig.shards.getFirst().put("" + n, "{\"price\":" + n + "}");
            rig.publish();
            for (String order : List.of("asc", "desc")) {
                ObjectNode price = object("price", clause("terms", "field", "price", "order", order));
                ObjectNode page = clause("composite", "sources", List.of(price)).set("aggs", metrics);
                JsonNode answer = rig.node("client")
                        .request(
                                "search",
                                "",
                                object("size", 0, "aggs", object("page", page)).toString());
                assertThat(answer.at("/aggregations/page/buckets"))
                        .as("%s", answer.get("error"))
                        .hasSize(10);
            }
        }
    }

    private static Map<String, Integer> allPages(SearchRig rig, List<ObjectNode> sources) {
        Map<String, Integer> counts = new HashMap<>();
        JsonNode after = null;
        do {
            ObjectNode composite = clause("composite", "size", 17, "sources", sources, "after", after)
                    .set("aggs", object("prices", clause("value_count", "field", "price")));
            JsonNode page = rig.node("client")
                    .request(
                            "search",
                            "",
                            object("size", 0, "aggs", object("page", composite)).toString())
                    .at("/aggregations/page");
            for (JsonNode bucket : page.path("buckets")) {
                int documents = bucket.path("doc_count").asInt();
                assertThat(bucket.at("/prices/value").asInt()).isEqualTo(documents);
                counts.merge(
                        bucket.at("/key/tag").asText() + " "
                                + bucket.at("/key/price").asInt(),
                        documents,
                        Integer::sum);
            }
            after = page.get("after_key");
        } while (after != null);
        return counts;
    }

    @Test
    void pagesGoOnPastKeysThatAFormatShowsAlike(@TempDir Path root) throws IOException {
        try (var rig =
                new SearchRig(root, 1, 2, new IndexResources(), "{\"properties\":{\"at\":{\"type\":\"date\"}}}")) {
            rig.load(IntStream.range(0, 4)
                    .mapToObj("{'at':'2025-10-26T0%d:30:00Z'}"::formatted)
                    .toArray(String[]::new));
            for (String format : List.of(
                    "yyyy-MM-dd HH:mm", "yyyy", "HH", "EEE", "yyyy-MM-dd hh", "epoch_second", "yyyy-MM-dd HH:mmXXX")) {

                String after = "";
                for (int page = 0; page <= 4; page++) {
                    JsonNode found = rig.node("client")
                            .search(
                                    "",
                                    "{'size':0,'aggs':{'c':{'composite':{%s'size':1,'sources':[{'h':{'date_histogram':{'field':'at','calendar_interval':'1h','time_zone':'Europe/Berlin','format':'%s'}}}]}}}}"
                                            .formatted(after, format))
                            .at("/aggregations/c");
                    assertThat(found.path("buckets"))
                            .as("%s, page %d", format, page)
                            .hasSize(page < 4 ? 1 : 0);
                    after = "'after':" + found.path("after_key") + ",";
                }
            }
        }
    }
}
