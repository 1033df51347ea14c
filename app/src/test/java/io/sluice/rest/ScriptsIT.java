package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Scripts on a real cluster. Backticks stand for double quotes. */
class ScriptsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('`', '"'));
    }

    private static String result(Response response) {
        return response.status() + " "
                + response.json()
                        .path("result")
                        .asText(response.json().at("/error/type").asText());
    }

    private static String source(String path) {
        return CLUSTER.get(path).body().replace('"', '`');
    }

    @Test
    void theManualsExamplesGiveWhatItSays() throws IOException {
        assertThat(ManualExamples.run("docs/use/scripts.md", CLUSTER)).isGreaterThan(8);
    }

    @Test
    void aSearchUsesTheStoredScriptsOfItsTime() {
        for (int n = 1; n <= 3; n++)
            call("PUT", "/uses/_doc/" + n + "?refresh=true", "{`n`:" + n + "}").ok();
        String search =
                "{`size`:2,`sort`:{`_script`:{`type`:`number`,`script`:{`id`:`key`}}},`aggs`:{`a`:{`sum`:{`script`:{`id`:`key`}}}}}";
        assertThat(result(call("POST", "/uses/_search", search))).isEqualTo("404 resource_not_found_exception");
        call("PUT", "/_scripts/key", "{`script`:{`lang`:`painless`,`source`:`-doc.n.value`}}")
                .ok();
        assertThat(call("POST", "/uses/_search", search)
                        .ok()
                        .at("/aggregations/a/value")
                        .asInt())
                .isEqualTo(-6);
        JsonNode first = call("POST", "/uses/_search?scroll=1m", search).ok();
        call("PUT", "/_scripts/key", "{`script`:{`lang`:`painless`,`source`:`doc.n.value`}}")
                .ok();
        assertThat(call("POST", "/uses/_search", search)
                        .ok()
                        .at("/aggregations/a/value")
                        .asInt())
                .isEqualTo(6);
        JsonNode second = call("POST", "/_search/scroll", "{`scroll_id`:" + first.get("_scroll_id") + "}")
                .ok();
        assertThat(second.at("/hits/hits").findValuesAsText("_id")).containsExactly("1");
    }

    @Test
    void sixteenBuyersShareAHundredUnitsWithoutARetry() {
        call("PUT", "/sale/_doc/1", "{`stock`:100,`price`:1.10}").ok();
        String buy = "{`script`:`if (ctx._source.stock > 0) ctx._source.stock--; else ctx.op = 'noop'`}";
        List<CompletableFuture<List<String>>> buyers;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            buyers = IntStream.range(0, 16)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> IntStream.range(0, 7)
                                    .mapToObj(_ -> result(call("POST", "/sale/_update/1", buy)))
                                    .toList(),
                            threads))
                    .toList();
        }
        assertThat(buyers.stream()
                        .flatMap(buyer -> buyer.join().stream())
                        .collect(Collectors.groupingBy(each -> each, Collectors.counting())))
                .isEqualTo(Map.of("200 updated", 100L, "200 noop", 12L));
        assertThat(source("/sale/_source/1")).isEqualTo("{`stock`:0,`price`:1.10}");
    }

    @Test
    void aScriptCreatesChangesAndDeletes() {
        String count = "{`script`:`ctx._source.n = (ctx._source.n ?: 0) + 1`,`upsert`:{}";
        assertThat(result(call("POST", "/life/_update/1", "{`script`:`ctx._source.n++`}")))
                .isEqualTo("404 document_missing_exception");
        assertThat(result(call("POST", "/life/_update/1", count + "}"))).isEqualTo("201 created");
        assertThat(result(call("POST", "/life/_update/2", count + ",`scripted_upsert`:true}")))
                .isEqualTo("201 created");
        assertThat(source("/life/_source/1") + source("/life/_source/2")).isEqualTo("{}{`n`:1}");

        JsonNode declined = call(
                        "POST",
                        "/life/_update/3?_source=true",
                        "{`script`:`ctx.op = 'none'`,`upsert`:{},`scripted_upsert`:true}")
                .ok();
        assertThat(declined.path("_version").asInt()).isEqualTo(-1);
        assertThat(CLUSTER.get("/life/_doc/3").status()).isEqualTo(404);

        JsonNode seen = call(
                        "POST",
                        "/life/_update/1?_source=true",
                        "{`script`:`ctx._source.seen = ctx._index + ctx._id + ctx._version`}")
                .ok();
        assertThat(seen.at("/get/_source/seen").asText()).isEqualTo("life11");
        assertThat(result(call(
                        "POST", "/life/_update/1?if_seq_no=99&if_primary_term=1", "{`script`:`ctx.op = 'delete'`}")))
                .isEqualTo("409 version_conflict_engine_exception");
        assertThat(result(call("POST", "/life/_update/1?_source=true", "{`script`:`ctx.op = 'delete'`}")))
                .isEqualTo("200 deleted");
    }

    @Test
    void inABulkAMistakeFailsOneItemAndALaterScriptMayAddAField() {
        call("PUT", "/bulk/_doc/1", "{`n`:0}").ok();
        String bulk = Stream.of(
                        "ctx._source.n++",
                        "ctx._source.no.more = 1",
                        "ctx._source['at' + ctx._source.n] = 5",
                        "while (true) {}",
                        "ctx._source.n++")
                .map(script -> "{`update`:{`_id`:`1`}}\n{`script`:`" + script + "`}\n")
                .collect(Collectors.joining());
        JsonNode items = call("POST", "/bulk/_bulk", bulk).ok().get("items");
        assertThat(items.valueStream().map(item -> item.at("/update/status").asInt()))
                .containsExactly(200, 400, 200, 400, 200);
        assertThat(items.at("/1/update/error/caused_by/position/offset").asInt())
                .isEqualTo(14);
        assertThat(source("/bulk/_source/1")).isEqualTo("{`n`:2,`at1`:5}");
    }

    @Test
    void aStoredScriptIsKeptUntilItIsDeleted() {
        String use = "{`script`:{`id`:`add`,`params`:{`by`:2}},`upsert`:{`n`:1},`scripted_upsert`:true}";
        assertThat(call("POST", "/stored/_update/1", use).status()).isEqualTo(400);
        assertThat(result(call("PUT", "/_scripts/add/update", "{`script`:{`lang`:`painless`,`source`:`ctx.`}}")))
                .isEqualTo("400 script_exception");
        call("PUT", "/_scripts/add", "{`script`:{`lang`:`painless`,`source`:`ctx._source.n += params.by`}}")
                .ok();
        call("POST", "/stored/_update/1", use).ok();
        call("PUT", "/_scripts/add", "{`script`:{`lang`:`painless`,`source`:`ctx._source.n *= params.by`}}")
                .ok();
        call("POST", "/stored/_update/1", use).ok();
        assertThat(source("/stored/_source/1")).isEqualTo("{`n`:6}");
        assertThat(CLUSTER.get("/_scripts/add").ok().at("/script/source").asText())
                .contains("*=");
        call("DELETE", "/_scripts/add", "").ok();
        assertThat(CLUSTER.get("/_scripts/add").status()).isEqualTo(404);
        assertThat(call("DELETE", "/_scripts/add", "").status()).isEqualTo(404);
    }
}
