package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.search.PlainSearch.Match;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A few terms lead search after search, with other filters and orders each time, so that much is kept beside their postings. Their
 * documents change meanwhile, and old points in time are searched after newer ones. {@code -Dbusy.seeds=N} runs more histories.
 */
class BusyTermsTest {
    private static final List<Integer> SHARDS = List.of(0, 1);
    private static final int ITEMS = 6_000;
    private static final String WHERE = "preference=_primary";

    private record PointInTime(String id, Map<String, List<Match>> matches) {}

    @TempDir
    Path root;

    private Random random;
    private RandomShop shop;
    private SearchRig rig;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("busy.seeds", 1));
    }

    @AfterEach
    void raiseThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void answersEqualThoseOfAPlainSearch(long seed) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        random = new Random(seed);
        shop = new RandomShop(random, ITEMS);
        try (SearchRig opened = new SearchRig(root, SHARDS.size())) {
            rig = opened;
            for (int id = 0; id < ITEMS; id++) put(id);
            List<PointInTime> past = new ArrayList<>();
            for (int round = 0; round < 8; round++) {
                // Old points in time still read the segments that this replaces.
                if (round == 5) rig.shards.getFirst().merge();
                rig.publish();
                PointInTime now = new PointInTime(openPointInTime(), new LinkedHashMap<>());
                past.add(now);
                for (int i = 0; i < 30; i++) {
                    String query = query();
                    now.matches().put(query, PlainSearch.matches(rig, SHARDS, SearchRig.json(query)));
                    // Some checkpoints are first searched after later ones.
                    if (round % 3 != 1) check(query, "", now.matches().get(query));
                    PointInTime then = pick(past.subList(0, Math.max(1, round)));
                    String old = pick(List.copyOf(then.matches().keySet()));
                    if (i % 3 == 0)
                        check(
                                old,
                                ",'pit':{'id':'%s'}".formatted(then.id()),
                                then.matches().get(old));
                }
                for (int left = pick(List.of(5, 40, 400)); left > 0; left--) change(random.nextInt(ITEMS));
                // The first hits are the likeliest to be wrongly kept or left out.
                for (List<Match> matches : now.matches().values()) {
                    if (!matches.isEmpty())
                        change(Integer.parseInt(pick(matches).id()));
                }
            }
        }
    }

    private String openPointInTime() {
        return rig.node("p")
                .request("create_pit", "keep_alive=5m&" + WHERE, "")
                .path("pit_id")
                .asText();
    }

    private void put(int id) throws IOException {
        String body = shop.words(random.nextInt(20) == 0 ? 45 : 1 + random.nextInt(4));
        shardOf(id).put("" + id, shop.item().replaceFirst("\\{", "{\"body\":\"" + body + "\","));
    }

    private RigShard shardOf(int id) {
        return rig.shards.get(id % SHARDS.size());
    }

    private void change(int id) throws IOException {
        switch (random.nextInt(6)) {
            case 0 -> put(id);
            case 1 -> shardOf(id).delete("" + id);
            case 2 -> shardOf(id).amend("" + id, "{\"sold\":" + random.nextBoolean() + "}");
            default -> shardOf(id).amend("" + id, "{\"price\":" + pick(List.of(0, 0.25, 30, 60.5, 99.75, 101)) + "}");
        }
    }

    private String query() {
        String text = pick(List.of(
                        "{'match':{'title':{'query':'%s','operator':'and'}}}",
                        "{'multi_match':{'query':'%s','fields':['title^3','body'],'operator':'and'}}",
                        "{'multi_match':{'query':'%s','fields':['title','body'],'operator':'and','type':'cross_fields'}}",
                        "{'multi_match':{'query':'%s','fields':['title^1.2','body']}}",
                        "{'multi_match':{'query':'%s','fields':['title^2','body'],'tie_breaker':0.4}}",
                        "{'match':{'title':{'query':'%s w41','minimum_should_match':2}}}",
                        "{'bool':{'must':{'term':{'title':'w30'}},'should':{'match':{'body':'%s'}}}}",
                        "{'match_phrase':{'title':'%s w0'}}",
                        "{'match_phrase':{'body':{'query':'w0 %s','boost':1.7}}}",
                        "{'match_phrase':{'title':'w1 w0'}}",
                        "{'match_phrase':{'body':'w0 w0'}}",
                        "{'multi_match':{'query':'w1 %s','fields':['title','body^2'],'type':'phrase'}}",
                        "{'match':{'title':{'query':'%s','operator':'and','fuzziness':1,'prefix_length':2}}}",
                        "{'bool':{'filter':{'term':{'tags':'t3'}},'should':{'match':{'title':'%s'}}}}",
                        "{'bool':{'filter':{'term':{'tags':'t3'}}}}",
                        "{'bool':{'filter':{'terms':{'tags':['t3','t4']}}}}"))
                .formatted(Stream.generate(() -> pick(List.of("w2", "w14", "w30", "w30", "w45", "w52")))
                        .limit(pick(List.of(1, 1, 2, 2, 3)))
                        .collect(Collectors.joining(" ")));
        String query = "{'bool':{'must':%s,'filter':[%s],'must_not':[%s]}}"
                .formatted(text, filters(random.nextInt(3)), filters(random.nextInt(4) / 3));
        if (random.nextInt(4) > 0) return query;
        return "{'function_score':{'query':%s,'boost_mode':'%s','field_value_factor':{'field':'%s','missing':%d,'modifier':'%s'}}}"
                .formatted(
                        query,
                        pick(List.of("multiply", "multiply", "sum")),
                        pick(List.of("price", "price", "weight")),
                        pick(List.of(0, 1, 200)),
                        pick(List.of("none", "log2p", "square")));
    }

    private String filters(int count) {
        return Stream.generate(() -> pick(List.of(
                        "{'term':{'sold':true}}",
                        "{'term':{'sold':false}}",
                        "{'range':{'price':{'gte':20}}}",
                        "{'range':{'price':{'gt':%d,'lte':%d}}}".formatted(random.nextInt(50), 40 + random.nextInt(70)),
                        "{'range':{'weight':{'lt':0.%d}}}".formatted(3 + random.nextInt(7)),
                        "{'range':{'sizes':{'gte':3}}}",
                        "{'terms':{'brand':['acme','bolt','zed']}}",
                        "{'term':{'title':'w0'}}",
                        "{'exists':{'field':'price'}}",
                        "{'bool':{'should':[{'term':{'sold':true}},{'range':{'price':{'lt':31}}}]}}")))
                .limit(count)
                .collect(Collectors.joining(","));
    }

    private void check(String query, String pointInTime, List<Match> matches) {
        List<Order> keys = Order.keys();
        for (Order first : List.of(keys.getFirst(), pick(keys.subList(2, 5)), Order.byOneKey(random))) {
            Order second = pick(keys.subList(2, 4));
            Order both = new Order(
                    "[%s,%s]".formatted(first.json(), second.json()),
                    first.comparator().thenComparing(second.comparator()));
            checkTwoPages(query, pointInTime, pick(List.of(first, both)), matches);
        }
        checkTwoPages(query, pointInTime, new Order("[]", keys.getFirst().comparator()), matches);
    }

    private void checkTwoPages(String query, String pointInTime, Order order, List<Match> matches) {
        int size = pick(List.of(1, 3, 12));
        int limit = pick(List.of(0, 20, 100_000));
        String body = "{'query':%s,'sort':%s,'size':%d,'track_total_hits':%d,'_source':false%s%s"
                .formatted(
                        query,
                        order.json(),
                        size,
                        limit,
                        pointInTime,
                        pick(List.of("", "", ",'aggs':{'all':{'value_count':{'field':'sold'}}}")));
        String where = pointInTime.isEmpty() ? WHERE : "";
        List<Match> ranked = matches.stream().sorted(order.comparator()).toList();
        JsonNode answer = rig.node("p").search(where, body + "}");
        assertThat(SearchRig.ids(answer)).as(body).isEqualTo(ids(ranked.stream().limit(size)));
        assertThat(answer.at("/hits/total/value").asInt(-1)).as(body).isEqualTo(Math.min(limit, matches.size()));
        if (answer.has("aggregations"))
            assertThat(answer.at("/aggregations/all/value").asInt()).as(body).isEqualTo(matches.size());
        if (ranked.size() < size) return;
        JsonNode lastHit = answer.at("/hits/hits/" + (size - 1));
        Match last = ranked.get(size - 1);
        if (!lastHit.has("sort")) {
            assertThat(lastHit.path("_score").floatValue()).as(body).isEqualTo(last.score());
            return;
        }
        String next = body + ",'search_after':" + lastHit.path("sort") + "}";
        assertThat(SearchRig.ids(rig.node("p").search(where, next)))
                .as(next)
                .isEqualTo(ids(ranked.stream()
                        .filter(match -> order.comparator().compare(match, last) > 0)
                        .limit(size)));
    }

    private static List<String> ids(Stream<Match> matches) {
        return matches.map(Match::id).toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
