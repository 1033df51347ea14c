package io.sluice.bench.shop.model;

import static io.sluice.bench.shop.model.ExpectedAnswer.expect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.ShopPage;
import io.sluice.bench.shop.ShopPage.Ranking;
import io.sluice.bench.shop.model.Contender.Match;
import io.sluice.bench.verify.WrongAnswer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Checks the hits that an engine gave, and then that no other match belongs among them. */
final class ExpectedPage {
    /** Engines add scores up as floats. */
    private static final double ROUNDING_OF_A_SCORE = 1e-5;

    /**
     * A place in the ranking.
     *
     * @param value the first sort key, as the engine gave it
     * @param match what is at that place, if it is a hit
     */
    private record Rung(
            double value, long skuRank, @Nullable Match match) {}

    private final ShopPage page;
    private final Set<Integer> shown = new HashSet<>();
    private final Tally beforeThePage = new Tally();
    private final @Nullable Rung cursor;
    private @Nullable Rung first;
    private @Nullable Rung last;
    private @Nullable Match missing;

    /** @param contenders gives the listing with a number, or null if it is no match */
    ExpectedPage(ShopPage page, JsonNode hits, ShopCatalog catalog, IntFunction<@Nullable Contender> contenders)
            throws WrongAnswer {
        this.page = page;
        JsonNode after = page.after();
        this.cursor = after == null ? null : cursorAt(after, contenders);
        expect("number of hits", new Leeway(0, page.size()), hits.size());
        for (JsonNode hit : hits) {
            String name = "hit " + hit.path("_id").asText();
            int number = numberOf(hit.path("_id"));
            if (!shown.add(number)) throw new WrongAnswer(name + " comes twice");
            Contender matching = contenders.apply(number);
            if (matching == null) throw new WrongAnswer(name + " does not match");
            Contender contender = matching.where(listing -> shows(hit, catalog.source(listing)));
            if (contender == null) throw new WrongAnswer(name + " is no version that matches: " + hit.path("_source"));
            Rung rung = rungOf(name, hit, contender);
            Rung before = last == null ? cursor : last;
            if (before != null && !follows(rung, before)) throw new WrongAnswer(name + " is out of order");
            if (first == null) first = rung;
            last = rung;
        }
    }

    /** A score is from the checkpoint of the page before, so it ties with others only if no write can have changed it. */
    private static Rung cursorAt(JsonNode after, IntFunction<@Nullable Contender> contenders) throws WrongAnswer {
        int number = numberOf(after.path(1));
        Contender contender = contenders.apply(number);
        boolean steady = contender != null
                && contender.surely(
                        match -> match.score().least() == match.score().most());
        Match match = contender != null && steady ? contender.matches().getFirst() : null;
        return new Rung(after.path(0).asDouble(), ShopListing.skuRank(number), match);
    }

    private static int numberOf(JsonNode sku) throws WrongAnswer {
        try {
            return ShopListing.numberOf(sku.asText());
        } catch (IllegalArgumentException e) {
            throw new WrongAnswer(sku + " is no SKU");
        }
    }

    private boolean shows(JsonNode hit, ObjectNode source) {
        return (page.wholeSource() ? source : source.retain(ShopPage.SHOWN)).equals(hit.path("_source"));
    }

    private Rung rungOf(String name, JsonNode hit, Contender contender) throws WrongAnswer {
        boolean sorted = page.ranking() != Ranking.RELEVANCE;
        if (sorted && !hit.at("/sort/1").equals(hit.path("_id")))
            throw new WrongAnswer(name + " is sorted by another SKU");
        JsonNode value = sorted ? hit.at("/sort/0") : hit.path("_score");
        Match match = contender.matches().stream()
                .filter(version -> valueOf(version).allows(value.asDouble()))
                .findFirst()
                .orElse(contender.matches().getFirst());
        expect((page.ranking().key == null ? "score of " : "sort value of ") + name, valueOf(match), value);
        return new Rung(
                value.asDouble(),
                ShopListing.skuRank(match.listing().number()),
                contender.matches().size() == 1 ? match : null);
    }

    private Leeway valueOf(Match match) {
        return page.ranking().key == null
                ? match.score().widened(ROUNDING_OF_A_SCORE)
                : Leeway.exactly(page.ranking().key.of(match.listing()));
    }

    private boolean follows(Rung rung, Rung before) {
        if (rung.value != before.value) return rung.value < before.value == page.ranking().descending;
        return page.ranking() == Ranking.RELEVANCE || rung.skuRank > before.skuRank;
    }

    /** Negative if it surely comes before the rung, positive if it surely comes after, and otherwise 0. */
    private int compare(Match match, Rung rung) {
        Leeway value = valueOf(match);
        if (!value.allows(rung.value)) return value.least() > rung.value == page.ranking().descending ? -1 : 1;
        // What a shard scores from the same figures it scores alike, whatever its statistics are.
        boolean tied = page.ranking().key != null
                || (page.ranking() == Ranking.RELEVANCE_THEN_SKU
                        && rung.match != null
                        && rung.match.shard() == match.shard()
                        && match.score().least() > 0
                        && rung.match.score().equals(match.score()));
        return tied ? Long.compare(ShopListing.skuRank(match.listing().number()), rung.skuRank) : 0;
    }

    void add(Contender contender) {
        if (shown.contains(contender.matches().getFirst().listing().number())) return;
        Rung top = first;
        // After a short page there is nothing.
        if (top == null || shown.size() < page.size()) beforeThePage.add(contender.sure());
        else if (contender.possibly(match -> compare(match, top) <= 0))
            beforeThePage.add(contender.surely(match -> compare(match, top) < 0));
        if (contender.surely(this::belongs)) missing = contender.matches().getFirst();
    }

    private boolean belongs(Match match) {
        if (cursor != null && compare(match, cursor) <= 0) return false;
        if (page.from() > 0 && (first == null || compare(match, first) <= 0)) return false;
        return last == null || shown.size() < page.size() || compare(match, last) < 0;
    }

    void check() throws WrongAnswer {
        if (missing != null)
            throw new WrongAnswer("the hits lack %s, at %s"
                    .formatted(ShopListing.sku(missing.listing().number()), valueOf(missing)));
        if (page.from() == 0) return;
        if (first != null) expect("number of hits skipped", beforeThePage.leeway(), page.from());
        else if (beforeThePage.leeway().least() > page.from())
            throw new WrongAnswer("the page is empty, though " + beforeThePage.leeway() + " match");
    }
}
