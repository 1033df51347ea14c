package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
}
