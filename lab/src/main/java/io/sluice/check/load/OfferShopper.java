package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.Event.OfferSearch;
import io.sluice.check.history.Offers.ColourCount;
import io.sluice.check.history.Offers.Offer;
import io.sluice.check.history.Offers.Shown;
import io.sluice.check.history.Offers.Wish;
import io.sluice.check.load.Http.Answer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Searches the index of an {@link OfferStory}, and records the answers. Safe for any thread. */
record OfferShopper(StoryContext context, String index) {
    static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Gives up soon, so that a stuck node does not keep it from the others. */
    void searchOnce(Wish wish, String preference) {
        Answer answer = ask(context.anyNode().withPatience(PATIENCE), wish, preference);
        if (answer.ok()) note(answer, wish, -1);
    }

    void searchAfterRefresh(Wish wish, String preference, long refreshedSeqNo) {
        note(context.insist(node -> ask(node, wish, preference), Answer::ok), wish, refreshedSeqNo);
    }

    private Answer ask(Http node, Wish wish, String preference) {
        String search = """
                {'size': 1000,
                 'query': {'bool': {'should': [{'%s': {}}, {'nested': {'path': 'offers', 'inner_hits': {'size': 100},
                   'query': {'bool': {'filter': [
                     {'term': {'offers.colour': '%s'}}, {'range': {'offers.stock': {'gte': %d}}}]}}}}]}},
                 'sort': {'offers.price': {'mode': 'min', 'nested': {'path': 'offers'}}},
                 'aggs': {'offers': {'nested': {'path': 'offers'}, 'aggs': {'colours': {'terms': {'field': 'offers.colour'},
                   'aggs': {'stock': {'sum': {'field': 'offers.stock'}}, 'listings': {'reverse_nested': {}}}}}}}}
                """.formatted(wish.othersToo() ? "match_all" : "match_none", wish.colour(), wish.leastStock());
        return StoryContext.send(
                node, "POST", "/" + index + "/_search?checkpoints=true&preference=" + preference, search);
    }

    private void note(Answer answer, Wish wish, long refreshedSeqNo) {
        JsonNode body = answer.body();
        Map<String, ColourCount> colours = new TreeMap<>();
        for (JsonNode bucket : body.at("/aggregations/offers/colours/buckets")) {
            colours.put(
                    bucket.path("key").asText(),
                    new ColourCount(
                            bucket.path("doc_count").asLong(),
                            bucket.at("/stock/value").asLong(),
                            bucket.at("/listings/doc_count").asLong()));
        }
        context.history.add(new OfferSearch(
                answer.call(),
                index,
                wish,
                refreshedSeqNo,
                body.requiredAt("/checkpoints/0/max_seq_no").asLong(),
                body.at("/hits/total/value").asLong(),
                body.at("/hits/hits").valueStream().map(OfferShopper::shown).toList(),
                colours));
    }

    private static Shown shown(JsonNode hit) {
        Map<Integer, Offer> innerHits = new TreeMap<>();
        for (JsonNode inner : hit.at("/inner_hits/offers/hits/hits"))
            innerHits.put(inner.at("/_nested/offset").asInt(), offer(inner.path("_source")));
        return new Shown(
                hit.path("_id").asText(),
                hit.at("/_source/offers").valueStream().map(OfferShopper::offer).toList(),
                hit.at("/sort/0").asLong(),
                innerHits);
    }

    private static Offer offer(JsonNode source) {
        return new Offer(
                source.path("colour").asText(),
                source.path("price").asLong(),
                source.path("stock").asLong());
    }
}
