package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same searches come at each checkpoint while their matches fall through the limit and rise again. */
class TotalsTest {
    private static final int ITEMS = 3_000;
    private static final List<Integer> LIMITS = List.of(150, 400, 1_000);

    private final Random random = new Random(Long.getLong("search.seed", 1));

    /** A point in time, with each query's matches then. */
    private record Moment(String id, List<Integer> matches) {}

    @BeforeEach
    void lowerThresholds() {
        System.setProperty(Thresholds.EAGER, "true");
    }

    @AfterEach
    void restoreThresholds() {
        System.clearProperty(Thresholds.EAGER);
    }

    @Test
    void totalsAreThoseOfAPlainSearchNowAndAtEarlierMoments(@TempDir Path root) throws IOException {
        RandomShop shop = new RandomShop(random, ITEMS);
        List<String> queries = IntStream.range(0, 64).mapToObj(_ -> query(shop)).toList();
        List<Moment> moments = new ArrayList<>();
        try (SearchRig rig = new SearchRig(root, 1)) {
            RigShard shard = rig.shards.getFirst();
            RigNode node = rig.node("p");
            for (int id = 0; id < ITEMS; id++) shard.put("" + id, shop.item());
            for (int round = 0; round < 24; round++) {
                rig.publish();
                List<Integer> matches = new ArrayList<>();
                for (String query : queries)
                    matches.add(PlainSearch.matches(rig, List.of(0), SearchRig.json(query))
                            .size());
                JsonNode opened = node.request("create_pit", "preference=_primary&keep_alive=5m", "");
                moments.add(new Moment(opened.path("pit_id").asText(), matches));
                // Half are first asked after some deletes, and then of moments before those.
                List<String> asked = queries.subList(0, round < 5 ? queries.size() / 2 : queries.size());
                check(node, asked, moments.getLast());
                if (round % 3 == 2) check(node, asked, moments.get(random.nextInt(round)));
                change(shard, shop, round);
                if (round == 15) shard.merge();
            }
        }
    }

    /** Rounds of one kind of change each, so that a count which overlooks that kind is wrong. */
    private void change(RigShard shard, RandomShop shop, int round) throws IOException {
        for (int i = 0; i < 300; i++) {
            String id = "" + random.nextInt(ITEMS);
            switch (round / 3 % 4) {
                case 0 -> shard.amend(id, "{\"price\":200,\"sold\":true}");
                case 1 -> shard.delete(id);
                case 2 -> shard.amend(id, "{\"price\":1,\"sold\":false}");
                default -> shard.put(id, shop.item());
            }
        }
    }

    private String query(RandomShop shop) {
        String words = pick(
                "{'match':{'title':'%s'}}".formatted(shop.words(1 + random.nextInt(2))),
                "{'match':{'title':{'query':'w0 %s','operator':'and'}}}".formatted(shop.words(1)),
                "{'match_phrase':{'title':'w0 w1'}}",
                "{'match':{'title':'w%d'}}".formatted(30 + random.nextInt(20)),
                "{'match_all':{}}");
        String rest = pick(
                "'filter':[]",
                "'filter':{'range':{'price':{'lt':%d}}}".formatted(20 + random.nextInt(80)),
                "'must_not':{'term':{'sold':true}}",
                "'must_not':{'term':{'brand':'acme'}},'filter':{'range':{'price':{'lt':90}}}");
        return "{'bool':{'must':%s,%s}}".formatted(words, rest);
    }

    private static void check(RigNode node, List<String> queries, Moment moment) {
        for (int i = 0; i < queries.size(); i++) {
            int matches = moment.matches().get(i);
            int limit = LIMITS.get(i % LIMITS.size());
            // With a hit to find, few matches are listed, and that list is what is kept.
            String body = "{'query':%s,'size':%d,'track_total_hits':%d,'pit':{'id':'%s'}}"
                    .formatted(queries.get(i), i % 8 < 3 ? 1 : 0, limit, moment.id());
            JsonNode total = node.search("", body).at("/hits/total");
            assertThat(total.path("value").asInt()).as(body).isEqualTo(Math.min(limit, matches));
            assertThat(total.path("relation").asText()).as(body).isEqualTo(matches > limit ? "gte" : "eq");
        }
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
