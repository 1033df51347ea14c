package io.sluice.search.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryLedger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class SearchBodiesTest {
    private static final List<String> QUERIES = List.of(
            "{'match':{'title':'rød }{ kettle'}}",
            " { 'bool' : {'filter':[{'term':{'seller':'a'}},{'range':{'price':{'lt':1.50}}}]} } ",
            "{'term':{'_index':'items'}}",
            "{'term':{'seller':{'value':'a','_name':'own'}}}",
            "{'term':{'seller':'a','seller':'b'}}",
            "{'bool':{'must':[],'must':{}}}",
            "{'terms':{'seller':{'index':'lists','id':'1','path':'sellers'}}}",
            "{'script':{'script':{'id':'cheap'}}}",
            "{'nested':{'path':'offers','query':{'term':{'offers.size':'M'}},'inner_hits':{}}}",
            "{'nested':{'path':'offers','query':{'terms':{'size':{'path':'sizes','index':'lists','id':'3'}}}}}",
            "{'hybrid':{'queries':[{'match_all':{}}]}}",
            "{'a':".repeat(99) + "1" + "}".repeat(99),
            "{'a':".repeat(100) + "1" + "}".repeat(100),
            "{}",
            "[]",
            "null");

    private static final List<String> OPTIONS = List.of(
            "'size':3",
            "'from':24",
            "'min_score':2",
            "'profile':true",
            "'_source':['title']",
            "'sort':[{'price':'asc'}]",
            "'aggs':{'query':{'terms':{'field':'brand','include':'a.*'}}}",
            "'post_filter':{'terms':{'brand':{'index':'lists','id':'2','path':'brands'}}}",
            "'script_fields':{'net':{'script':{'id':'net'}}}",
            "'rescore':{'query':{'rescore_query':{'term':{'_index':'items'}}}}",
            "'query':{}");

    private static final String SLIPS = "{}[],:' x\0";

    private final SearchBodies bodies = new SearchBodies(new MemoryLedger(1 << 30));
    private final Random random = new Random(1);

    @Test
    void searchesThatDifferOnlyInTheirQueriesShareTheRest() {
        List<SearchBody> parsed = new ArrayList<>();
        for (String word : List.of("pot", "pan", "kettle")) {
            String text = "{'size':5,'query':{'match':{'title':'" + word + "'}},'aggs':{'a':{'max':{'field':'n'}}}}";
            parsed.add(bodies.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
        }
        assertThat(parsed.get(2).aggregations()).isSameAs(parsed.get(1).aggregations());
        assertThat(parsed.get(2).request().query()).hasToString("{\"match\":{\"title\":\"kettle\"}}");
    }

    @Test
    void aBodyMeansTheSameInAFrameAsWholeAndIsRefusedAlike() {
        int accepted = 0;
        for (int i = 0; i < 10_000; i++) {
            String text = nearlyABody();
            byte[] bytes = text.getBytes(random.nextInt(20) == 0 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
            Object expected = meaningOf(() -> new SearchBody(bytes));
            assertThat(meaningOf(() -> bodies.parse(bytes))).as(text).isEqualTo(expected);
            if (expected instanceof List) accepted++;
        }
        assertThat(accepted).isBetween(3_000, 8_000);
    }

    private String nearlyABody() {
        List<String> members = new ArrayList<>(List.of("'query':" + QUERIES.get(random.nextInt(QUERIES.size()))));
        OPTIONS.stream().filter(_ -> random.nextInt(6) == 0).forEach(members::add);
        Collections.shuffle(members, random);
        var text = new StringBuilder("{" + String.join(",", members) + "}");
        if (random.nextInt(10) == 0) text.insert(0, '\uFEFF');
        if (random.nextInt(8) == 0)
            text.insert(random.nextInt(text.length() + 1), SLIPS.charAt(random.nextInt(SLIPS.length())));
        return text.toString().replace('\'', '"');
    }

    private static Object meaningOf(Supplier<SearchBody> parsing) {
        try {
            SearchBody body = parsing.get();
            return List.of(
                    body,
                    body.request(),
                    body.aggregations().text(),
                    body.aggregatedFields(),
                    body.lookups(),
                    body.usesStoredScripts(),
                    body.namesIndexField(),
                    body.profiled(),
                    body.memoryBytes(),
                    body.forFetching());
        } catch (SluiceException e) {
            return e.toString();
        }
    }
}
