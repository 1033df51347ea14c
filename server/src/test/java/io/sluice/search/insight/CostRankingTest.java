package io.sluice.search.insight;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.load.Caller;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CostRankingTest {
    private static final long MILLI = 1_000_000;

    static SearchContext task(Caller caller, String body) {
        return new SearchContext(
                new SearchBody(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8)),
                0,
                0,
                false,
                null,
                null,
                false,
                caller);
    }

    @Test
    void manyCheapCallsAndAFewCostlyOnesAreEachCountedAtTheirCostAndShownOnlyToTheirUser() {
        CostRanking ranking = new CostRanking();
        Random random = new Random(1);
        SearchContext cheap = task(new Caller("shop", "a", ""), "{'query':{'match':{'title':'red'}}}");
        SearchContext costly = task(new Caller("lab", "b", "ranking"), "{'query':{'wildcard':{'title':'*a*'}}}");
        long now = 0;
        for (int i = 0; i < 200_000; i++, now += MILLI / 5) {
            ranking.onEnded(cheap, MILLI / 5, now, random.nextDouble());
            if (i % 1_000 == 0) ranking.onEnded(costly, 600 * MILLI, now, random.nextDouble());
        }
        JsonNode all = ranking.costliest(null, now);
        assertThat(all.path("shapes").findValuesAsText("shape"))
                .containsExactly("query(wildcard(title))", "query(match(title))");
        assertThat(all.at("/opaque_ids/0/cores").asDouble()).isBetween(2.9, 3.1);
        assertThat(all.at("/clients/1/cores").asDouble()).isBetween(0.85, 1.15);
        assertThat(CostRanking.merge(List.of(all, all)).at("/clients/0/cores").asDouble())
                .isBetween(5.8, 6.2);
        assertThat(ranking.costliest("shop", now).toString())
                .contains("match")
                .doesNotContain("lab", "ranking", "wildcard");
        assertThat(ranking.costliest(null, now + 31_000 * MILLI).path("clients"))
                .isEmpty();
    }

    @Test
    void aShapeKeepsFieldsAndDropsValuesAndRepeats() {
        SearchContext task = task(
                Caller.NONE,
                "{'sort':['price'],'query':{'bool':{'should':[{'term':{'tag':'x'}},{'term':{'tag':'y'}}]}}}");
        assertThat(QueryShape.of(task.body().bytes())).isEqualTo("query(bool(should(term(tag)))), sort(price)");
    }
}
