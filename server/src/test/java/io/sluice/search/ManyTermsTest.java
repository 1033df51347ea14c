package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sub-aggregations under many terms run after the top terms are known, and must count the same. */
class ManyTermsTest {
    private static final String CHILDREN =
            "'aggs':{'p':{'stats':{'field':'price'}},'t':{'terms':{'field':'tags','size':2,'shard_size':%d},'aggs':{'p':{'sum':{'field':'price'}}}}}";

    @ParameterizedTest
    @ValueSource(
            strings = {"{'_count':'desc'}", "{'_key':'desc'}", "{'p.max':'asc'}", "[{'_count':'asc'},{'p.sum':'desc'}]"
            })
    void theTopBucketsAreThoseOfASearchThatKeepsThemAll(String order, @TempDir Path root) throws IOException {
        Random random = new Random(1);
        try (SearchRig rig = new SearchRig(root, 2)) {
            rig.load(IntStream.range(0, 4_000)
                    .mapToObj(i -> "{'brand':%s,'tags':['t%d','t%d'],'price':%d}"
                            .formatted(
                                    i % 9 == 0 ? "null" : "['b0','b" + random.nextInt(150) + "']",
                                    random.nextInt(90),
                                    random.nextInt(90),
                                    random.nextInt(9_999)))
                    .toArray(String[]::new));
            String body =
                    "{'size':0,'aggs':{'b':{'terms':{'field':'brand','missing':'none','exclude':['b7'],'size':4,'shard_size':%d,'order':"
                            + order + "}," + CHILDREN + "}}}";
            RigNode node = rig.node("p");
            JsonNode few =
                    node.search("preference=_primary", body.formatted(4, 2)).path("aggregations");
            assertThat(few.at("/b/buckets")).hasSize(4);
            assertThat(few)
                    .isEqualTo(node.search("preference=_primary", body.formatted(999, 999))
                            .path("aggregations"));
        }
    }
}
