package io.sluice.query;

import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** {@link WordRules} with a running OpenSearch for reference. It creates and deletes indices named {@code word-rules-SEED}. */
record WordRulesOnOpenSearch(HttpClient http, String address) {
    /** Takes OpenSearch's address, the first seed and the number of seeds. */
    public static void main(String[] args) throws IOException, InterruptedException {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var comparison = new WordRulesOnOpenSearch(http, args[0]);
            int first = Integer.parseInt(args[1]);
            int compared = 0;
            for (int seed = first; seed < first + Integer.parseInt(args[2]); seed++) compared += comparison.run(seed);
            System.out.println(compared + " queries compared");
        }
    }

    /** Prints the first breach of each query, and tells how many queries OpenSearch answered. */
    private int run(int seed) throws IOException, InterruptedException {
        var rules = new WordRules(new RandomShop(seed));
        RandomShop shop = rules.shop;
        String index = "/word-rules-" + seed;
        JsonNode settings = shop.settings(shop.indexing, shop.searching).put("number_of_replicas", 0);
        if (call(
                        "PUT",
                        index,
                        object("settings", settings, "mappings", RandomShop.MAPPING)
                                .toString())
                .has("error")) return 0;
        var bulk = new StringBuilder();
        for (int n = 0; n < shop.products.size(); n++)
            bulk.append(object("index", object("_id", "d" + n)))
                    .append('\n')
                    .append(shop.products.get(n))
                    .append('\n');
        boolean stored = !call("POST", index + "/_bulk?refresh=true", bulk.toString())
                .path("errors")
                .asBoolean();
        int compared = 0;
        for (WordRules.Kind kind : stored ? rules.kinds() : List.<WordRules.Kind>of()) {
            JsonNode answer = call(
                    "POST",
                    index + "/_search",
                    object("size", 100, "query", kind.query()).toString());
            if (answer.has("error")) continue;
            compared++;
            Set<String> hits = answer.at("/hits/hits")
                    .valueStream()
                    .map(hit -> hit.get("_id").asText())
                    .collect(Collectors.toSet());
            try {
                rules.breaches(kind, hits).stream()
                        .limit(1)
                        .forEach(breach -> System.out.println(seed + ": " + breach));
            } catch (SluiceException e) {
                System.out.println(seed + ": " + kind.query() + " is refused in " + shop + ": " + e.getMessage());
            }
        }
        call("DELETE", index, "");
        return compared;
    }

    private JsonNode call(String method, String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(address + path))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return Json.parse(
                http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body());
    }
}
