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

/** Only a whole document has doc values for {@code _seq_no}. Its nested objects must never pass for having none. */
final class NestedMetadataTest {
    private static final String MAPPINGS = """
            {"properties": {"sold": {"type": "long"}, "o": {"type": "nested", "properties": {"left": {"type": "long"}}}}}""";
    private static final String NESTED = "{'query':{'nested':{'path':'o','query':%s,'inner_hits':{%s}}}}";
    private static final String UNDER_NESTED = "{'size':0,'aggs':{'o':{'nested':{'path':'o'},'aggs':{'a':%s}}}}";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), MAPPINGS);
        rig.load("{'sold':1}", "{'sold':1,'o':[{'left':4},{'left':5}]}");
        rig.shards.getFirst().amend("1", "{\"sold\":2}");
        rig.publish();
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private JsonNode search(String body) {
        return rig.node("client").request("search", "", body);
    }

    @Test
    void anObjectShowsTheSequenceNumberOfItsDocument() {
        assertThat(search(NESTED.formatted("{'match_all':{}}", "'docvalue_fields':['_seq_no']"))
                        .findValues("_seq_no"))
                .hasToString("[[2], [2]]");
        assertThat(search(UNDER_NESTED.formatted("{'top_hits':{'docvalue_fields':['_seq_no']}}"))
                        .findValues("_seq_no"))
                .hasToString("[[2], [2]]");
    }

    @Test
    void itsMetadataFieldsExist() {
        for (String field : new String[] {"_id", "_index", "_version", "_seq_no"})
            assertThat(SearchRig.ids(search(NESTED.formatted("{'exists':{'field':'" + field + "'}}", ""))))
                    .as(field)
                    .containsExactly("1");
    }

    @Test
    void otherUsesAreRefused() {
        for (String body : new String[] {
            NESTED.formatted("{'range':{'_seq_no':{'gte':0}}}", ""),
            NESTED.formatted("{'match_all':{}}", "'sort':'_seq_no'"),
            UNDER_NESTED.formatted("{'max':{'field':'_seq_no'}}"),
            UNDER_NESTED.formatted("{'top_hits':{'sort':'_seq_no'}}")
        }) SearchRig.assertFails(search(body), 400, "[_seq_no], which only their document has");
        String back = "{'reverse_nested':{},'aggs':{'last':{'max':{'field':'_seq_no'}}}}";
        assertThat(search(UNDER_NESTED.formatted(back))
                        .at("/aggregations/o/a/last/value")
                        .asInt())
                .isEqualTo(2);
    }
}
