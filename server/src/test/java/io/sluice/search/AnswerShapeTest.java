package io.sluice.search;

import static io.sluice.Waiting.eventually;
import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The JSON of answers and errors, merged from two nodes. */
class AnswerShapeTest {
    private static SearchRig rig;
    private static RigNode client;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2);
        rig.load(
                "{'title':'red shoe','brand':'acme','price':10,'weight':0.1,'sizes':[1,2,9],'listed':'2026-01-01','sold':true}",
                "{'title':'red hat','brand':'acme','price':35.5,'sizes':4,'listed':'2026-03-01','sold':false}",
                "{'title':'blue hat','brand':'bolt','price':12,'sold':false}",
                "{'title':'plain'}");
        client = rig.node("client");
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @Test
    void collapsedHitsArePagedByTheirField() {
        String body = "{'collapse':{'field':'brand'},'sort':{'brand':'%s'},'search_after':[%s]}";
        assertThat(SearchRig.ids(client.search("", body.formatted("asc", "'acme'"))))
                .containsExactly("2", "3");
        assertThat(SearchRig.ids(client.search("", body.formatted("desc", "'bolt'"))))
                .containsExactly("0", "3");
        assertThat(SearchRig.ids(client.search("", body.formatted("asc", "null"))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'terms':{'field':'sold','size':1}} | {'lterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':1,'buckets':[{'key':0,'key_as_string':'false','doc_count':2}]}}
            {'terms':{'field':'weight','include':[0.1]}} | {'dterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':0.10000000149011612,'doc_count':1}]}}
            {'terms':{'field':'weight','exclude':[0.1]}} | {'dterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[]}}
            {'terms':{'field':'price','include':[10]}} | {'dterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':10.0,'doc_count':1}]}}
            {'terms':{'field':'brand','size':1,'shard_size':1,'show_term_doc_count_error':true}} | {'sterms#a':{'doc_count_error_upper_bound':1,'sum_other_doc_count':1,'buckets':[{'key':'acme','doc_count_error_upper_bound':0,'doc_count':2}]}}
            {'terms':{'field':'brand','size':1,'order':{'p.avg':'asc'}},'aggs':{'p':{'stats':{'field':'price'}}}} | {'sterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':2,'buckets':[{'key':'bolt','doc_count':1,'stats#p':{'count':1,'min':12.0,'max':12.0,'avg':12.0,'sum':12.0}}]}}
            {'filter':{'term':{'sold':true}},'aggs':{'b':{'terms':{'field':'brand','min_doc_count':0,'exclude':'a.*'}}}} | {'filter#a':{'doc_count':1,'sterms#b':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':'bolt','doc_count':0}]}}}
            {'range':{'field':'price','keyed':true,'ranges':[{'from':12},{'key':'low','to':12}]}} | {'range#a':{'buckets':{'low':{'to':12.0,'doc_count':1},'12.0-*':{'from':12.0,'doc_count':2}}}}
            {'histogram':{'field':'price','interval':20,'extended_bounds':{'max':45}}} | {'histogram#a':{'buckets':[{'key':0.0,'doc_count':2},{'key':20.0,'doc_count':1},{'key':40.0,'doc_count':0}]}}
            {'date_histogram':{'field':'listed','calendar_interval':'month','format':'yyyy-MM','extended_bounds':{'min':'2025-12'},'hard_bounds':{'max':'2026-03'}}} | {'date_histogram#a':{'buckets':[{'key_as_string':'2025-12','key':1764547200000,'doc_count':0},{'key_as_string':'2026-01','key':1767225600000,'doc_count':1}]}}
            {'filters':{'other_bucket':true,'filters':{'red':{'match':{'title':'red'}}}}} | {'filters#a':{'buckets':{'red':{'doc_count':2},'_other_':{'doc_count':2}}}}
            {'missing':{'field':'listed'},'meta':{'x':1}} | {'missing#a':{'meta':{'x':1},'doc_count':2}}
            {'sum':{'field':'cost','format':'0.00'}} | {'sum#a':{'value':0.0,'value_as_string':'0.00'}}
            {'min':{'field':'listed','format':'yyyy-MM'}} | {'min#a':{'value':1.7672256E12,'value_as_string':'2026-01'}}
            {'terms':{'field':'_index'}} | {'sterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':'items','doc_count':4}]}}
            {'terms':{'field':'brand'},'aggs':{'m':{'min':{'field':'absent'}}}} | {'sterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':'acme','doc_count':2,'min#m':{'value':null}},{'key':'bolt','doc_count':1,'min#m':{'value':null}}]}}
            {'min':{'field':'listed','format':'epoch_second','missing':1700000000}} | {'min#a':{'value':1.7E12,'value_as_string':'1700000000'}}
            {'min':{'field':'listed','format':'yyyy-MM','missing':0}} | {'min#a':{'value':0.0,'value_as_string':'1970-01'}}
            {'terms':{'field':'listed','format':'yyyyMMdd','include':[20260301]}} | {'lterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':1772323200000,'key_as_string':'20260301','doc_count':1}]}}
            {'terms':{'field':'sizes','value_type':'string','missing':'none','include':'[9n].*'}} | {'sterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':'none','doc_count':2},{'key':'9','doc_count':1}]}}
            {'terms':{'field':'price','value_type':'string','size':1}} | {'sterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':2,'buckets':[{'key':'10.0','doc_count':1}]}}
            {'terms':{'field':'sizes','missing':1.5,'size':2}} | {'dterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':3,'buckets':[{'key':1.5,'doc_count':2},{'key':1.0,'doc_count':1}]}}
            {'avg':{'field':'absent'}} | {'avg#a':{'value':null}}
            {'range':{'field':'weight','missing':0.1,'ranges':[{'from':0.1}]}} | {'range#a':{'buckets':[{'key':'0.1-*','from':0.1,'doc_count':4}]}}
            {'range':{'field':'weight','ranges':[{'to':0.100000002},{'from':0.100000002}]}} | {'range#a':{'buckets':[{'key':'*-0.100000002','to':0.100000002,'doc_count':0},{'key':'0.100000002-*','from':0.100000002,'doc_count':1}]}}
            {'terms':{'field':'sizes','missing':9007199254740993,'format':'0','size':1}} | {'lterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':4,'buckets':[{'key':9007199254740993,'key_as_string':'9007199254740993','doc_count':2}]}}
            {'terms':{'field':'absent','value_type':'ip','missing':'0:0::0:1'}} | {'sterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':'::1','doc_count':4}]}}
            {'terms':{'field':'absent','value_type':'number','missing':7}} | {'lterms#a':{'doc_count_error_upper_bound':0,'sum_other_doc_count':0,'buckets':[{'key':7,'doc_count':4}]}}
            {'sum':{'field':'absent','value_type':'numeric','missing':2}} | {'sum#a':{'value':8.0}}
            {'sum':{'field':'price','missing':1}} | {'sum#a':{'value':58.5}}
            {'value_count':{'field':'sizes'}} | {'value_count#a':{'value':4}}
            {'cardinality':{'field':'sizes','precision_threshold':1}} | {'cardinality#a':{'value':4}}
            """)
    void aggregations(String definition, String expected) {
        assertThat(client.search("typed_keys=true", "{'aggs':{'a':" + definition + "}}")
                        .path("aggregations"))
                .isEqualTo(json(expected));
    }

    @Test
    void aPatternThatWouldOverflowTheStackIsRefused() {
        String body = "{'aggs':{'a':{'terms':{'field':'brand','include':'%s'}}}}";
        SearchRig.assertFails(client.request("search", "", body.formatted("(".repeat(999))), 400, "parentheses");
        JsonNode deepest = client.search("", body.formatted("(".repeat(256) + "bolt" + ")".repeat(256)));
        assertThat(deepest.findValuesAsText("key")).containsExactly("bolt");
    }

    @Test
    void aGlobalAggregationIgnoresTheQuery() {
        JsonNode answer = client.search("q=title:shoe", "{'aggs':{'all':{'global':{}}}}");
        assertThat(answer.at("/hits/total/value").asInt()).isOne();
        assertThat(answer.at("/aggregations/all/doc_count").asInt()).isEqualTo(4);
    }

    @Test
    void aHitShowsWhatWasAskedFor() {
        JsonNode answer = client.search(
                "_source_includes=title&version=true&seq_no_primary_term=true&sort=weight:desc",
                "{'size':1,'sort':[{'sizes':{'mode':'median'}},'listed'],'stored_fields':['brand','price'],'docvalue_fields':['sold',{'field':'listed','format':'yyyy'}],'fields':['siz*']}");
        assertThat(answer.at("/hits/hits/0")).isEqualTo(json("""
                {'_index':'items','_id':'0','_version':1,'_seq_no':0,'_primary_term':1,'_score':null,'_source':{'title':'red shoe'},
                 'fields':{'sold':[true],'listed':['2026'],'brand':['acme'],'sizes':[1,2,9]},'sort':[2,1767225600000,0.1]}"""));
    }

    @Test
    void docValueFieldsOfTheUrlJoinThoseOfTheBody() {
        assertThat(client.search("q=title:shoe&docvalue_fields=sold", "{'docvalue_fields':'brand'}")
                        .at("/hits/hits/0/fields"))
                .isEqualTo(json("{'brand':['acme'],'sold':[true]}"));
    }

    @Test
    void theDigitsOfASortsMissingDateAreMilliseconds() {
        assertThat(client.search("", "{'sort':{'listed':{'missing':'2020'}}}")
                        .at("/hits/hits/0/sort/0")
                        .asLong())
                .isEqualTo(2020);
    }

    @Test
    void aBooleansSortValueMayComeBackAsText() {
        assertThat(SearchRig.ids(client.search("", "{'sort':'sold','search_after':['0']}")))
                .containsExactly("0", "3");
    }

    @Test
    void aFieldThatIsAskedForInTwoFormatsHasBoth() {
        String body = "{'docvalue_fields':[{'field':'listed','format':'yyyy'},{'field':'listed','format':'MM'}]}";
        assertThat(client.search("q=title:shoe", body).at("/hits/hits/0/fields"))
                .isEqualTo(json("{'listed':['2026','01']}"));
    }

    @Test
    void aStoredKeywordIsShownAsItWasWritten(@TempDir Path root) throws IOException {
        try (SearchRig own = new SearchRig(root, 1)) {
            own.load("{'brand':[19.90,1e3]}");
            assertThat(own.node("client")
                            .search("", "{'stored_fields':'brand'}")
                            .at("/hits/hits/0/fields/brand"))
                    .isEqualTo(json("['19.90','1e3']"));
        }
    }

    @Test
    void rareTermsBeyondTheShardSizeAreOtherDocuments() {
        String body = "{'aggs':{'a':{'terms':{'field':'sizes','size':1,'shard_size':1,'min_doc_count':5}}}}";
        assertThat(client.search("preference=_primary", body)
                        .at("/aggregations/a/sum_other_doc_count")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void anExplanationComesToTheScore() {
        JsonNode hit = client.search("q=title:shoe&explain=true", "").at("/hits/hits/0");
        assertThat(hit.at("/_explanation/value")).isEqualTo(hit.path("_score"));
        assertThat(hit.at("/_explanation/description").asText()).contains("title:shoe");
    }

    @Test
    void aSearchThatReadsTheClockIsNotCached() {
        RigNode primary = rig.node("p");
        for (String body : List.of(
                "{'query':{'range':{'listed':{'lt':'now'}}}}",
                "{'aggs':{'a':{'date_range':{'field':'listed','ranges':[{'to':'now'}]}}}}")) {
            for (int i = 0; i < 3; i++) primary.search("preference=_primary", body);
        }
        assertThat(primary.results("cached")).isZero();
    }

    @Test
    void aScrollLeavesNoOldClockReadingForLaterSearches() {
        RigNode primary = rig.node("p");
        String body =
                "{'size':1,'track_total_hits':true,'aggs':{'b':{'max':{'field':'unmapped','value_type':'date','missing':'now'}}}}";
        for (int i = 0; i < 2; i++) {
            JsonNode first = primary.search("preference=_primary&scroll=1m", body);
            String id = first.path("_scroll_id").asText();
            assertThat(SearchRig.ids(primary.request("scroll", "scroll_id=" + id, "")))
                    .hasSize(1);
            primary.request("clear_scroll", "scroll_id=" + id, "");
        }
        long scrolled = System.currentTimeMillis();
        eventually(() -> assertThat(System.currentTimeMillis()).isGreaterThan(scrolled));
        assertThat(primary.search("preference=_primary", body)
                        .at("/aggregations/b/value")
                        .asLong())
                .isGreaterThan(scrolled);
    }

    @Test
    void eachSearchOfAnMsearchStandsAlone() {
        JsonNode answer = client.request(
                "msearch",
                "rest_total_hits_as_int=true",
                "\r\n{'index':'items'}\r\n{'query':{'match':{'title':'hat'}}}\r\n\r\n{'index':['gone']}\n{}\n\n{'size':0}\n\n");
        assertThat(answer.path("responses")
                        .valueStream()
                        .map(item -> item.path("status").asInt() + ":"
                                + item.at("/hits/total").asText()))
                .containsExactly("200:2", "404:", "200:4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'highlight':{'type':'fvh'}} | [type] of [highlight]
            {'query':{'xy_shape':{}}} | xy_shape
            {'from':9999,'size':2} | Result window is too large
            {'size':-1} | [size] parameter cannot be negative
            {'size':'many'} | [size]
            {'sort':'title'} | title
            {'aggs':{'a':{'terms':{'field':'brand','exclude':[['acme']]}}}} | may list only
            {'query':{'multi_match':{'query':'red','fields':['title^3e38'],'boost':10}}} | boost must be
            {'query':{'multi_match':{'query':'red','fields':['title^-1','brand'],'analyzer':'standard','type':'cross_fields'}}} | boost must be
            {'sort':'absent'} | No mapping found for [absent]
            {'sort':{'_index':{'unmapped_type':'keyword'}}} | [sort] does not support the metadata field [_index]
            {'docvalue_fields':['_index']} | [docvalue_fields] does not support the metadata field [_index]
            {'aggs':{'a':{'max':{'field':'_version'}}}} | [max] does not support the metadata field [_version]
            {'sort':{'price':{'nested':{}}}} | [nested]
            {'sort':'price','search_after':[1,2]} | search_after has 2
            {'sort':'price','search_after':['cheap']} | cheap
            {'collapse':{'field':'sizes'}} | several values
            {'collapse':{'field':'brand','inner_hits':{}}} | [inner_hits]
            {'aggs':{'a':{'percentiles':{'field':'price','hdr':{}}}}} | [hdr]
            {'aggs':{'a':{'avg':{'field':'brand'}}}} | not supported for aggregation [avg]
            {'aggs':{'a':{'terms':{'field':'brand','order':{'b':'asc'}}}}} | order path [b]
            {'aggs':{'a':{'histogram':{'field':'price','interval':0.0001}}}} | too_many_buckets_exception
            {'aggs':{'a':{'terms':{'field':'brand','include':'((a{999}){999}){999}'}}}} | repetitions
            {'pit':{'id':'!'}} | invalid point in time id
            """)
    void whatIsWrongOrUnsupportedIsNamed(String body, String words) {
        JsonNode answer = client.request("search", "", body);
        assertThat(answer.path("status").asInt()).as("%s", answer).isEqualTo(400);
        assertThat(answer.path("error").toString()).contains(words);
    }
}
