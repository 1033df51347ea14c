package io.sluice.access;

import static io.sluice.Waiting.eventually;
import static io.sluice.access.Sender.role;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.sluice.json.Json;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import io.sluice.security.Security;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hc.client5.http.impl.auth.CredentialsProviderBuilder;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.ClientTlsStrategyBuilder;
import org.apache.hc.core5.http.HttpHost;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Two teams on one cluster. Whatever team A sends, it learns nothing of team B's index, and that index stays as it was. */
class AccessIT {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.secured("--nodes=2", "--node-arg=--allow-wildcard-deletes");

    /** It is in B's document, its mapping and its settings. */
    private static final String SECRET = "zq9secret";

    private static final String THEIRS = "b-zq9index";

    private static Sender admin;
    private static Sender a;
    private static Sender b;
    private static String theirState;

    @BeforeAll
    static void giveTwoTeamsTheirIndices() {
        admin = Sender.user(CLUSTER, "admin");
        a = admin.withKeyFor(role("a-*", "all"));
        b = admin.withKeyFor(role("b-*", "all"));
        a.send(
                        "PUT /a-items",
                        "{'settings':{'history.retention':'1h'},'mappings':{'properties':{'tag':{'type':'keyword'}}}}")
                .ok();
        b.send(
                        "PUT /" + THEIRS,
                        "{'aliases':{'b-live':{}},'mappings':{'properties':{'" + SECRET + "':{'type':'keyword'}}}}")
                .ok();
        a.send("PUT /a-items/_doc/1?refresh=true", "{'tag':'mine','text':'red scarf'}")
                .ok();
        b.send("PUT /b-live/_doc/1?refresh=true", "{'tag':'" + SECRET + "','text':'" + SECRET + "'}")
                .ok();
        // An admin's mistakes: names that teams may use, and that lead to B's index.
        admin.send("PUT /" + THEIRS + "/_alias/a-trap").ok();
        admin.send("PUT /" + THEIRS + "/_alias/c-trap").ok();
        admin.send("PUT /" + THEIRS + ",a-items/_alias/a-mixed").ok();
        admin.send("PUT /_snapshot/bucket/nightly?wait_for_completion=true").ok();
        admin.send("PUT /_index_template/theirs", "{'index_patterns':['" + THEIRS + "-*']}")
                .ok();
        theirState = theirState();
    }

    private static String theirState() {
        admin.send("POST /" + THEIRS + "/_refresh").ok();
        return admin.send("GET /b-*?expand_wildcards=all").ok()
                + admin.send("GET /b-*/_search?filter_path=hits&version=true")
                        .ok()
                        .toString();
    }

    @AfterEach
    void theirIndexIsAsItWas() {
        assertThat(theirState()).contains(SECRET).isEqualTo(theirState);
    }

    private static Stream<JsonNode> routes() {
        return admin.send("GET /_security/routes").ok().path("routes").valueStream();
    }

    @Test
    void everyRouteSaysWhatItNeeds() {
        assertThat(routes().filter(route -> !route.has("privileges"))
                        .map(route -> route.path("name").asText()))
                .as("routes that have no line in RouteRules")
                .isEmpty();
        assertThat(routes()).hasSizeGreaterThan(100);
    }

    /** By a team with no index, so that it may send everything and break nothing. */
    @Test
    void noRouteLeadsToAnotherTeam() {
        Sender c = admin.withKeyFor(role("c-*", "all"));
        SoftAssertions checks = new SoftAssertions();
        routes().forEach(route -> route.path("paths").forEach(address -> {
            String template = address.asText();
            boolean forCluster = !route.at("/privileges/cluster").isEmpty();
            List<String> names = template.contains("{index}")
                    ? List.of(THEIRS, "b-live", "b-absent", "c-trap", "c-own," + THEIRS, "*", "_all", "b-*", "c-*")
                    : List.of("");
            for (String name : names) {
                String line = template.replace("{index}", name)
                        .replace("{target}", "c-new")
                        .replace("{repository}", "bucket")
                        .replace("{snapshot}", "nightly")
                        .replace("{task_id}", "node-1:1")
                        .replace("{metric}", "_all")
                        .replace("{name}", "c-name")
                        .replaceAll("\\{\\w+}", "1");
                Response answer = c.send(line);
                if (answer.status() == 400) answer = c.send(line, "{}");
                checks.assertThat(answer.body().replace("[" + THEIRS + "]", "").replace("c-own," + THEIRS, ""))
                        .as(line)
                        .doesNotContain(SECRET, THEIRS);
                if (!name.contains(THEIRS))
                    checks.assertThat(answer.body()).as(line).doesNotContain(THEIRS);
                boolean isName = !name.isEmpty() && !name.contains("*") && !name.equals("_all");
                if (forCluster || isName)
                    checks.assertThat(answer.status()).as(line).isEqualTo(403);
                checks.assertThat(answer.status()).as(line).isLessThan(500);
                if (template.contains("{target}"))
                    checks.assertThat(a.send(template.replace("{index}", "a-items")
                                            .replace("{target}", "b-new"))
                                    .status())
                            .as(template)
                            .isEqualTo(403);
            }
        }));
        checks.assertAll();
    }

