package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every route that reads documents has an overdue write, refuses, or states its age. A new one needs a line here. */
final class OverdueReadsIT {
    private record Read(String route, String method, String path, String body) {
        Response send() {
            return CLUSTER.call(method, path, body.replace('\'', '"'));
        }
    }

    private static final String NEW = "{'query': {'match': {'title': 'new'}}}";
    private static final String MADE_UP = "{'doc': {'title': 'new'}, 'term_statistics': true}";
    private static final String TEMPLATE = "{'source': " + NEW + "}";

    private static final List<Read> SEARCHES = List.of(
            new Read("search", "POST", "/items/_search", NEW),
            new Read("count", "POST", "/items/_count", NEW),
            new Read("msearch", "POST", "/items/_msearch", "{}\n" + NEW + "\n"),
            new Read("search_template", "POST", "/items/_search/template", TEMPLATE),
            new Read("msearch_template", "POST", "/items/_msearch/template", "{}\n" + TEMPLATE + "\n"),
            new Read("validate_query", "POST", "/items/_validate/query", NEW),
            new Read("explain", "POST", "/items/_explain/changed", NEW),
            new Read("explain", "POST", "/items/_explain/added", NEW),
            new Read("termvectors", "POST", "/items/_termvectors", MADE_UP),
            new Read("mtermvectors", "POST", "/items/_mtermvectors", "{'docs': [" + MADE_UP + "]}"),
            new Read(
                    "rank_eval",
                    "POST",
                    "/items/_rank_eval",
                    "{'metric': {'precision': {}}, 'requests': [{'id': 'q', 'ratings': [], 'request': " + NEW + "}]}"),
            new Read("get", "GET", "/items/_doc/changed?realtime=false", ""),
            new Read("get", "GET", "/items/_doc/added?realtime=false", ""),
            new Read("mget", "POST", "/items/_mget?realtime=false", "{'ids': ['changed']}"));

    private static final List<Read> WITH_NO_PLACE_IN_THE_BODY = List.of(
            new Read("get", "HEAD", "/items/_doc/added?realtime=false", ""),
            new Read("get_source", "GET", "/items/_source/changed?realtime=false&pretty", ""),
            new Read("get_source", "GET", "/items/_source/added?realtime=false", ""));

    /** The operator's default does not apply to them. */
    private static final List<Read> FIXED_VIEWS = List.of(
            new Read("search", "POST", "/items/_search?scroll=1m", NEW),
            new Read("create_pit", "POST", "/items/_search/point_in_time?keep_alive=1m", ""));

    private static final List<Read> JOBS = List.of(
            new Read(
                    "reindex",
                    "POST",
                    "/_reindex",
                    "{'source': {'index': 'items', 'query': {'match': {'title': 'new'}}}, 'dest': {'index': 'copy'}}"),
            new Read("update_by_query", "POST", "/items/_update_by_query", NEW),
            new Read("delete_by_query", "POST", "/spam/_delete_by_query", NEW));

    /** They use a view that was checked when it was opened, or have the primary publish first. */
    private static final Set<String> NEED_NO_CHECK = Set.of(
            "scroll",
            "clear_scroll",
            "delete_pit",
            "delete_all_pits",
            "get_all_pits",
            "indices.clone",
            "indices.rewind",
            "indices.rebuild",
            "indices.rebuild_switch",
            "indices.split",
            "indices.shrink");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=1");

    @Test
    void everyRouteThatReadsDocumentsIsHere() {
        Stream<String> tried = Stream.of(SEARCHES, WITH_NO_PLACE_IN_THE_BODY, FIXED_VIEWS, JOBS)
                .flatMap(List::stream)
                .map(Read::route);
        assertThat(CLUSTER.get("/_security/routes")
                        .ok()
                        .path("routes")
                        .valueStream()
                        .filter(route ->
                                route.at("/privileges/indices").toString().contains("\"read\""))
                        .map(route -> route.path("name").asText()))
                .hasSameElementsAs(Stream.concat(tried, NEED_NO_CHECK.stream()).toList());
    }

    @Test
    void noneHidesAWriteThatCannotBePublished() throws IOException, InterruptedException, ExecutionException {
        for (String index : List.of("items", "spam", "copy")) CLUSTER.createIndex(index, """
                    {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
                     "mappings": {"properties": {"title": {"type": "text"}}}}""");
        write("changed?refresh=true", "old");
        CLUSTER.storeFaults("{\"methods\": [\"PUT\"], \"keyPattern\": \"/packs/\", \"errorRate\": 1}");
        write("changed", "new");
        write("added", "new");
        eventually(
                () -> assertThat(CLUSTER.call("DELETE", "/spam/_doc/none", "").status())
                        .isEqualTo(429));
        eventually(() -> assertThat(CLUSTER.get("/items/_count").status()).isEqualTo(503));

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Response>> refusals =
                    SEARCHES.stream().map(read -> threads.submit(read::send)).toList();
            for (Future<Response> refusal : refusals)
                assertThat(refusal.get().body()).contains("behind its primary");

            CLUSTER.call("PUT", "/_cluster/settings", "{\"persistent\": {\"search.default_max_staleness\": \"30m\"}}")
                    .ok();
            List<Future<Response>> older =
                    SEARCHES.stream().map(read -> threads.submit(read::send)).toList();
            for (Future<Response> answer : older) {
                JsonNode age = answer.get().json().findPath("staleness_millis");
                assertThat(age.asLong()).as(answer.get().body()).isGreaterThan(10_000);
            }
            for (Read read : WITH_NO_PLACE_IN_THE_BODY)
                assertThat(ageInHeader(read)).as("%s", read).isGreaterThan(10_000);
            for (Read read : FIXED_VIEWS)
                assertThat(read.send().status()).as("%s", read).isEqualTo(503);

            List<Future<Response>> jobs =
                    JOBS.stream().map(read -> threads.submit(read::send)).toList();
            Thread.sleep(1_000);
            CLUSTER.storeFaults("{}");
            for (Future<Response> job : jobs)
                assertThat(job.get().ok().path("total").asInt())
                        .as(job.get().body())
                        .isEqualTo(2);
        }
    }

    private static void write(String id, String title) {
        for (String index : List.of("items", "spam"))
            CLUSTER.call("PUT", "/" + index + "/_doc/" + id, "{\"title\": \"" + title + "\"}")
                    .ok();
    }

    private static long ageInHeader(Read read) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(CLUSTER.url() + read.path()))
                .method(read.method(), HttpRequest.BodyPublishers.noBody())
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(request, HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .firstValueAsLong("Staleness-Millis")
                    .orElse(0);
        }
    }
}
