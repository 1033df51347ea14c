package io.sluice.search;

import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EssentialWordsTest {
    private static String words(int boost) {
        return """
            {'bool':{'must':{'multi_match':{'query':'lamp','fields':['tags^%d','title'],'tie_breaker':0.3}},
                     'should':[{'term':{'tags':'lamp'}},{'term':{'title':{'value':'lamp','boost':%d}}}]}}""".formatted(1 + boost % 3, boost);
    }

    private static String withFunctions(String query) {
        return """
            {'function_score':{'query':%s,'functions':[{'field_value_factor':{'field':'price'}},
                                                       {'gauss':{'weight':{'origin':0,'scale':5}}}]}}""".formatted(query);
    }

    @AfterEach
    void restoreThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    /** The word is in most titles and few tags. By the boosts and the page's length, those with only the title can or cannot reach it. */
    @Test
    void documentsWithOnlyACommonWordAreLeftOutJustWhenTheyCannotReachThePage(@TempDir Path root) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        Random random = new Random(1);
        try (SearchRig rig = new SearchRig(root, 1)) {
            for (int id = 0; id < 1_200; id++) {
                String title = "lamp ".repeat(random.nextInt(4)) + "other ".repeat(random.nextInt(9));
                ObjectNode item = (ObjectNode)
                        json("{'title':'%s','tags':'%s'}".formatted(title, random.nextInt(30) == 0 ? "lamp" : "other"));
                item.put("price", Math.exp(random.nextGaussian())).put("weight", random.nextInt(10));
                rig.shards.getFirst().put("" + id, item.toString());
            }
            rig.publish();
            RigNode node = new RigNode("p", rig);
            rig.replace(node);
            for (int boost : List.of(1, 4, 12, 20, 40)) {
                String words = words(boost);
                for (String query : List.of(words, withFunctions(words))) {
                    for (int size : List.of(3, 12, 30, 60)) {
                        ObjectNode search = (ObjectNode) json("{'query':%s,'size':%d}".formatted(query, size));
                        assertThat(hitsWithout("hits.top_scores,cache.pages", node, search))
                                .as("%s", search)
                                .isEqualTo(hitsWithout("*", node, search));
                    }
                }
            }
        }
    }

    private static Object hitsWithout(String techniques, RigNode node, ObjectNode search) {
        return node.request(
                        "search",
                        "preference=_only_local",
                        search.deepCopy().put(Techniques.OPTION, techniques).toString())
                .required("hits");
    }
}