    /** Each name leads nowhere when its request is admitted, and to B's index by the time that it is used. */
    @Test
    void noRouteFollowsAnAliasThatIsMadeAfterItsHeaders() throws InterruptedException {
        Sender k = admin.withKeyFor(role("k-*", "all"));
        List<String> templates = routes().filter(
                        route -> route.at("/privileges/cluster").isEmpty())
                .flatMap(route -> route.path("paths")
                        .valueStream()
                        .map(JsonNode::asText)
                        .filter(path -> path.contains("{index}") && !path.startsWith("HEAD"))
                        .limit(1))
                .toList();
        CountDownLatch admitted = new CountDownLatch(templates.size());
        CompletableFuture<Void> made = new CompletableFuture<>();
        Map<String, CompletableFuture<Response>> answers = new TreeMap<>();
        for (String template : templates) {
            String line = template.replace("{index}", "k-late")
                    .replace("{target}", "k-new")
                    .replaceAll("\\{\\w+}", "k-1")
                    .replace("_field_caps", "_field_caps?fields=*")
                    .replace("point_in_time", "point_in_time?keep_alive=1m");
            answers.put(
                    line,
                    CompletableFuture.supplyAsync(
                            () -> k.sendLate(line, bodyFor(template), () -> {
                                admitted.countDown();
                                made.join();
                            }),
                            Thread::startVirtualThread));
        }
        assertThat(admitted.await(1, TimeUnit.MINUTES)).isTrue();
        admin.send("PUT /" + THEIRS + "/_alias/k-late").ok();
        made.complete(null);
        answers.values().forEach(CompletableFuture::join);
        admin.send("DELETE /" + THEIRS + "/_alias/k-late").ok();

        assertThat(answers).hasSizeGreaterThan(40);
        SoftAssertions.assertSoftly(checks -> answers.forEach(
                (line, answer) -> checks.assertThat(answer.join().body())
                        .as(line)
                        .doesNotContain(SECRET, THEIRS)
                        .contains(line.equals("PUT /k-late") ? "exists as alias" : "security_exception")));
        assertThat(k.send("GET /_cat/indices").body()).isBlank();
    }

    /** The least that gets a route as far as its index. */
    private static String bodyFor(String template) {
        return switch (template.replaceAll("/\\{\\w+}", "").replaceAll("^\\w+ ?/?", "")) {
            case "_bulk" -> "{'index':{}}\n{}\n";
            case "_msearch" -> "{}\n{}\n";
            case "_msearch/template" -> "{}\n{'source':{}}\n";
            case "_search/template" -> "{'source':{}}";
            case "_mget" -> "{'ids':['1']}";
            case "_update", "_termvectors" -> "{'doc':{}}";
            case "_mtermvectors" -> "{'docs':[{'doc':{}}]}";
            case "_delete_by_query", "_explain" -> "{'query':{'match_all':{}}}";
            case "_rank_eval" -> "{'metric':{'dcg':{}},'requests':[{'id':'q','ratings':[],'request':{}}]}";
            case "_rewind" -> "{'to':'now'}";
            case "_analyze" -> "{'text':'a'}";
            case "_doc", "_create", "_mapping" -> template.matches("P.*") ? "{}" : "";
            case "_settings" -> template.matches("P.*") ? "{'max_result_window':5}" : "";
            default -> "";
        };
    }

    @Test
    void noChangeReachesAnAliasOfAnotherTeamsIndex() {
        Sender n = admin.withKeyFor(role("n-*", "all"));
        n.send("PUT /n-1/_doc/1", "{}").ok();
        n.send("POST /n-1/_rebuild/n-2", "{'aliases':{'n-taken':{}}}").ok();
        admin.send("PUT /o-1", "{'aliases':{'n-taken':{}}}").ok();
        for (Sender switcher : List.of(n, admin))
            assertThat(switcher.send("POST /n-1/_rebuild/n-2/_switch").status()).isEqualTo(403);
        n.send("DELETE /n-2").ok();

        admin.send("PUT /n-1/_alias/n-taken").ok();
        assertThat(n.send("DELETE /n-1/_alias/n-t*").status()).isEqualTo(403);
        n.send("POST /n-1/_rebuild/n-3").ok();
        assertThat(n.send("POST /n-1/_rebuild/n-3/_switch").status()).isEqualTo(403);
        assertThat(admin.send("GET /_alias/n-taken").ok().fieldNames())
                .toIterable()
                .containsOnly("n-1", "o-1");
        admin.send("POST /n-1/_rebuild/n-3/_switch").ok();
    }

    @Test
    void schedulesAreAnAdminsAndSoAreTheTemplatesThatGiveThem() {
        Sender p = admin.withKeyFor(role("p-*", "all"));
        admin.send(
                        "PUT /_index_template/p",
                        "{'index_patterns':['p-kept*'],'template':{'settings':{'snapshot.interval':'1d'},'aliases':{'everything':{}}}}")
                .ok();
        p.send("PUT /p-kept").ok();
        p.send("PUT /p-kept/_settings", "{'max_result_window':5,'snapshot.interval':'1d'}")
                .ok();
        String often = "{'settings':{'snapshot.interval':'1h'}}";

        for (Response answer : List.of(
                p.send("PUT /p-kept/_settings", "{'snapshot.retention':'1s'}"),
                p.send("PUT /p-kept/_settings", "{'snapshot.interval':null}"),
                p.send("PUT /p-new", often),
                p.send("POST /p-kept/_clone/p-new", often),
                p.send("POST /p-kept/_rebuild/p-new", often)))
            assertThat(answer.status()).as(answer.body()).isEqualTo(403);
        p.send("POST /p-kept/_clone/p-new").ok();
    }

    @Test
    void aKeyThatOnlyReadsChangesNothingByAnyRoute() {
        Sender reader = admin.withKeyFor(role("b-*", "read"));
        routes().filter(route -> !route.path("role").asText().equals("read"))
                .filter(route -> !route.path("name").asText().matches("reindex|tasks.rethrottle"))
                .forEach(route -> route.path("paths").forEach(address -> {
                    String line = address.asText().replace("{index}", THEIRS).replaceAll("\\{\\w+}", "b-x");
                    assertThat(reader.send(line).status()).as(line).isEqualTo(403);
                }));
        assertThat(reader.send("POST /_reindex", "{'source':{'index':'b-live'},'dest':{'index':'b-copy'}}")
                        .status())
                .isEqualTo(403);
    }

