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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A number that does not fit its type must not put hits in a wrong order. */
class OverflowTest {
    private static final String HUGE = """
            {'function_score':{'query':{'constant_score':{'filter':{'match_all':{}},'boost':%s}},'field_value_factor':{'field':'price'}}}""";

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1);
        rig.load(
                "{'title':'a','price':3e38,'sizes':[9000000000000000000,9000000000000000000]}",
                "{'title':'a b','price':2e38,'sizes':[1,2]}");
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

    @ParameterizedTest
    @ValueSource(strings = {"sum", "avg", "median"})
    void longsThatAddUpToMoreThanALongStillSortLast(String mode) {
        assertThat(ids(rig.node("client").search("", "{'sort':{'sizes':{'mode':'" + mode + "'}}}")))
                .containsExactly("1", "0");
    }
}
