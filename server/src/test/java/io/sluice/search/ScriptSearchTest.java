package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.compare.Dice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scripts in searches of a shard that is large enough for its counts and filters to be kept. Backticks quote inside scripts. */
class ScriptSearchTest {
    private static final int DOCS = 6_000;

    private static SearchRig rig;
    private static RigShard shard;
    private static final Map<Integer, Integer> PRICES = new TreeMap<>();

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1);
        shard = rig.shards.getFirst();
        for (int n = 0; n < DOCS; n++) {
            if (n % 50 != 0) PRICES.put(n, n % 97);
            shard.put(
                    "" + n,
                    Dice.object(
                                    "title",
                                    n % 3 == 0 ? "red red shoe" : "red hat",
                                    "brand",
                                    "b" + n % 7,
                                    "sizes",
                                    n,
                                    "price",
                                    PRICES.get(n))
                            .toString());
        }
        shard.put("gone", "{\"title\":\"red\",\"brand\":\"b0\"}");
        rig.publish();
        shard.delete("gone");
        rig.publish();
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static JsonNode search(String body) {
        return rig.node("client").request("search", "", body.replace("`", "\\\""));
    }

    private static long total(String query) {
        JsonNode answer = search("{'track_total_hits':true,'query':" + query + "}");
        assertThat(answer.has("error")).as(answer.toString()).isFalse();
        return answer.at("/hits/total/value").asLong();
    }

    @Test
    void aFilterIsAskedOnlyAboutLiveDocumentsThatTheOtherClausesLeave() {
        String cheap = "{'script':{'script':'doc.price.value < 10'}}";
        long expected = PRICES.values().stream().filter(price -> price < 10).count();
        for (String guard : List.of("{'exists':{'field':'price'}}", "{'range':{'price':{'gte':0}}}")) {
            String query = "{'bool':{'must':{'match':{'title':'red'}},'filter':[" + cheap + "," + guard + "]}}";
            assertThat(total(query)).isEqualTo(expected);
            assertThat(search("{'sort':'sizes','query':" + query + ",'aggs':{'a':{'value_count':{'field':'sizes'}}}}")
                            .at("/aggregations/a/value")
                            .asLong())
                    .isEqualTo(expected);
        }
        assertThat(total("{'script':{'script':'doc.sizes.value >= 0'}}")).isEqualTo(DOCS);
        SearchRig.assertFails(search("{'query':" + cheap + "}"), 400, "runtime error");
    }

    @Test
    void repeatedSearchesSeeChangesInPlace() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 6; round++) {
            for (int i = 0; i < 20; i++) {
                int n = random.nextInt(DOCS);
                if (PRICES.replace(n, random.nextInt(97)) != null)
                    shard.amend("" + n, "{\"price\":" + PRICES.get(n) + "}");
            }
            rig.publish();
            JsonNode counts = search(
                            "{'size':0,'aggs':{'sum':{'sum':{'script':'doc.price.empty ? null : 2 * doc.price.value'}},"
                                    + "'low':{'terms':{'script':'!doc.price.empty && doc.price.value < 40','order':{'_key':'desc'}}}}}")
                    .get("aggregations");
            long low = PRICES.values().stream().filter(price -> price < 40).count();
            assertThat(counts.at("/sum/value").asLong())
                    .isEqualTo(2
                            * PRICES.values().stream().mapToLong(price -> price).sum());
            assertThat(counts.at("/low/buckets/0/doc_count").asLong()).isEqualTo(low);
            assertThat(total("{'script':{'script':'!doc.price.empty && doc.price.value < 40'}}"))
                    .isEqualTo(low);
        }
    }

    @Test
    void whatReadsTheClockIsNeverKept() {
        for (String body : List.of(
                "{'size':0,'aggs':{'a':{'max':{'script':'System.currentTimeMillis()'}}}}",
                "{'size':1,'script_fields':{'a':{'script':'new Date().getTime()'}}}")) {
            long last = 0;
            for (int round = 0; round < 4; round++) {
                while (System.currentTimeMillis() <= last) Thread.onSpinWait();
                JsonNode answer = search(body);
                long now = Math.max(
                        answer.at("/aggregations/a/value").asLong(),
                        answer.at("/hits/hits/0/fields/a/0").asLong());
                assertThat(now).isGreaterThan(last);
                last = now;
            }
        }
    }

    @Test
    void aScoreMayFallAsTheQuerysRises() {
        String inverse = "'query':{'match':{'title':'red'}},'script_score':{'script':'1 / (_score * _score)'}";
        assertThat(SearchRig.ids(search("{'size':2,'query':{'function_score':{" + inverse + "}}}")))
                .containsExactly("1", "2");
        for (String type : List.of("number", "string")) {
            String key = type.equals("number") ? "_score" : "String.format(`%.9f`, new def[] {_score})";
            assertThat(SearchRig.ids(search("{'size':2,'query':{'match':{'title':'red'}},'sort':{'_script':{'type':'"
                            + type + "','script':'" + key + "'}}}")))
                    .containsExactly("1", "2");
        }
        SearchRig.assertFails(
                search("{'query':{'script_score':{'query':{'match_all':{}},'script':'-1'}}}"), 400, "negative");
    }

    @Test
    void sortsArePagedAndCollapsed() {
        String byId = "'sort':{'_script':{'type':'number','order':'desc','script':'Long.parseLong(doc._id.value)'}}";
        assertThat(SearchRig.ids(search("{'size':2,'search_after':[100]," + byId + "}")))
                .containsExactly("99", "98");
        assertThat(SearchRig.ids(search("{'size':99,'collapse':{'field':'brand'}," + byId + "}")))
                .hasSize(7)
                .startsWith("5999");
        assertThat(
                        SearchRig.ids(
                                search(
                                        "{'size':2,'search_after':['b1/1'],'sort':{'_script':{'type':'string','script':'doc.brand.value + `/` + doc._id.value'}}}")))
                .containsExactly("1002", "1009");
    }

    @Test
    void aFieldsFailureMayBeIgnored() {
        JsonNode hits = search(
                        "{'size':2,'sort':'sizes','script_fields':{'p':{'script':'doc.price.value >= 0','ignore_failure':true}}}")
                .at("/hits/hits");
        assertThat(hits.get(0).has("fields")).isFalse();
        assertThat(hits.get(1).get("fields")).hasToString("{\"p\":[true]}");
    }

    @Test
    void whatIsNoNumberMakesNoEndlessHistogram() {
        for (String odd : List.of("0.0 / 0", "1.0 / 0")) {
            JsonNode answer =
                    search("{'size':0,'aggs':{'a':{'histogram':{'interval':1,'script':'doc.sizes.value == 0 ? " + odd
                            + " : 1'}}}}");
            assertThat(answer.path("status").asInt()).as(odd + answer).isEqualTo(400);
        }
    }

    /** Left alone, it would run for minutes, within its limits for each document. */
    @Test
    void aSlowScriptStopsWithItsSearch() {
        String slow = "'long x = 1; for (int i = 0; i < 9000000; i++) x = x * 31 % 1000003; x'";
        for (String use : List.of(
                "'sort':{'_script':{'type':'number','script':%s}}",
                "'aggs':{'a':{'sum':{'script':%s}}}",
                "'query':{'script_score':{'query':{'match_all':{}},'script':%s}}")) {
            JsonNode answer = search("{'timeout':'100ms'," + use.formatted(slow) + "}");
            assertThat(answer.has("error") || answer.path("timed_out").asBoolean())
                    .isTrue();
            rig.awaitNoOpenView();
        }
    }
}
