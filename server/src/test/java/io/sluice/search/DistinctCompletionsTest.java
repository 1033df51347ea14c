package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistinctCompletionsTest {
    @Test
    void eachTextAndEachDocumentIsSuggestedOnce(@TempDir Path root) throws IOException {
        try (var rig =
                new SearchRig(root, 1, 2, new IndexResources(), "{\"properties\":{\"s\":{\"type\":\"completion\"}}}")) {
            rig.load(
                    "{'s':{'input':['oak a','oak b','oak c'],'weight':9}}",
                    "{'s':{'input':'oak a','weight':8}}",
                    "{'s':{'input':'oak b','weight':7}}",
                    "{'s':'oak d'}",
                    "{'s':'oak e'}");
            for (String fuzzy : new String[] {"", ",'fuzzy':{}"}) {
                JsonNode options = rig.node("client")
                        .search(
                                "",
                                "{'suggest':{'s':{'prefix':'oak','completion':{'field':'s','size':3,'skip_duplicates':true"
                                        + fuzzy + "}}}}")
                        .at("/suggest/s/0/options");
                assertThat(options.findValuesAsText("text")).containsExactly("oak a", "oak b", "oak d");
                assertThat(options.findValuesAsText("_id")).containsExactly("0", "2", "3");
            }
        }
    }
}
