package io.sluice.search;

import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.search.plan.Techniques;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeywordTiesTest {
    /** Keywords repeat, are missing, come several to a document, and differ between the segments. */
    @Test
    void everyPageIsThatOfLucenesCollector(@TempDir Path root) throws IOException {
        Random random = new Random(1);
        try (SearchRig rig = new SearchRig(root, 2)) {
            for (int id = 0; id < 240; id++) {
                ObjectNode item = (ObjectNode)
                        json("{'title':'%s'}".formatted(id % 4 > 0 ? "other" : id % 3 > 0 ? "red" : "red lamp"));
                if (random.nextInt(6) > 0) item.put("price", random.nextInt(3));
                for (int left = random.nextInt(3); left > 0; left--)
                    item.withArray("tags").add("t" + random.nextInt(30));
                rig.shards.get(random.nextInt(2)).put("" + id, item.toString());
                if (id % 80 == 79) rig.publish();
            }
            RigNode node = new RigNode("p", rig);
            rig.replace(node);
            for (String first : List.of("'_score'", "'price'", "{'price':'desc'}")) {
                for (String second : List.of(
                        "'asc'", "'desc'", "{'missing':'_first','mode':'max'}", "{'order':'desc','missing':'_first'}"))
                    comparePages(node, (ObjectNode)
                            json("{'query':{'match':{'title':'red'}},'size':7,'profile':true,'sort':[%s,{'tags':%s}]}"
                                    .formatted(first, second)));
            }
        }
    }

    private static void comparePages(RigNode node, ObjectNode search) {
        for (int pages = 0; ; pages++) {
            JsonNode answer = node.request("search", "preference=_only_local", search.toString());
            JsonNode plain = node.request(
                    "search",
                    "preference=_only_local",
                    search.deepCopy().put(Techniques.OPTION, "*").toString());
            assertThat(answer.required("hits")).as("%s", search).isEqualTo(plain.required("hits"));
            assertThat(answer.findValue("used").toString()).contains("query.ties");
            JsonNode hits = answer.at("/hits/hits");
            if (hits.isEmpty()) {
                assertThat(pages).isGreaterThan(2);
                return;
            }
            search.set("search_after", hits.get(hits.size() - 1).get("sort"));
        }
    }
}
