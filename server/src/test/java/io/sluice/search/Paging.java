package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.search.PlainSearch.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Pages through a search in each way that the API has, and checks that it shows every match once and in order. */
record Paging(SearchRig rig, Random random) {
    void checkSearchAfter(RigNode node, String where, String query, List<Match> matches) {
        checkSearchAfter(node, where, query, Order.byOneKey(random), matches);
    }

    void checkSearchAfter(RigNode node, String where, String query, Order order, List<Match> matches) {
        String body = "{'query':%s,'sort':[%s,'_id']".formatted(query, order.json());
        assertThat(pageThrough(node, where, body, matches.size()))
                .as(body)
                .isEqualTo(matches.stream()
                        .sorted(order.comparator().thenComparing(Match::id))
                        .map(Match::id)
                        .toList());
    }

    void checkPointInTime(RigNode node, String where, String query, List<Match> matches) {
        String id = node.request("create_pit", where + "&keep_alive=1m", "")
                .path("pit_id")
                .asText();
        Order first = Order.byOneKey(random);
        Order order = pick(List.of(
                new Order("'_shard_doc'", (_, _) -> 0), new Order(first.json() + ",'_shard_doc'", first.comparator())));
        String body = "{'query':%s,'pit':{'id':'%s'},'sort':[%s]".formatted(query, id, order.json());
        assertThat(pageThrough(node, "", body, matches.size()))
                .as(body)
                .isEqualTo(matches.stream()
                        .sorted(order.comparator())
                        .map(Match::id)
                        .toList());
    }

    private static List<String> pageThrough(RigNode node, String where, String openBody, int expected) {
        String body = openBody + ",'track_total_hits':false,'size':" + (1 + expected / 5);
        List<String> seen = new ArrayList<>();
        JsonNode page = node.search(where, body + "}");
        while (!SearchRig.ids(page).isEmpty() && seen.size() <= expected) {
            seen.addAll(SearchRig.ids(page));
            page = node.search(
                    where,
                    body + ",'search_after':"
                            + page.at("/hits/hits/" + (SearchRig.ids(page).size() - 1) + "/sort") + "}");
        }
        return seen;
    }

    void checkScroll(RigNode node, String where, String query, List<Match> matches) {
        checkScroll(node, where, query, Order.random(random), matches);
    }

    void checkScroll(RigNode node, String where, String query, Order order, List<Match> matches) {
        String body = "{'query':%s,'sort':%s,'size':%d}".formatted(query, order.json(), 1 + matches.size() / 6);
        List<String> seen = new ArrayList<>();
        JsonNode page = node.search(where + "&scroll=1m", body);
        String id = page.path("_scroll_id").asText();
        while (!SearchRig.ids(page).isEmpty() && seen.size() <= matches.size()) {
            seen.addAll(SearchRig.ids(page));
            page = pick(rig.nodes())
                    .request("scroll", "scroll_id=" + page.path("_scroll_id").asText(), "");
            assertThat(page.at("/hits/total/value").asInt(-1)).as("%s", page).isEqualTo(matches.size());
        }
        assertThat(seen)
                .as(body)
                .isEqualTo(matches.stream()
                        .sorted(order.comparator())
                        .map(Match::id)
                        .toList());
        assertThat(node.request("clear_scroll", "scroll_id=" + id, "")
                        .path("num_freed")
                        .asInt())
                .isOne();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
