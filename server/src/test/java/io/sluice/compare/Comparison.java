package io.sluice.compare;

import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Sends the same seeded random requests to Sluice and to OpenSearch, and lists the answers that differ. Each seed gets
 * an index of its own, which is deleted afterwards. Scores are compared before any document is replaced, since deleted
 * documents count in the statistics until a merge drops them.
 */
public final class Comparison {
    static final int DOCUMENTS = 80;
    private static final String SEARCH = "/_search?typed_keys=true&allow_partial_search_results=false";

    private static final String REINDEX = "/_reindex";

    private record Reply(int status, JsonNode body) {}

    private final HttpClient http;
    private final String sluice;
    private final String openSearch;
    private final String index;
    private final Dice dice;
    private final RandomCatalog catalog;
    private final List<String> differences = new ArrayList<>();
    private int requests;
    private int refusedByBoth;

    private Comparison(HttpClient http, String sluice, String openSearch, long seed) {
        this.http = http;
        this.sluice = sluice;
        this.openSearch = openSearch;
        index = "/comparison-" + seed;
        dice = new Dice(seed);
        catalog = new RandomCatalog(dice);
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4)
            throw new IllegalArgumentException("usage: Comparison SLUICE_URL OPENSEARCH_URL FIRST_SEED SEEDS");
        long first = Long.parseLong(arguments[2]);
        int requests = 0;
        int refused = 0;
        int differences = 0;
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (long seed = first; seed < first + Long.parseLong(arguments[3]); seed++) {
                var comparison = new Comparison(http, arguments[0], arguments[1], seed);
                comparison.run();
                comparison.runVariants();
                comparison.runFinding();
                comparison.runRentals();
                comparison.differences.forEach(System.out::println);
                requests += comparison.requests;
                refused += comparison.refusedByBoth;
                differences += comparison.differences.size();
            }
        }
        System.out.printf("%d requests, %d refused by both, %d differences%n", requests, refused, differences);
        System.exit(differences == 0 ? 0 : 1);
    }

    private void run() throws Exception {
        ObjectNode settings =
                catalog.settings().put("number_of_shards", dice.between(1, 3)).put("number_of_replicas", 0);
        Reply created = compare("PUT", "", object("settings", settings, "mappings", catalog.mappings()));
        if (created.status() != 200 || !differences.isEmpty())
            throw new IllegalStateException("could not create " + index + " in both: " + created.body() + differences);
        try {
            var searches = new RandomSearches(dice);
            bulk(IntStream.range(0, DOCUMENTS)
                    .mapToObj(n -> object("index", object("_id", "d" + n)) + "\n" + catalog.document(n))
                    .toList());
            for (String field : RandomCatalog.TEXTS)
                compare("POST", "/_analyze", object("field", field, "text", catalog.words(12)));
            for (int i = 0; i < 150; i++) compare("POST", SEARCH, searches.scored());
            bulk(dice.some(40, 60, this::write));
            for (int n = DOCUMENTS; n < DOCUMENTS + 10; n++) compare("PUT", "/_doc/d" + n, catalog.oddDocument(n));
            compare("POST", "/_refresh", null);
            compare("GET", "/_mapping", null);
            compare("POST", "/_mget", object("ids", dice.some(5, 10, () -> "d" + dice.between(0, DOCUMENTS))));
            for (int i = 0; i < 50; i++) {
                pages(searches.sorted());
                compare("POST", SEARCH, searches.aggregated());
            }
            var options = new RandomOptions(dice);
            for (int i = 0; i < 100; i++) compare("POST", SEARCH, options.search());
            var scripts = new RandomScripts(dice);
            for (int i = 0; i < 100; i++) compare("POST", SEARCH, scripts.search());
            for (int i = 0; i < 20; i++) {
                String id = "d" + dice.between(0, DOCUMENTS + 20);
                compare("POST", "/_update/" + id, scripts.update());
                compare("GET", "/_doc/" + id, null);
            }
            runJobs();
        } finally {
            compare("DELETE", "", null);
        }
    }

    /** The scripts cannot fail, since OpenSearch would then leave out the rest of a batch. */
    private void runJobs() throws Exception {
        String options = "?refresh=true&filter_path=total,created,updated,deleted,noops,version_conflicts";
        ObjectNode everything = object("size", 2 * DOCUMENTS, "sort", "_id", "version", true);
        compare("POST", "/_refresh", null);
        compare(
                "PUT",
                "-copy",
                object("settings", object("number_of_replicas", 0), "mappings", object("dynamic", false)));
        try {
            for (int i = 0; i < 4; i++) {
                compare(
                        "POST",
                        "/_update_by_query" + options,
                        object("query", jobQuery(), "script", dice.maybe(jobScript("", true))));
                compare("POST", SEARCH, everything);
                ObjectNode dest = dice.pick(
                        object(),
                        object("op_type", "create"),
                        object("version_type", "external"),
                        object("version_type", "external_gte"));
                dest.put("index", index.substring(1) + "-copy").put("routing", dice.pick("keep", "discard", "=key"));
                String move = dice.pick("", "ctx._id += 'x';", "ctx._version = 3;", "ctx._routing = ctx._id;");
                compare(
                        "POST",
                        REINDEX + options,
                        object(
                                "conflicts",
                                "proceed",
                                "source",
                                object(
                                        "index",
                                        index.substring(1),
                                        "query",
                                        jobQuery(),
                                        "_source",
                                        dice.maybe("s*", "n")),
                                "dest",
                                dest,
                                "script",
                                dice.maybe(jobScript(move, !dest.has("version_type")))));
                compare("POST", "-copy" + SEARCH, everything);
            }
        } finally {
            compare("DELETE", "-copy", null);
        }
    }

    private ObjectNode jobQuery() {
        return object("range", object("n", object(dice.pick("gte", "lt"), dice.between(0, DOCUMENTS))));
    }

    /** OpenSearch 3.5 cannot delete by a script where it copies external versions. */
    private ObjectNode jobScript(String start, boolean mayDelete) {
        return object(
                "source",
                start
                        + dice.pick(
                                "ctx._source.stock = ctx._id.length()",
                                "ctx._source.brand = ctx._index + ctx._version",
                                "ctx._source.remove('tags')",
                                "if (ctx._id.contains('1')) ctx.op = 'noop'",
                                mayDelete ? "if (ctx._id.contains('7')) ctx.op = 'delete'" : "ctx.op = 'index'"));
    }

    private void runVariants() throws Exception {
        ObjectNode settings = object("number_of_shards", dice.between(1, 3), "number_of_replicas", 0);
        compare("PUT", "", object("settings", settings, "mappings", Dice.json(RandomVariants.MAPPINGS)));
        try {
            var variants = new RandomVariants(dice);
            List<ObjectNode> listings =
                    IntStream.range(0, DOCUMENTS).mapToObj(variants::listing).toList();
            bulk(listings.stream()
                    .map(listing -> object("index", object("_id", "d" + listing.get("n"))) + "\n" + listing)
                    .toList());
            compare("GET", "/_mapping", null);
            for (int i = 0; i < 60; i++) compare("POST", SEARCH, variants.richSearch());
            bulk(dice.some(40, 60, () -> variants.write(dice.among(listings))));
            compare(
                    "POST",
                    "/_delete_by_query?refresh=true&filter_path=deleted",
                    object("query", variants.rareQuery()));
            for (int i = 0; i < 100; i++) compare("POST", SEARCH, variants.search());
            compare("GET", "/_count", null);
        } finally {
            compare("DELETE", "", null);
        }
    }

    private void runFinding() throws Exception {
        var finding = new RandomFinding(dice);
        ObjectNode settings = finding.settings()
                .put("number_of_shards", dice.between(1, 3))
                .put("number_of_replicas", 0)
                .put("refresh_interval", -1);
        compare("PUT", "", object("settings", settings, "mappings", Dice.json(RandomFinding.MAPPINGS)));
        try {
            bulk(IntStream.range(0, DOCUMENTS)
                    .mapToObj(n -> object("index", object("_id", "d" + n)) + "\n" + finding.listing(n))
                    .toList());
            compare("GET", "/_mapping", null);
            for (int i = 0; i < 150; i++) compare("POST", SEARCH, finding.search());
            bulk(dice.some(
                    20,
                    40,
                    () -> object("update", object("_id", "d" + dice.between(0, DOCUMENTS - 1))) + "\n"
                            + object("doc", finding.change())));
            for (int i = 0; i < 50; i++) compare("POST", SEARCH, finding.steadySearch());
        } finally {
            compare("DELETE", "", null);
        }
    }

    private void runRentals() throws Exception {
        var rentals = new RandomRentals(dice);
        ObjectNode settings = object("number_of_shards", dice.between(1, 3), "number_of_replicas", 0);
        compare("PUT", "", object("settings", settings, "mappings", Dice.json(RandomRentals.MAPPINGS)));
        try {
            bulk(IntStream.range(0, 3 * DOCUMENTS)
                    .mapToObj(n -> object("index", object("_id", "d" + n)) + "\n" + rentals.rental(n))
                    .toList());
            compare("GET", "/_mapping", null);
            for (int i = 0; i < 150; i++) compare("POST", SEARCH, rentals.scoredSearch());
            for (int round = 0; round < 3; round++) {
                bulk(dice.some(
                        40,
                        80,
                        () -> object("update", object("_id", "d" + dice.between(0, DOCUMENTS - 1))) + "\n"
                                + object("doc", rentals.change())));
                if (round == 2) compare("POST", "/_forcemerge?max_num_segments=1", null);
                for (int i = 0; i < 50; i++) compare("POST", SEARCH, rentals.unscoredSearch());
            }
        } finally {
            compare("DELETE", "", null);
        }
    }

    private String write() {
        int n = dice.between(0, DOCUMENTS - 1);
        ObjectNode target = object("_id", "d" + n);
        ObjectNode versioned = object(
                "_id", "d" + n, "version", dice.between(1, 4), "version_type", dice.pick("external", "external_gte"));
        return switch (dice.between(0, 5)) {
            case 0 -> object("delete", dice.pick(target, versioned)).toString();
            case 1 -> object("create", target) + "\n" + catalog.document(n);
            case 2 -> object("index", dice.pick(target, versioned)) + "\n" + catalog.document(n);
            default ->
                object("update", target) + "\n"
                        + object(
                                "doc",
                                object("n", n, "stock", dice.maybe(1, 2), "seller", dice.maybe(object("name", "zed"))),
                                "doc_as_upsert",
                                dice.maybe(true));
        };
    }

    private void bulk(List<String> operations) throws Exception {
        compare("POST", "/_bulk?refresh=true", String.join("\n", operations) + "\n");
    }

    /** The first page and the next. OpenSearch 3.5 gets to it by offset, as its search_after loses documents that lack a key. */
    private void pages(ObjectNode search) throws Exception {
        JsonNode hits = compare("POST", SEARCH, search).body().at("/hits/hits");
        if (hits.isEmpty() || search.has("collapse")) return;
        ObjectNode after = search.deepCopy()
                .put("from", 0)
                .set("search_after", hits.get(hits.size() - 1).get("sort"));
        ObjectNode skipping = search.deepCopy().put("from", search.path("from").asInt() + hits.size());
        judge("POST", SEARCH, after, send(sluice, "POST", SEARCH, after), send(openSearch, "POST", SEARCH, skipping));
    }

    private Reply compare(String method, String path, Object body) throws Exception {
        Reply ours = send(sluice, method, path, body);
        // OpenSearch 3.5 would make the empty buckets until its heap was full.
        if (ours.body().at("/error/type").asText().equals("too_many_buckets_exception")) return ours;
        judge(method, path, body, ours, send(openSearch, method, path, body));
        return ours;
    }

    private void judge(String method, String path, Object body, Reply ours, Reply theirs) {
        requests++;
        Optional<String> difference;
        if (ours.status() != theirs.status()) {
            difference = Optional.of("status: Sluice %d %s, OpenSearch %d %s"
                    .formatted(ours.status(), cause(ours), theirs.status(), cause(theirs)));
        } else if (ours.body().has("error")) {
            refusedByBoth++;
            difference = Answers.difference("error", cause(ours.body()), cause(theirs.body()));
        } else {
            difference = Answers.difference("", ours.body(), theirs.body());
        }
        difference.ifPresent(text -> differences.add(method + " " + index + path + "\n  " + text + "\n  " + body));
    }

    private static String cause(Reply reply) {
        return reply.body().has("error") ? Answers.shortened(cause(reply.body())) : "";
    }

    private static JsonNode cause(JsonNode body) {
        return body.at("/error/root_cause/0");
    }

    private Reply send(String url, String method, String path, Object body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + (path.startsWith(REINDEX) ? "" : index) + path))
                .timeout(Duration.ofMinutes(1))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body == null ? "" : body.toString()))
                .build();
        HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        return new Reply(response.statusCode(), Json.parse(response.body()));
    }
}