    /** {@code X} is each name of B's index in turn, and one that does not exist. A semicolon ends a line of a body. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST /_bulk                   | {'index':{'_index':'X','_id':'2'}};{'n':1};
            POST /a-items/_bulk           | {'delete':{'_index':'X','_id':'1'}};
            POST /_bulk                   | {'update':{'_index':'X','_id':'1','_source':true}};{'doc':{'n':1}};
            POST /_mget                   | {'docs':[{'_index':'a-items','_id':'1'},{'_index':'X','_id':'1'}]}
            POST /a-items/_mget?realtime=false | {'docs':[{'_index':'X','_id':'1'}]}
            POST /a-items/_msearch        | {'index':'X'};{};
            POST /_msearch                | {'index':['a-items','X'],'ignore_unavailable':true};{};
            POST /_msearch                | {'index':'a-items'};{'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}};
            POST /_mtermvectors           | {'docs':[{'_index':'X','doc':{'text':'zq9'}}]}
            POST /a-items/_search         | {'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}
            POST /a-items/_search         | {'aggs':{'f':{'filter':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}}}
            POST /a-items/_search?scroll=1m | {'post_filter':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}
            POST /a-items/_search         | {'query':{'more_like_this':{'like':[{'_index':'X','_id':'1'}]}}}
            POST /a-items/_search         | {'query':{'more_like_this':{'like':'red','unlike':[{'_index':'X','_id':'1'}]}}}
            POST /a-items/_search         | {'indices_boost':[{'X':2}]}
            POST /a-items/_search/template | {'source':{'query':{'terms':{'tag':{'index':'{{i}}','id':'1','path':'tag'}}}},'params':{'i':'X'}}
            POST /a-items/_msearch/template | {'index':'X'};{'source':{}};
            POST /a-items/_rank_eval      | {'metric':{'dcg':{}},'requests':[{'id':'q','ratings':[],'request':{'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}}]}
            POST /a-items/_count          | {'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}
            POST /a-items/_explain/1      | {'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}
            POST /a-items/_validate/query | {'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}
            POST /a-items/_search/template | {'source':{'query':{'terms':{'tag':{'index':'{{i}}','id':'1','path':'tag'}}}},'params':{'i':'X'}}
            POST /_msearch/template       | {'index':'X'};{'source':{}};
            POST /a-items/_rank_eval      | {'metric':{'precision':{}},'requests':[{'id':'q','ratings':[],'request':{'query':{'terms':{'tag':{'index':'X','id':'1','path':'tag'}}}}}]}
            POST /_reindex                | {'source':{'index':'X'},'dest':{'index':'a-loot'}}
            POST /_reindex                | {'source':{'index':['a-items','X']},'dest':{'index':'a-loot'}}
            POST /_reindex                | {'source':{'index':'a-items'},'dest':{'index':'X'}}
            POST /_reindex                | {'source':{'index':'a-items'},'dest':{'index':'a-loot'},'script':{'source':'ctx._index = params.to','params':{'to':'X'}}}
            POST /_aliases                | {'actions':[{'add':{'index':'X','alias':'a-window'}}]}
            POST /_aliases                | {'actions':[{'add':{'index':'a-items','alias':'X'}}]}
            POST /_aliases                | {'actions':[{'remove':{'index':'X','alias':'a-window'}}]}
            POST /_aliases                | {'actions':[{'remove':{'index':'*','alias':'X'}}]}
            POST /_aliases                | {'actions':[{'remove_index':{'index':'X'}}]}
            PUT /a-items/_alias/a-window  | {'index':'X'}
            PUT /a-items/_alias/a-window  | {'alias':'X'}
            PUT /a-new                    | {'aliases':{'X':{}}}
            POST /a-items/_clone/a-new    | {'aliases':{'X':{}}}
            POST /a-items/_rewind/a-new   | {'to':'now','aliases':{'X':{}}}
            POST /a-items/_rebuild/a-new  | {'aliases':{'X':{}}}
            """)
    void aBodyCannotNameAnotherTeamsIndex(String line, String body) {
        for (String name : List.of(THEIRS, "b-live", "b-absent", "a-trap", "a-mixed")) {
            Response answer = a.send(line, body.replace("X", name).replace(';', '\n'));
            assertThat(answer.body()).as(name).contains("security_exception").doesNotContain(SECRET);
            if (!name.equals(THEIRS)) assertThat(answer.body()).doesNotContain(THEIRS);
        }
    }

    @Test
    void aBoostNamesOnlyTheIndicesThatAreSearched() {
        Sender u = admin.withKeyFor(role("u-*", "all"));
        u.send("POST /u-items/_bulk?refresh", "{'index':{}}\n{'n':1}\n".repeat(500))
                .ok();
        AtomicInteger round = new AtomicInteger();

        eventually(() -> {
            String slow = "long s = " + round.incrementAndGet()
                    + "; for (int i = 0; i < 100000; i++) { s += i } return s > 0";
            var search = CompletableFuture.runAsync(() -> u.send(
                    "POST /u-items/_search",
                    "{'indices_boost':[{'_all':2}],'query':{'script':{'script':'" + slow + "'}}}"));
            StringBuilder seen = new StringBuilder();
            while (!search.isDone()) seen.append(u.send("GET /_tasks?detailed").body());
            assertThat(seen).contains("indices_boost").doesNotContain(THEIRS);
        });
    }

    @Test
    void queriesThatAreWrappedOrStoredLookNothingUp() {
        String lookup = "{'terms':{'tag':{'index':'b-live','id':'1','path':'tag'}}}";
        String wrapped =
                Base64.getEncoder().encodeToString(lookup.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        assertThat(a.send("POST /a-items/_search", "{'query':{'wrapper':{'query':'" + wrapped + "'}}}")
                        .status())
                .isEqualTo(403);
        admin.send("PUT /a-inner", "{'mappings':{'dynamic':false}}").ok();
        a.send("PUT /a-inner/_doc/1?refresh", "{'inner':" + lookup + "}").ok();
        Response twice = a.send(
                "POST /a-items/_search?explain",
                "{'query':{'terms':{'tag':{'index':'a-inner','id':'1','path':'inner'}}}}");
        assertThat(twice.status()).as(twice.body()).isLessThan(500);
        assertThat(twice.body()).doesNotContain(SECRET);
        for (Response answer : List.of(
                a.send("POST /a-items/_delete_by_query", "{'query':" + lookup + "}"),
                a.send("POST /a-items/_update_by_query", "{'query':" + lookup + "}"),
                a.send("PUT /a-items/_alias/a-window", "{'filter':" + lookup + "}")))
            assertThat(answer.status()).as(answer.body()).isIn(400, 403);
    }

    @ParameterizedTest
    @CsvSource({
        "/_search", "/*/_search", "/_all/_search", "'/*,-a-none/_search'", "/a-*/_search", "/*i*/_search", "/_mapping",
        "/_settings", "/*", "/_alias", "/_stats", "/_field_caps?fields=*", "/_cluster/health?level=shards",
                "/_cat/indices",
        "/_cat/shards", "/_cat/aliases", "/_cat/segment_replication", "/_validate/query?explain"
    })
    void aWildcardFindsOnlyTheTeamsOwn(String path) {
        Response answer = a.send("GET " + path);
        assertThat(answer.status()).as(answer.body()).isEqualTo(200);
        assertThat(answer.body()).contains("a-items").doesNotContain(SECRET, THEIRS);
    }

    @Test
    void wildcardsChangeOnlyTheTeamsOwn() {
        Sender d = admin.withKeyFor(role("d-*", "all"));
        d.send("PUT /d-items/_doc/1?refresh=true", "{'n':1}").ok();
        assertThat(d.send("GET /_count").ok().path("count").asInt()).isOne();
        assertThat(d.send("GET /_cat/count?h=count").body().strip()).isEqualTo("1");
        d.send("PUT /_settings", "{'max_result_window':77}").ok();
        d.send("PUT /*/_mapping", "{'properties':{'added':{'type':'long'}}}").ok();
        d.send("PUT /*/_alias/d-all").ok();
        d.send("POST /_aliases", "{'actions':[{'remove':{'index':'*','alias':'d-all'}}]}")
                .ok();
        assertThat(d.send("POST /*/_update_by_query?refresh")
                        .ok()
                        .path("updated")
                        .asInt())
                .isOne();
        // As a stored job, which another node may have to resume.
        String task = d.send(
                        "POST /_reindex?wait_for_completion=false&refresh",
                        "{'source':{'index':'*i*'},'dest':{'index':'d-copy'}}")
                .ok()
                .path("task")
                .asText();
        JsonNode ended = d.send("GET /_tasks/" + task + "?wait_for_completion").ok();
        assertThat(ended.at("/response/created").asInt()).as(ended.toString()).isOne();
        assertThat(d.send("POST /*/_delete_by_query", "{'query':{'match_all':{}}}")
                        .ok()
                        .path("deleted")
                        .asInt())
                .isEqualTo(2);
        d.send("POST /d-items/_clone/d-clone", "{'aliases':{'d-live':{}}}").ok();
        d.send("POST /*/_close").ok();
        assertThat(d.send("DELETE /*").status()).isEqualTo(403);
        d.send("DELETE /d-*").ok();
    }

    @Test
    void theIdOfAScrollOrPointInTimeOpensNothingToAnotherTeam() {
        String scroll =
                "{'scroll_id':" + b.send("GET /b-live/_search?scroll=1m").ok().path("_scroll_id") + "}";
        JsonNode pit =
                b.send("POST /b-live/_search/point_in_time?keep_alive=1m").ok().path("pit_id");
        String search = "{'pit':{'id':" + pit + "}}";
        for (String node : CLUSTER.nodeNames()) {
            Sender thief = a.at(CLUSTER.url(node));
            for (Response answer : List.of(
                    thief.send("POST /_search/scroll", scroll),
                    thief.send("DELETE /_search/scroll", scroll),
                    thief.send("POST /_search", search),
                    thief.send("POST /_search", "{'pit':{'keep_alive':'24h','id':" + pit + "}}"),
                    thief.send("POST /_msearch", "{}\n" + search + "\n"),
                    thief.send("DELETE /_search/point_in_time", "{'pit_id':[" + pit + "]}")))
                assertThat(answer.body()).contains("security_exception").doesNotContain(SECRET, THEIRS);
            assertThat(thief.send("GET /_search/point_in_time/_all").body()).doesNotContain(pit.asText());
            thief.send("DELETE /_search/point_in_time/_all").ok();
            thief.send("DELETE /_search/scroll/_all");
        }
        assertThat(b.send("GET /_search/point_in_time/_all").ok().findValuesAsText("keep_alive"))
                .containsExactly("60000");
        Sender successor = admin.withKeyFor(role("b-*", "read"));
        assertThat(successor.send("POST /_search", search).body()).contains(SECRET);
        successor.send("POST /_search/scroll", scroll).ok();
        b.send("DELETE /_search/scroll", scroll).ok();
    }

    @Test
    void aTaskIsOnlyItsOwnersAndAStoredJobKeepsToItsScope() {
        Sender e = admin.withKeyFor(role("e-*", "read write"));
        e.send("POST /e-items/_bulk?refresh", "{'index':{}}\n{'n':1}\n".repeat(50))
                .ok();
        String task = e.send(
                        "POST /e-items/_update_by_query?wait_for_completion=false&requests_per_second=1&scroll_size=1")
                .ok()
                .path("task")
                .asText();
        for (String line : List.of("GET /_tasks?detailed", "GET /_cat/tasks?detailed", "POST /_tasks/_cancel"))
            assertThat(a.send(line).body()).doesNotContain("e-items", task);
        for (String line : List.of(
                "GET /_tasks/" + task,
                "POST /_tasks/" + task + "/_cancel",
                "POST /_update_by_query/" + task + "/_rethrottle?requests_per_second=-1"))
            assertThat(a.send(line).status()).as(line).isEqualTo(404);
        assertThat(e.send("GET /_tasks/" + task).ok().path("completed").asBoolean())
                .isFalse();
        e.send("POST /_tasks/" + task + "/_cancel").ok();

        String copying = e.send(
                        "POST /_reindex?wait_for_completion=false",
                        "{'source':{'index':'e-items'},'dest':{'index':'e-copy'},"
                                + "'script':{'source':'ctx._index = params.to','params':{'to':'b-live'}}}")
                .ok()
                .path("task")
                .asText();
        assertThat(e.send("GET /_tasks/" + copying + "?wait_for_completion").body())
                .contains("security_exception");
    }

    @Test
    void aFeedThatOnlyWritesReadsNothing() {
        Sender feed = admin.withKeyFor(role("f-*", "write"));
        feed.send("PUT /f-items/_doc/1?refresh", "{'card':'" + SECRET + "'}").ok();
        feed.send("POST /f-items/_update/1", "{'doc':{'n':1}}").ok();
        for (Response answer : List.of(
                feed.send("GET /f-items/_doc/1"),
                feed.send("GET /_search"),
                feed.send("POST /f-items/_update/1?_source=true", "{'doc':{'n':2}}"),
                feed.send("POST /f-items/_update/1", "{'doc':{'n':2},'_source':true}"),
                feed.send("POST /f-items/_update/1", "{'script':'Integer.parseInt(ctx._source.card)'}"),
                feed.send("POST /f-items/_delete_by_query", "{'query':{'match_all':{}}}"),
                feed.send("DELETE /f-items")))
            assertThat(answer.status()).as(answer.body()).isEqualTo(403);
        admin.send("PUT /f-items/_mapping", "{'properties':{'home':{'type':'geo_point'}}}")
                .ok();
        feed.send("POST /f-items/_update/1", "{'doc':{'home':{'lat':1,'lon':11.576124}}}")
                .ok();
        String bad = "{'doc':{'home':{'lat':999}}}";
        assertThat(admin.send("POST /f-items/_update/1", bad).body()).contains("11.576124");
        for (Response answer : List.of(
                feed.send("POST /f-items/_update/1", bad),
                feed.send("POST /f-items/_bulk", "{'update':{'_id':'1'}}\n" + bad + "\n")))
            assertThat(answer.body()).contains("home").doesNotContain("11.576124");
        assertThat(feed.send("POST /f-items/_update/1", "{'doc':{'card':'" + SECRET + "'}}")
                        .body())
                .doesNotContain("noop");
        JsonNode bulk = feed.send(
                        "POST /_bulk", "{'index':{'_index':'b-made'}}\n{}\n{'index':{'_index':'f-items'}}\n{}\n")
                .ok();
        assertThat(bulk.findValuesAsText("status")).containsExactly("403", "201");
    }

    @Test
    void noTaskKeepsAValueThatMadeItFail() {
        admin.send("PUT /s-1/_doc/1?refresh", "{'card':'" + SECRET + "'}").ok();
        String numbers = "{'mappings':{'properties':{'card':{'type':'long'}}}}";
        admin.send("PUT /s-numbers", numbers).ok();
        String script = "'script':'Integer.parseInt(ctx._source.card)'";
        List<String> tasks = Stream.of(
                        admin.send(
                                "POST /_reindex?wait_for_completion=false",
                                "{'source':{'index':'s-1'},'dest':{'index':'s-numbers'}}"),
                        admin.send(
                                "POST /_reindex?wait_for_completion=false",
                                "{'source':{'index':'s-1'},'dest':{'index':'s-2'}," + script + "}"),
                        admin.send("POST /s-1/_update_by_query?wait_for_completion=false", "{" + script + "}"),
                        admin.send("POST /s-1/_rebuild/s-3", numbers))
                .map(answer -> answer.ok().path("task").asText())
                .toList();
        admin.send("POST /s-1/_rebuild/s-3/_switch?accept_data_loss=true").ok();

        for (String task : tasks) {
            JsonNode ended =
                    admin.send("GET /_tasks/" + task + "?wait_for_completion").ok();
            assertThat(ended.at("/response/failures/0/id").asText()).isEqualTo("1");
            assertThat(ended.toString()).doesNotContain(SECRET);
        }
    }

    @Test
    void noTaskKeepsAValueThatItsScriptHasPutElsewhere() {
        admin.send("PUT /moved-1/_doc/1?refresh", "{'card':'" + SECRET + "'}").ok();
        admin.send("PUT /moved-2", "{'aliases':{'moved-routed':{'routing':'a'}}}")
                .ok();
        String copy = "{'source':{'index':'moved-1'},'dest':{'index':'moved-routed'%s},'script':'%s'}";
        for (Response answer : List.of(
                admin.send(
                        "POST /moved-1/_update_by_query?wait_for_completion=false",
                        "{'script':'ctx[ctx._source.card]=1'}"),
                admin.send("POST /_reindex?wait_for_completion=false", copy.formatted("", "ctx[ctx._source.card]=1")),
                admin.send(
                        "POST /_reindex?wait_for_completion=false",
                        copy.formatted("", "ctx._routing=ctx._source.card")),
                admin.send(
                        "POST /_reindex?wait_for_completion=false&require_alias=true",
                        copy.formatted("", "ctx._index=ctx._source.card")))) {
            JsonNode ended = admin.send(
                            "GET /_tasks/" + answer.ok().path("task").asText() + "?wait_for_completion")
                    .ok();
            assertThat(ended.at("/response/failures/0/id").asText()).isEqualTo("1");
            assertThat(ended.toString()).doesNotContain(SECRET);
        }
    }

    @Test
    void hiddenFieldsStayHiddenFromAKeyThatWritesElsewhere() {
        admin.send("PUT /g-items", "{'mappings':{'_source':{'excludes':['cost']}}}")
                .ok();
        admin.send("PUT /g-items/_doc/1?refresh", "{'cost':'" + SECRET + "'}").ok();
        Sender g = admin.withKeyFor(
                "{'indices':[{'names':['g-*'],'privileges':['read']},{'names':['h-*'],'privileges':['all']}]}");
        assertThat(g.send("GET /g-items/_search").ok().toString()).doesNotContain(SECRET);
        for (Response answer : List.of(
                g.send("GET /g-items/_doc/1?hidden_source=true"),
                g.send("POST /g-items/_search", "{'hidden_source':true}"),
                g.send("POST /g-items/_clone/h-copy"),
                g.send("POST /_reindex", "{'source':{'index':'g-items'},'dest':{'index':'h-copy'}}")))
            assertThat(answer.status()).as(answer.body()).isEqualTo(403);
    }

    @Test
    void aMonitorSeesTheClusterAndNoDocument() {
        Sender monitor = admin.withKeyFor("{'cluster':['monitor']}");
        for (String path :
                List.of("/_metrics", "/_status", "/_cluster/status", "/_cat/nodes", "/_cat/health", "/_stats"))
            assertThat(monitor.send("GET " + path).status()).as(path).isEqualTo(200);
        assertThat(monitor.send("GET /_search").status()).isEqualTo(403);
        assertThat(monitor.send("GET /b-live/_doc/1").status()).isEqualTo(403);
    }

    @Nested
    class Keys {
        private static final String LEAD =
                "{'cluster':['manage_own_api_key'],'indices':[{'names':['a-*'],'privileges':['read']}]}";

        @Test
        void aRevocationHoldsOnEveryNodeOnceItIsAnsweredAndNoRestoreUndoesIt() {
            JsonNode key = admin.makeKey(role("a-*", "read"), "").ok();
            String id = key.path("id").asText();
            Sender byPassword = admin.with(
                    Security.basicAuthorization(id, key.path("api_key").asText()));
            assertThat(statusesOf(admin.holding(key))).containsOnly(200);
            assertThat(statusesOf(byPassword)).containsOnly(200);
            assertThat(statusesOf(admin.with(Security.basicAuthorization(id, "wrong"))))
                    .containsOnly(401);
            admin.send("PUT /_snapshot/bucket/before?wait_for_completion=true", "{'indices':'a-items'}")
                    .ok();

            JsonNode revoked = admin.send("DELETE /_security/api_key", "{'ids':['" + id + "']}")
                    .ok();
            assertThat(statusesOf(admin.holding(key))).containsOnly(401);
            assertThat(revoked.at("/invalidated_api_keys/0").asText()).isEqualTo(id);

            admin.send(
                            "POST /_snapshot/bucket/before/_restore?wait_for_completion=true",
                            "{'include_global_state':true,'include_aliases':false,'rename_pattern':'.+','rename_replacement':'z-restored'}")
                    .ok();
            assertThat(statusesOf(byPassword)).containsOnly(401);
            JsonNode listed = admin.send("GET /_security/api_key?id=" + id).ok();
            assertThat(listed.at("/api_keys/0/invalidated").asBoolean()).isTrue();
            assertThat(listed.toString()).doesNotContain(key.path("api_key").asText(), "hash");
        }

        @Test
        void aRevocationCancelsTheKeysJobsUnlessItKeepsThem() {
            JsonNode key = admin.makeKey(role("j-*", "all"), "").ok();
            Sender j = admin.holding(key);
            j.send("POST /j-items/_bulk?refresh", "{'index':{}}\n{'n':1}\n".repeat(500))
                    .ok();
            String task = "GET /_tasks/"
                    + j.send(
                                    "POST /j-items/_delete_by_query?wait_for_completion=false&requests_per_second=2&scroll_size=1",
                                    "{'query':{'match_all':{}}}")
                            .ok()
                            .path("task")
                            .asText();
            String ids = "'ids':[" + key.path("id") + "]";

            admin.send("DELETE /_security/api_key", "{" + ids + ",'keep_jobs':true}")
                    .ok();
            int deleted = admin.send(task).ok().at("/task/status/deleted").asInt();
            eventually(() -> assertThat(
                            admin.send(task).ok().at("/task/status/deleted").asInt())
                    .isGreaterThan(deleted + 5));

            admin.send("DELETE /_security/api_key", "{" + ids + "}").ok();
            JsonNode ended =
                    admin.send(task + "?wait_for_completion&timeout=20s").ok();
            assertThat(ended.at("/task/cancelled").asBoolean()).isTrue();
            assertThat(ended.at("/response/deleted").asInt()).isBetween(1, 499);
        }

        @Test
        void aKeyTakesOverTheJobsOfTheOneThatItReplaces() {
            JsonNode key = admin.makeKey(role("v-*", "all"), "").ok();
            Sender old = admin.holding(key);
            Sender next = admin.withKeyFor(role("v-*", "all"));
            Sender weaker = admin.withKeyFor(role("v-*", "read write"));
            old.send("POST /v-1/_bulk?refresh", "{'index':{}}\n{'n':1}\n".repeat(500))
                    .ok();
            String rebuild = "/_tasks/"
                    + old.send("POST /v-1/_rebuild/v-2").ok().path("task").asText();
            String update = "/_tasks/"
                    + old.send(
                                    "POST /v-1/_update_by_query?wait_for_completion=false&requests_per_second=1&scroll_size=1")
                            .ok()
                            .path("task")
                            .asText();
            next.send("GET " + rebuild).ok();
            assertThat(next.send("GET " + update).status()).isEqualTo(404);

            admin.send("DELETE /_security/api_key", "{'ids':[" + key.path("id") + "],'keep_jobs':true}")
                    .ok();
            for (String task : List.of(update, rebuild)) {
                assertThat(weaker.send("GET " + task).status()).isEqualTo(404);
                next.send("POST " + task + "/_cancel").ok();
            }
        }

        @Test
        void openSearchsClientTakesAKeyAsAPassword() throws IOException {
            JsonNode key = admin.makeKey(role("a-*", "read"), "").ok();
            var connections = PoolingAsyncClientConnectionManagerBuilder.create()
                    .setTlsStrategy(ClientTlsStrategyBuilder.create()
                            .setSslContext(CLUSTER.security().clientContext())
                            .buildAsync())
                    .build();
            HttpHost node = HttpHost.create(URI.create(CLUSTER.url()));
            var credentials = CredentialsProviderBuilder.create()
                    .add(
                            node,
                            key.path("id").asText(),
                            key.path("api_key").asText().toCharArray())
                    .build();
            try (var transport = ApacheHttpClient5TransportBuilder.builder(node)
                    .setMapper(new JacksonJsonpMapper())
                    .setHttpClientConfigCallback(
                            http -> http.setConnectionManager(connections).setDefaultCredentialsProvider(credentials))
                    .build()) {
                OpenSearchClient client = new OpenSearchClient(transport);
                assertThat(client.count(count -> count.index("a-items")).count())
                        .isOne();
                assertThatThrownBy(() -> client.count(count -> count.index("b-live")))
                        .hasMessageContaining("Forbidden");
            }
        }

        @Test
        void aKeyExpires() {
            Sender brief = admin.holding(
                    admin.makeKey(role("a-*", "read"), ",'expiration':'2s'").ok());
            eventually(() -> assertThat(brief.send("GET /").body()).contains("has expired"));
        }

        @Test
        void aKeyMakesOnlyWeakerOnesWhichEndWithIt() {
            JsonNode key = admin.makeKey(LEAD, ",'expiration':'1h'").ok();
            Sender lead = admin.holding(key);
            for (String stronger :
                    List.of(role("*", "read"), role("a*", "read"), role("a-1", "write"), LEAD, "{'cluster':['all']}"))
                assertThat(lead.makeKey(stronger, "").status()).as(stronger).isEqualTo(403);
            JsonNode child =
                    lead.makeKey(role("a-it*", "read"), ",'expiration':'9d'").ok();
            assertThat(child.path("expiration")).isEqualTo(key.path("expiration"));
            assertThat(lead.send("GET /_security/api_key").ok().findValues("id"))
                    .containsExactly(child.path("id"));
            assertThat(lead.send("DELETE /_security/api_key", "{'username':'admin'}")
                            .ok()
                            .path("invalidated_api_keys"))
                    .isEmpty();
            assertThat(statusesOf(admin.holding(child))).containsOnly(200);

            admin.send("DELETE /_security/api_key", "{'ids':[" + key.path("id") + "]}")
                    .ok();
            assertThat(statusesOf(admin.holding(child))).containsOnly(401);
        }

        @Test
        void aRequestThatWasBegunBeforeItsKeyWasRevokedCannotBeFinishedLater() throws Exception {
            JsonNode key = admin.makeKey(role("b-*", "write"), "").ok();
            URI node = URI.create(CLUSTER.url());
            try (Socket socket = CLUSTER.security()
                    .clientContext()
                    .getSocketFactory()
                    .createSocket(node.getHost(), node.getPort())) {
                var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
                socket.getOutputStream()
                        .write(("PUT /b-live/_doc/late HTTP/1.1\r\nHost: h\r\nContent-Type: application/json\r\n"
                                        + "Content-Length: 2\r\nExpect: 100-continue\r\nAuthorization: ApiKey "
                                        + key.path("encoded").asText() + "\r\n\r\n")
                                .getBytes(StandardCharsets.UTF_8));
                assertThat(in.readLine()).contains("100");
                admin.send("DELETE /_security/api_key", "{'ids':[" + key.path("id") + "]}")
                        .ok();
                Thread.sleep(1_100);
                socket.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));
                assertThat(in.lines()
                                .filter(line -> line.startsWith("HTTP"))
                                .findFirst()
                                .orElseThrow())
                        .contains("401");
            }
        }

        @Test
        @SuppressWarnings("JavaUtilDate") // The library's type.
        void aTokenHasTheRolesThatItNames() throws Exception {
            ECKey issuer = new ECKeyGenerator(Curve.P_256).keyID("1").generate();
            Files.writeString(
                    CLUSTER.security().directory().resolve("jwt.json"),
                    "{\"issuer\":\"idp\",\"audience\":\"sluice\",\"jwks\":" + new JWKSet(issuer.toPublicJWK()) + "}");
            SignedJWT token = new SignedJWT(
                    new JWSHeader(JWSAlgorithm.ES256),
                    new JWTClaimsSet.Builder()
                            .issuer("idp")
                            .audience("sluice")
                            .subject("ann")
                            .expirationTime(Date.from(Instant.now().plusSeconds(600)))
                            .claim("roles", List.of("team-a", "admin"))
                            .build());
            token.sign(new ECDSASigner(issuer));
            Sender ann = admin.with("Bearer " + token.serialize());
            admin.send("PUT /_security/role/team-a", role("a-*", "read")).ok();

            eventually(() -> assertThat(statusesOf(ann)).containsOnly(200));
            assertThat(ann.send("GET /b-live/_search").status()).isEqualTo(403);
            assertThat(ann.send("GET /_security/_authenticate")
                            .ok()
                            .path("username")
                            .asText())
                    .isEqualTo("jwt:ann");
            admin.send("DELETE /_security/role/team-a").ok();
            assertThat(statusesOf(ann)).containsOnly(403);
        }

        private static List<Integer> statusesOf(Sender sender) {
            return CLUSTER.nodeNames().stream()
                    .map(node -> sender.at(CLUSTER.url(node))
                            .send("GET /a-items/_search")
                            .status())
                    .toList();
        }
    }

    @Nested
    class Audit {
        @Test
        void itSaysWhoManagedOrMassDeletedAndHoldsNoSecretOrDocument() {
            JsonNode key = admin.makeKey(role("m-*", "all"), "").ok();
            String id = key.path("id").asText();
            Sender m = admin.holding(key);
            m.send("PUT /m-items", "{'aliases':{'m-live':{'filter':{'term':{'who':'" + SECRET + "'}}}}}")
                    .ok();
            m.send("PUT /m-items/_doc/" + SECRET + "?refresh", "{'name':'" + SECRET + "'}")
                    .ok();
            m.send("POST /m-items/_delete_by_query?filter_path=took&q=name:" + SECRET)
                    .ok();
            m.send("POST /m-items/_bulk", ("{'delete':{'_id':'" + SECRET + "'}}\n").repeat(1_000))
                    .ok();
            m.send("PUT /m-other", "{'name':'" + SECRET + "'}");
            m.send("GET /b-live/_doc/" + SECRET);
            m.send("POST /_bulk", "{'index':{'_index':'b-live'}}\n{'name':'" + SECRET + "'}\n");
            for (String secret : List.of("api_key", "encoded"))
                assertThat(admin.send("DELETE /_security/api_key", "{'ids':[" + key.path(secret) + "]}")
                                .status())
                        .isEqualTo(400);
            m.send("DELETE /m-items").ok();

            eventually(() -> {
                List<JsonNode> own = lines("changes").stream()
                        .filter(line -> line.path("user").asText().equals(id) && line.has("status"))
                        .toList();
                assertThat(own.stream().map(line -> line.path("action").asText()))
                        .containsExactly("indices.create", "delete_by_query", "bulk", "indices.delete");
                assertThat(own.get(1).at("/result/deleted").asInt()).isOne();
                assertThat(own.get(2).path("deletions").asInt()).isEqualTo(1_000);
                assertThat(own.get(3).path("index").asText()).isEqualTo("m-items");
                assertThat(lines("refusals").stream()
                                .filter(line -> line.path("user").asText().equals(id))
                                .map(line -> line.path("event").asText() + " "
                                        + line.path("action").asText()))
                        .containsExactly("rejected indices.create", "denied get", "denied bulk");
            });
            assertThat(lines("changes").toString() + lines("refusals"))
                    .contains("\"result\":{\"id\":\"" + id)
                    .doesNotContain(
                            SECRET,
                            key.path("api_key").asText(),
                            key.path("encoded").asText());
        }

        @Test
        void aChangeIsListedWholeWithItsRealOutcome() {
            JsonNode key = admin.makeKey(role("q-*", "all"), "").ok();
            Sender q = admin.holding(key);
            q.send("PUT /q-1", "{'aliases':{'q-routing':{'routing':'" + SECRET + "'}}}")
                    .ok();
            q.send("PUT /q-*/_settings", "{'max_result_window':5}").ok();
            String task = q.send("POST /q-1/_rebuild/q-2").ok().path("task").asText();
            q.send("POST /_tasks/" + task + "/_cancel?wait_for_completion&timeout=0ms");
            q.send("DELETE /" + "q-absent,".repeat(200) + "q-1?ignore_unavailable")
                    .ok();

            eventually(() -> {
                List<JsonNode> own = lines("changes").stream()
                        .filter(line -> line.path("user").equals(key.path("id")) && line.has("status"))
                        .toList();
                assertThat(own.stream().map(line -> line.path("action").asText()))
                        .containsExactly(
                                "indices.create",
                                "indices.put_settings",
                                "indices.rebuild",
                                "tasks.cancel",
                                "indices.delete");
                assertThat(own.get(0).path("request").toString()).contains("q-routing");
                assertThat(own.get(1).path("changes").toString()).contains("q-1", "max_result_window");
                assertThat(own.get(4).path("index").asText()).endsWith("q-1");
                assertThat(own.get(4).at("/changes/0/index").asText()).isEqualTo("q-1");
                assertThat(own.toString()).doesNotContain(SECRET);
            });
        }

        @Test
        void aBulksLineHasOnlyTheDeletionsThatWereTaken() {
            JsonNode key = admin.makeKey(role("t-*", "all"), "").ok();
            Sender t = admin.holding(key);
            t.send("PUT /t-items/_doc/1", "{}").ok();
            String deletion = "{'delete':{'_index':'X','_id':'1'}}\n";
            String madeUp = IntStream.range(0, 1_000)
                    .mapToObj(n -> deletion.replace("X", "t-" + n))
                    .collect(Collectors.joining());
            t.send("POST /_bulk", deletion.replace("X", "b-live").repeat(1_000)).ok();
            t.send("POST /_bulk", madeUp).ok();
            t.send(
                            "POST /_bulk",
                            madeUp + deletion.replace("X", "x".repeat(1_100_000)) + deletion.replace("X", "t-items"))
                    .ok();
            t.send(
                            "POST /t-items/_rank_eval",
                            "{'metric':{'dcg':{}},'requests':[{'id':'q','ratings':[],'request':{'indices_boost':[{'b-live':2}]}}]}")
                    .ok();

            eventually(() -> {
                assertThat(lines("changes"))
                        .filteredOn(line -> line.path("user").equals(key.path("id")) && line.has("status"))
                        .extracting(line -> line.path("deletions") + " " + line.path("indices"))
                        .containsExactly("1 [\"t-items\"]");
                assertThat(lines("refusals"))
                        .filteredOn(line -> line.path("user").equals(key.path("id")))
                        .extracting(line -> line.path("event").asText() + " "
                                + line.path("action").asText())
                        .containsExactly("denied bulk", "rejected bulk", "denied bulk", "denied rank_eval");
            });
        }

        /** So that a new route which changes something cannot stay out of the log by its role. */
        @Test
        void everyRouteThatManagesLeavesALine() {
            List<JsonNode> managing = routes().filter(
                            route -> route.path("role").asText().equals("admin"))
                    .filter(route -> !route.at("/paths/0").asText().startsWith("GET"))
                    .toList();
            for (JsonNode route : managing)
                admin.send(route.at("/paths/0").asText().replaceAll("\\{\\w+}", "r-1") + "?unknown");

            eventually(() -> assertThat(lines("refusals").stream().map(line -> line.path("action")))
                    .containsAll(
                            managing.stream().map(route -> route.path("name")).toList()));
        }

        @Test
        void aRefusedSignInIsOneLineWhateverItsTextAndNamesOnlyRealUsers() {
            admin.with(Security.basicAuthorization("write", SECRET))
                    .send("DELETE /x%0A%7B%22event%22:%22forged%22%7D%E2%80%A8%1B");
            admin.with(Security.basicAuthorization(SECRET, "write")).send("GET /last/_search?q=" + SECRET);

            eventually(() -> assertThat(lines("refusals").toString()).contains("\"last\""));
            assertThat(lines("refusals"))
                    .noneMatch(line -> line.path("event").asText().equals("forged"))
                    .noneMatch(line -> line.toString().contains(SECRET))
                    .anyMatch(line -> line.path("event").asText().equals("sign_in_refused")
                            && line.path("claimed_user").asText().equals("write")
                            && line.path("address").asText().equals("127.0.0.1")
                            && line.path("index").asText().startsWith("x\n"));
        }

        private static List<JsonNode> lines(String name) {
            Path file = Path.of(CLUSTER.launcher().nodes().getFirst().dataDir(), "audit", name + ".jsonl");
            List<JsonNode> lines = new ArrayList<>();
            try {
                for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
                    assertThat(line).matches("[ -~]*");
                    lines.add(Json.parse(line.getBytes(StandardCharsets.UTF_8)));
                }
            } catch (IOException e) {
                throw new AssertionError(e);
            }
            return lines;
        }
    }
}
