package io.sluice.search;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.Schema;
import io.sluice.write.FakeCatalog;
import io.sluice.write.Routing;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Options that only some answers depend on, and that are therefore easy to accept and drop. */
final class ObeyedOptionsTest {
    private static final String MAPPINGS = """
            {'properties':{'title':{'type':'text'},'seller':{'type':'keyword'},'weight':{'type':'double','meta':{'unit':'kg'}},
              'o':{'type':'nested','properties':{'p':{'type':'nested'}}}}}""";
    private static final String LIMITS = """
            {'max_rescore_window':5,'max_docvalue_fields_search':1,'max_script_fields':1,'max_regex_length':3,
             'query':{'max_nested_depth':1},'analyze':{'max_token_count':2},'highlight':{'max_analyzed_offset':5},
             'mapping':{'field_name_length':{'limit':6}}}""";

    private SearchRig rig;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        var catalog = new FakeCatalog(2, json(MAPPINGS).toString());
        catalog.replaceSettings(json(LIMITS).toString());
        rig = new SearchRig(root, 2, new IndexResources(), catalog);
        rig.load("{'title':'oak','seller':'away'}", "{'title':'pine desk','seller':'here'}");
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            max_rescore_window;            {'rescore':{'window_size':%s,'query':{'rescore_query':{'match_all':{}}}}}; 5; 6
            max_docvalue_fields_search;    {'docvalue_fields':['%s']}; seller; *
            max_script_fields;             {'script_fields':{%s}}; 'a':{'script':'1'}; 'a':{'script':'1'},'b':{'script':'1'}
            max_regex_length;              {'query':{'regexp':{'title':'%s'}}}; o.*; oa.*
            max_regex_length;              {'query':{'query_string':{'query':'/%s/'}}}; o.*; oa.*
            query.max_nested_depth;        {'query':{'nested':{'path':'o','query':%s}}}; {'match_all':{}}; {'nested':{'path':'o.p','query':{'match_all':{}}}}
            highlight.max_analyzed_offset; {'query':{'match':{'title':'%s'}},'highlight':{'fields':{'title':{}}}}; oak; pine
            """)
    void aLimitThatAnIndexSetsRefusesASearch(String setting, String body, String within, String above) {
        rig.node("client").search("", body.formatted(within));
        SearchRig.assertFails(rig.node("client").request("search", "", body.formatted(above)), 400, "index." + setting);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            indices;            ['items']; ['other']
            expand_wildcards;   ['open'];  ['none']
            ignore_unavailable; false;     true
            allow_no_indices;   true;      false
            """)
    void theBodyOfAPointInTimeMayOnlyRepeatWhichIndicesItsUrlChooses(String option, String same, String other) {
        String url = "index=items&keep_alive=1m";
        String body = "{'keep_alive':'1m','ignore_throttled':true,'" + option + "':%s}";
        RigNode client = rig.node("client");
        String id = client.request("create_pit", url, body.formatted(same))
                .required("pit_id")
                .asText();
        client.request("delete_pit", "", "{'pit_id':['" + id + "']}");
        SearchRig.assertFails(client.request("create_pit", url, body.formatted(other)), 400, "in the URL");
    }

    /** The second column is what the high-level Java client makes of the first. */
    @ParameterizedTest
    @CsvSource({"1m, 1m, 1h", "60s, 1m, 59s", "61s, 1m, 1.1m", "100s, 1.6m, 1.5m", "86399s, 23.9h, 1d", "90m, 1.5h, 1h"
    })
    void theBodyOfAPointInTimeMayOnlyRepeatItsKeepAlive(String inUrl, String same, String other) {
        String url = "index=items&keep_alive=" + inUrl;
        RigNode client = rig.node("client");
        String id = client.request("create_pit", url, "{'keep_alive':'" + same + "'}")
                .required("pit_id")
                .asText();
        client.request("delete_pit", "", "{'pit_id':['" + id + "']}");
        SearchRig.assertFails(client.request("create_pit", url, "{'keep_alive':'" + other + "'}"), 400, "in the URL");
    }

    @Test
    void theLimitsOnAnalysisAndOnNewNamesAreObeyed() {
        assertThat(AnalyzeRequest.answer(rig.schema, json("{'text':'a b'}")).get("tokens"))
                .hasSize(2);
        assertThatThrownBy(() -> AnalyzeRequest.answer(rig.schema, json("{'text':'a b c'}")))
                .hasMessageContaining("index.analyze.max_token_count");
        Schema older = Schema.of(json(LIMITS), json("{'properties':{'described':{'type':'text'}}}"));
        assertThat(older.merge(json("{'properties':{'colour':{'type':'text'}}}"))
                        .field("colour"))
                .isNotNull();
        assertThatThrownBy(() -> older.mergeDynamic(json("{'properties':{'colours':{'type':'text'}}}")))
                .hasMessageContaining("index.mapping.field_name_length.limit");
    }

    @Test
    void aRegularExpressionKeepsToItsOwnLimitOnStates() throws IOException {
        rig.addIndex("other", json(MAPPINGS));
        String body = "{'query':{'regexp':{'title':{'value':'.*a.{7}','max_determinized_states':%d}}}}";
        rig.node("client").search("index=other", body.formatted(10_000));
        SearchRig.assertFails(
                rig.node("client").request("search", "index=other", body.formatted(10)), 400, "10 effort");
    }

    @Test
    void fieldCapabilitiesListTheMetadataOfEveryIndex() throws IOException {
        rig.addIndex("other", json("{'properties':{'weight':{'type':'double','meta':{'unit':'g','by':'scale'}}}}"));
        JsonNode fields = rig.node("client")
                .request("field_caps", "fields=weight,title", "")
                .get("fields");
        assertThat(fields.at("/weight/double/meta")).isEqualTo(json("{'by':['scale'],'unit':['g','kg']}"));
        assertThat(fields.at("/title/text").has("meta")).isFalse();
    }

    /** The rig never answers a get. One would ignore the alias's filter, and ask only the shard of the id or routing key. */
    @Test
    void aLookupThatMayBeStaleReadsACopyAsAGetWould() throws IOException {
        int own = Routing.shardOf(rig.catalog.index(), "holiday");
        String otherKey = Routing.shardOf(rig.catalog.index(), "a") == own ? "b" : "a";
        assertThat(Routing.shardOf(rig.catalog.index(), otherKey)).isNotEqualTo(own);
        rig.shards.get(own).put("holiday", "{\"absent\":[\"away\"]}");
        rig.shards.get(1 - own).put("holiday", "{\"absent\":[\"here\"]}");
        rig.publish();
        rig.catalog
                .update(old -> old.with(rig.catalog.index().withAliases(json("{'none':{'filter':{'match_none':{}}}}"))))
                .join();
        String body = "{'query':{'terms':{'seller':{'index':'none','id':'holiday','path':'absent'%s}}}}";

        JsonNode answer = rig.node("client").search("index=items&max_staleness=5m", body.formatted(""));
        assertThat(SearchRig.ids(answer)).containsExactly("0");
        assertThat(answer.has("staleness_millis")).isTrue();
        assertThat(SearchRig.ids(rig.node("client")
                        .search("index=items&max_staleness=5m", body.formatted(",'routing':'" + otherKey + "'"))))
                .containsExactly("1");
        SearchRig.assertFails(
                rig.node("client").request("search", "index=items&timeout=800ms", body.formatted("")),
                503,
                "Time exceeded");
    }
}
