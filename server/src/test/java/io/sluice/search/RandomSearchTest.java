package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.search.PlainSearch.Match;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random searches between random updates and deletes. Whatever is cached, skipped or merged, the answer must be the plain one. */
class RandomSearchTest {
    private static final int SHARDS = 4;
    private static final int ITEMS = 9_000;

    @TempDir
    Path root;

    private Random random;
    private RandomShop shop;
    private SearchRig rig;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void answersEqualThoseOfAPlainSearch(long seed) throws IOException {
        seed(seed);
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < ITEMS; id++) rig.shards.get(id % SHARDS).put("" + id, shop.item());
            // Few enough that each comes back on later checkpoints, when the caches hold its past.
            List<String> queries = Stream.concat(
                            Stream.generate(() -> shop.query(2)).limit(10),
                            Stream.generate(shop::narrowQuery).limit(10))
                    .toList();
            for (int round = 0; round < 8; round++) {
                rig.publish();
                for (String query : queries) check(query);
                for (int change = 0; change < 150; change++) {
                    int id = random.nextInt(ITEMS);
                    if (random.nextInt(3) == 0) rig.shards.get(id % SHARDS).delete("" + id);
                    else rig.shards.get(id % SHARDS).put("" + id, shop.item());
                }
                amendSome();
            }
        }
    }

    @Test
    void soDoThoseOfThePathsForLargeShards() throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        try {
            answersEqualThoseOfAPlainSearch(6);
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    /** Phrases, fuzzy words, optional boosts and functions, which are found in passes as plain words are. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoThoseOfRankedSearches(boolean eager) throws IOException {
        seed(Long.getLong("search.seed", 7) + (eager ? 1 : 0));
        System.setProperty(Thresholds.EAGER, String.valueOf(eager));
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int round = 0; round < 4; round++) {
                for (int i = 0; i < ITEMS / 3; i++) {
                    int id = random.nextInt(ITEMS);
                    rig.shards.get(id % SHARDS).put("" + id, shop.item());
                }
                amendSome();
                rig.publish();
                for (int i = 0; i < 60; i++) checkFirstPages(shop.rankedQuery());
            }
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    /** Each is first read from the files, and comes back when its postings are in memory and its documents have changed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoThoseOfASearchBox(boolean eager) throws IOException {
        seed(Long.getLong("search.seed", 13) + (eager ? 1 : 0));
        System.setProperty(Thresholds.EAGER, String.valueOf(eager));
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < ITEMS; id++) rig.shards.get(id % SHARDS).put("" + id, shop.item());
            List<String> queries =
                    Stream.generate(shop::searchBoxQuery).limit(24).toList();
            for (int round = 0; round < 3; round++) {
                rig.publish();
                for (String query : queries) {
                    // Paging through all the matches is slow, so each query does that in one round.
                    if (queries.indexOf(query) % 3 == round) check(query);
                    checkFirstPages(query);
                    checkFacetsBesideAPostFilter(query);
                }
                for (int change = 0; change < 300; change++) {
                    int id = random.nextInt(ITEMS);
                    if (random.nextBoolean()) rig.shards.get(id % SHARDS).delete("" + id);
                    else rig.shards.get(id % SHARDS).put("" + id, shop.item());
                }
                amendSome();
            }
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    /** One list of matches serves the facets, and what the filter leaves of it the hits and the total. */
    private void checkFacetsBesideAPostFilter(String query) throws IOException {
        List<Match> all = PlainSearch.matches(rig, List.of(0, 1, 2, 3), SearchRig.json(query));
        Order order = Order.random(random);
        List<String> unsold = all.stream()
                .filter(match -> !match.source().path("sold").asBoolean())
                .sorted(order.comparator())
                .map(Match::id)
                .toList();
        String body =
                "{'query':%s,'sort':%s,'size':24,'track_total_hits':true,'post_filter':{'term':{'sold':false}},%s}"
                        .formatted(query, order.json(), "'aggs':{'flags':{'value_count':{'field':'sold'}}}");
        JsonNode answer = pick(rig.nodes()).search("", body);
        assertThat(answer.at("/aggregations/flags/value").asInt()).as(body).isEqualTo(all.size());
        assertThat(answer.at("/hits/total/value").asInt()).as(body).isEqualTo(unsold.size());
        assertThat(SearchRig.ids(answer))
                .as(body)
                .isEqualTo(unsold.stream().limit(24).toList());
    }

    /** Nothing but amendments comes between a search and its return, so all that it kept is of the same segments. */
    @Test
    void soDoThoseThatComeAgainAfterAmendments() throws IOException {
        seed(Long.getLong("search.seed", 9));
        System.setProperty(Thresholds.EAGER, "true");
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < ITEMS; id++) rig.shards.get(id % SHARDS).put("" + id, shop.item());
            List<String> queries = Stream.concat(
                            Stream.generate(shop::flaggedQuery).limit(12),
                            Stream.generate(shop::rankedQuery).limit(12))
                    .toList();
            for (int round = 0; round < 4; round++) {
                rig.publish();
                for (String query : queries) checkFirstPages(query);
                for (int i = 0; i < 5; i++) amendSome();
            }
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    /** The first page of a paging, its later pages and its total each come by another path. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoWholePagingsByScore(boolean withMinimum) throws IOException {
        seed(Long.getLong("search.seed", 11));
        System.setProperty(Thresholds.EAGER, "true");
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < ITEMS / 3; id++) rig.shards.get(id % SHARDS).put("" + id, shop.item());
            rig.publish();
            Paging paging = new Paging(rig, random);
            Order byScore = Order.keys().getFirst();
            for (int i = 0; i < 25; i++) {
                String query = withMinimum ? shop.queryWithMinimum() : shop.recurringQuery();
                check(query);
                List<Match> matches = PlainSearch.matches(rig, List.of(0, 1, 2, 3), SearchRig.json(query));
                paging.checkSearchAfter(pick(rig.nodes()), "", query, byScore, matches);
                paging.checkScroll(pick(rig.nodes()), "", query, new Order("[]", byScore.comparator()), matches);
            }
        } finally {
            System.clearProperty(Thresholds.EAGER);
        }
    }

    /** Whichever of two clauses comes first, each keeps its own statistics. */
    @Test
    void aWordAcrossFieldsIsNotTakenForTheSameWordInOne() throws IOException {
        try (SearchRig opened = new SearchRig(root, 1)) {
            opened.load("{'title':'oak'}", "{'title':'elm','body':'oak'}", "{'title':'ash','body':'oak'}");
            String across =
                    "{'multi_match':{'query':'oak','fields':['title','body'],'type':'cross_fields','tie_breaker':1}}";
            String inOne = "{'match':{'title':'oak'}}";
            Function<String, Float> score = query -> opened.node("client")
                    .search("", "{'query':" + query + ",'post_filter':{'ids':{'values':['0']}}}")
                    .at("/hits/hits/0/_score")
                    .floatValue();
            for (String both : List.of(across + "," + inOne, inOne + "," + across))
                assertThat(score.apply("{'dis_max':{'tie_breaker':1,'queries':[" + both + "]}}"))
                        .isEqualTo(score.apply(across) + score.apply(inOne));
        }
    }

    /** The word is rare in titles, but across the fields it scores as if it were as common there as in bodies. */
    @Test
    void aWordScoresOneWayAcrossFieldsAndAnotherInOne() throws IOException {
        try (SearchRig opened = new SearchRig(root, 1)) {
            opened.load(IntStream.range(0, 60)
                    .mapToObj(id -> "{'title':'%s','body':'%s'}"
                            .formatted(id % 11 == 0 ? "oak" : "pine", id % 3 == 0 ? "new" : "oak"))
                    .toArray(String[]::new));
            String query = "{'bool':{'should':{'match':{'title':'oak'}},"
                    + "'must':{'multi_match':{'query':'oak','fields':['title','body'],'type':'cross_fields'}}}}";
            float best = PlainSearch.matches(opened, List.of(0), SearchRig.json(query)).stream()
                    .map(Match::score)
                    .max(Float::compare)
                    .orElseThrow();
            JsonNode answer = opened.node("client").search("", "{'query':" + query + "}");
            assertThat(answer.at("/hits/hits/0/_score").floatValue()).isEqualTo(best);
        }
    }

    private void checkFirstPages(String query) throws IOException {
        List<Match> matches = PlainSearch.matches(rig, List.of(0, 1, 2, 3), SearchRig.json(query));
        Order byScore = new Order("[]", Order.keys().getFirst().comparator());
        Order second = Order.byOneKey(random);
        Order withTieBreaker = new Order(
                "['_score'," + second.json() + "]", byScore.comparator().thenComparing(second.comparator()));
        RigNode node = pick(rig.nodes());
        for (Order order : List.of(byScore, byScore, withTieBreaker)) checkPage(node, "", query, order, matches);
        checkCollapse(node, "", query, pick(List.of(byScore, withTieBreaker, second)), matches);
    }

    /** The term is too common for a shortlist in the first shard, and rare in the others. */
    @Test
    void listedAndScannedShardsShareOneCollector() throws IOException {
        seed(3);
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int id = 0; id < 18_000; id++) {
                ObjectNode item = (ObjectNode) Json.parse(shop.item().getBytes(StandardCharsets.UTF_8));
                rig.shards
                        .get(id < 17_000 ? 0 : id % SHARDS)
                        .put("" + id, item.put("sold", true).toString());
            }
            rig.publish();
            for (int i = 0; i < 6; i++)
                check("{'bool':{'must':%s,'filter':{'term':{'sold':true}}}}".formatted(shop.query(0)));
        }
    }

    /** Such ranges are checked against values in memory, unless a document has several. */
    @Test
    void wordsWithinRangesEqualAPlainSearch() throws IOException {
        seed(5);
        try (SearchRig opened = new SearchRig(root, SHARDS)) {
            rig = opened;
            for (int round = 0; round < 4; round++) {
                for (int i = 0; i < ITEMS / 2; i++) {
                    int id = random.nextInt(ITEMS);
                    rig.shards.get(id % SHARDS).put("" + id, shop.item());
                }
                amendSome();
                rig.publish();
                for (String range : List.of("'price':{'lte':30}", "'weight':{'gt':1}", "'sizes':{'gte':4}")) {
                    check("{'bool':{'must':%s,'filter':{'range':{%s}}}}".formatted(shop.query(1), range));
                    check("{'bool':{'must':%s,'filter':[{'range':{%s}},{'range':{'price':{'gt':5}}}]}}"
                            .formatted(shop.query(0), range));
                }
            }
        }
    }

    /** Lucene counts a term from its statistics, which it finds by a segment's number in the shard. */
    @Test
    void aCommonTermIsCountedInEachShardOfANode() throws IOException {
        try (SearchRig opened = new SearchRig(root, 2)) {
            for (int id = 0; id < 17_000; id++) opened.shards.get(0).put("" + id, "{\"sold\":true}");
            for (int id = 0; id < 18_000; id++) opened.shards.get(1).put("" + id, "{\"sold\":" + (id >= 500) + "}");
            opened.publish();
            JsonNode answer =
                    opened.node("p").request("count", "preference=_primary", "{'query':{'term':{'sold':true}}}");
            assertThat(answer.path("count").asInt()).isEqualTo(34_500);
        }
    }

    /** The comparison with OpenSearch cannot judge this, since OpenSearch skips values here. */
    @Test
    void aScaledFloatSortsByItsValue() throws IOException {
        List<Integer> cents =
                new ArrayList<>(IntStream.range(-3_000, 3_000).boxed().toList());
        Collections.shuffle(cents, new Random(4));
        try (SearchRig opened = new SearchRig(root, 2)) {
            for (int cost : cents) opened.shards.get(cost & 1).put("" + cost, "{\"cost\":" + cost / 100.0 + "}");
            opened.shards.getFirst().put("none", "{}");
            opened.publish();
            Function<String, List<String>> top = rest ->
                    SearchRig.ids(opened.node("client").search("", "{'size':3,'track_total_hits':false," + rest + "}"));
            assertThat(top.apply("'sort':{'cost':'desc'}")).containsExactly("2999", "2998", "2997");
            assertThat(top.apply("'sort':{'cost':{'missing':'_first'}}")).containsExactly("none", "-3000", "-2999");
            assertThat(top.apply("'sort':{'cost':'desc'},'search_after':[0.01]"))
                    .containsExactly("0", "-1", "-2");
        }
    }

    private void seed(long seed) {
        random = new Random(seed);
        shop = new RandomShop(random, ITEMS);
    }

    private void check(String query) throws IOException {
        List<Integer> shards = pick(List.of(List.of(0, 1, 2, 3), List.of(0, 1, 2, 3), List.of(0, 2), List.of(1)));
        String where =
                "preference=_shards:" + shards.stream().map(String::valueOf).collect(Collectors.joining(","))
                        + pick(List.of("", "", "|_primary"));
        List<Match> matches = PlainSearch.matches(rig, shards, SearchRig.json(query));
        RigNode node = pick(rig.nodes());
        for (int i = 0; i < 4; i++) checkPage(node, where, query, Order.random(random), matches);
        TagFacets.check(node, where, query, matches);
        checkCollapse(node, where, query, Order.random(random), matches);
        Paging paging = new Paging(rig, random);
        paging.checkSearchAfter(node, where, query, matches);
        paging.checkPointInTime(node, where, query, matches);
        if (random.nextInt(3) == 0) paging.checkScroll(node, where, query, matches);
        assertThat(node.request("count", where, "{'query':" + query + "}")
                        .path("count")
                        .asInt())
                .isEqualTo(matches.size());
    }

    private void checkPage(RigNode node, String where, String query, Order order, List<Match> all) {
        int from = pick(List.of(0, 0, 7, 90));
        int size = pick(List.of(0, 1, 10, 40));
        int limit = pick(List.of(0, 50, 1_000, 100_000));
        boolean unsoldOnly = random.nextInt(4) == 0;
        float minScore = all.isEmpty() || random.nextInt(4) > 0 ? 0 : pick(all).score();
        List<Match> matches = all.stream()
                .filter(match -> match.score() >= minScore
                        && !(unsoldOnly && match.source().path("sold").asBoolean()))
                .sorted(order.comparator())
                .toList();
        String body = "{'query':%s,'sort':%s,'from':%d,'size':%d,'track_total_hits':%d,'track_scores':true%s%s}"
                .formatted(
                        query,
                        order.json(),
                        from,
                        size,
                        limit,
                        unsoldOnly ? ",'post_filter':{'term':{'sold':false}}" : "",
                        minScore > 0 ? ",'min_score':" + minScore : "");
        List<Match> page = matches.stream().skip(from).limit(size).toList();
        for (int repeat = 0; repeat < 3; repeat++) {
            JsonNode hits = node.search(where, body).path("hits");
            assertThat(hits.at("/total/value").asInt()).as(body).isEqualTo(Math.min(limit, matches.size()));
            assertThat(hits.at("/total/relation").asText()).as(body).isEqualTo(matches.size() > limit ? "gte" : "eq");
            assertThat(hits.path("hits")
                            .valueStream()
                            .map(hit -> List.of(
                                    hit.path("_id").asText(), hit.path("_score").floatValue(), hit.path("_source")))
                            .toList())
                    .as(body)
                    .isEqualTo(page.stream()
                            .map(match -> List.of(match.id(), match.score(), match.source()))
                            .toList());
            if (size > 0)
                assertThat(hits.path("max_score").floatValue())
                        .as(body)
                        .isEqualTo(matches.stream()
                                .map(Match::score)
                                .max(Float::compare)
                                .orElse(0f));
        }
    }

    private void checkCollapse(RigNode node, String where, String query, Order order, List<Match> matches) {
        Set<JsonNode> seen = new HashSet<>();
        String body =
                "{'query':%s,'sort':%s,'from':1,'size':5,'collapse':{'field':'brand'}}".formatted(query, order.json());
        assertThat(SearchRig.ids(node.search(where, body)))
                .as(body)
                .isEqualTo(matches.stream()
                        .sorted(order.comparator())
                        .filter(match -> seen.add(match.source().path("brand")))
                        .skip(1)
                        .limit(5)
                        .map(Match::id)
                        .toList());
    }

    private void amendSome() throws IOException {
        for (int change = 0; change < 600; change++) {
            int id = random.nextInt(ITEMS);
            ObjectNode changes = random.nextInt(4) == 0
                    ? Json.object().put("sold", random.nextBoolean())
                    : Json.object().put("price", random.nextInt(440) / 4.0);
            rig.shards.get(id % SHARDS).amend("" + id, changes.toString());
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
