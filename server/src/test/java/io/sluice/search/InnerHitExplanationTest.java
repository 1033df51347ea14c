package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class InnerHitExplanationTest {
    private static final String MAPPINGS = """
            {"properties": {"o": {"type": "nested", "properties": {"name": {"type": "text"}}}}}""";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), MAPPINGS);
        rig.load("{'o':[{'name':'pine desk'},{'name':'oak desk'}]}");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private JsonNode search(String body) {
        return rig.node("client").search("", body);
    }

    @Test
    void itGivesTheHitsScore() {
        JsonNode hit = search(
                        "{'query':{'nested':{'path':'o','query':{'match':{'o.name':'oak'}},'inner_hits':{'explain':true}}}}")
                .at("/hits/hits/0/inner_hits/o/hits/hits/0");
        assertThat(hit.at("/_explanation/value").floatValue())
                .isPositive()
                .isEqualTo(hit.path("_score").floatValue());
    }
}
