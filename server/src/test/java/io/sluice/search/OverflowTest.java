package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A score that does not fit a float must not put hits in a wrong order. */
class OverflowTest {
    private static final String HUGE = """
            {'function_score':{'query':{'constant_score':{'filter':{'match_all':{}},'boost':%s}},'field_value_factor':{'field':'price'}}}""";

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1);
        rig.load("{'title':'a','price':3e38}", "{'title':'a b','price':2e38}");
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @Test
    void aScoreThatOverflowsIsRefused() {
        String boosted = "{'match':{'title':'a'}}";
        for (int i = 0; i < 4; i++) boosted = "{'bool':{'boost':1e12,'must':[" + boosted + ",{'match_all':{}}]}}";
        String summed = "{'bool':{'should':[" + HUGE.formatted(1) + "," + HUGE.formatted(0.9) + "]}}";
        for (String query : List.of(HUGE.formatted(10), summed, boosted)) {
            for (String sort : List.of("", ",'sort':['_score','price']"))
                assertFails(rig.node("client").request("search", "", "{'query':" + query + sort + "}"), 400, "score");
        }
        assertThat(ids(rig.node("client").search("", "{'query':" + HUGE.formatted(1) + "}")))
                .containsExactly("0", "1");
    }
}
