package io.sluice.search;

import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Long texts are stored apart from the rest of their source. */
class LongTextsTest {
    private static final String BODY = "solid oak. ".repeat(60);

    @Test
    void aTextThatTheSourceLeavesOutIsStillHighlightedAndShownAsAField(@TempDir Path root) throws IOException {
        try (SearchRig rig = new SearchRig(root, 1)) {
            rig.load("{'title':'table','body':'" + BODY + "','price':5}");
            assertThat(hit(rig, "{'_source':['price']}").path("_source")).isEqualTo(json("{'price':5}"));
            assertThat(hit(rig, "{'_source':['b*']}").at("/_source/body").asText())
                    .isEqualTo(BODY);
            assertThat(hit(rig, "{'_source':['price'],'fields':['body']}")
                            .at("/fields/body/0")
                            .asText())
                    .isEqualTo(BODY);
            assertThat(hit(
                                    rig,
                                    "{'_source':['price'],'query':{'match':{'body':'oak'}},'highlight':{'fields':{'body':{}}}}")
                            .at("/highlight/body/0")
                            .asText())
                    .startsWith("solid <em>oak</em>");

            rig.shards.getFirst().amend("0", "{\"price\":1234.5}");
            rig.publish();
            assertThat(hit(rig, "{'_source':{'excludes':'body'}}").path("_source"))
                    .isEqualTo(json("{'title':'table','price':1234.5}"));
            assertThat(hit(rig, "{}").path("_source"))
                    .isEqualTo(json("{'title':'table','body':'" + BODY + "','price':1234.5}"));
        }
    }

    private static JsonNode hit(SearchRig rig, String body) {
        return rig.node("client").request("search", "", body).at("/hits/hits/0");
    }
}
