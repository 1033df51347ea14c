package io.sluice.bench.shop.model;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.ShopCatalog;
import io.sluice.bench.shop.ShopFilter;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.ShopSearch;
import io.sluice.bench.shop.model.TextModel.Scored;
import io.sluice.bench.verify.WrongAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One answer's check. It is offered every listing that may match, by any threads, and then gives its ruling. */
final class ExpectedAnswer {
    final ShopSearch search;
    final @Nullable TextModel text;
    private final SeenSearch seen;
    private final ShopCatalog catalog;
    private final WordCounts counts;
    private final List<ExpectedFacet> facets;
    private final Tally matches = new Tally();
    private final Tally total = new Tally();
    private final LongAdder offered = new LongAdder();
    private boolean settled = true;
    private @Nullable ExpectedPage page;
    private @Nullable String mistake;

    ExpectedAnswer(SeenSearch seen, @Nullable TextModel text, ShopCatalog catalog, WordCounts counts) {
        this.search = seen.search();
        this.seen = seen;
        this.text = text;
        this.catalog = catalog;
        this.counts = counts;
        this.facets = search.facets().stream().map(ExpectedFacet::new).toList();
    }

    static void expect(String what, Leeway expected, JsonNode value) throws WrongAnswer {
        if (!value.isNumber()) throw new WrongAnswer("the " + what + " is missing");
        expect(what, expected, value.asDouble());
    }

    static void expect(String what, Leeway expected, double value) throws WrongAnswer {
        if (!expected.allows(value)) throw new WrongAnswer("the " + what + " is " + value + ", not " + expected);
    }

    /** Comes before any offer. */
    void readHits(WriteHistory history, IntUnaryOperator shardOf) {
        try {
            page = new ExpectedPage(search.page(), seen.answer().at("/hits/hits"), catalog, number -> {
                if (number < 0 || number >= history.end()) return null;
                return chosenOf(contenderOf(history.erasOf(number), shardOf.applyAsInt(number)));
            });
        } catch (WrongAnswer e) {
            mistake = e.getMessage();
        }
    }

    void offer(List<WriteHistory.Era> eras, int shard) {
        offered.increment();
        Contender contender = contenderOf(eras, shard);
        if (contender != null) add(contender, chosenOf(contender));
    }

    private synchronized void add(Contender contender, @Nullable Contender chosen) {
        matches.add(contender.sure());
        settled &= contender.sure() && contender.matches().size() == 1;
        for (ExpectedFacet facet : facets) {
            Contender counted = search.narrowed().contains(facet.facet) ? chosen : contender;
            if (counted != null) facet.add(counted);
        }
        if (chosen == null) return;
        total.add(chosen.sure());
        if (page != null) page.add(chosen);
    }

    private @Nullable Contender chosenOf(@Nullable Contender contender) {
        ShopFilter chosen = search.chosen();
        return contender == null || chosen == null ? contender : contender.where(chosen::passes);
    }

    private @Nullable Contender contenderOf(List<WriteHistory.Era> eras, int shard) {
        List<Contender.Match> found = new ArrayList<>();
        boolean sure = true;
        for (WriteHistory.Era era : eras) {
            if (era.fromNanos() > seen.answeredNanos() || era.untilNanos() < seen.sentNanos()) continue;
            ShopListing listing = era.listing();
            Scored scored = listing == null ? null : match(listing, shard);
            if (listing != null && scored != null) found.add(new Contender.Match(listing, shard, scored.score()));
            sure &= scored != null && scored.sure();
        }
        return found.isEmpty() ? null : new Contender(found, sure);
    }

    private @Nullable Scored match(ShopListing listing, int shard) {
        for (ShopFilter filter : search.filters()) {
            if (!filter.passes(listing)) return null;
        }
        for (ShopFilter exclusion : search.exclusions()) {
            if (exclusion.passes(listing)) return null;
        }
        return text == null ? Scored.WITHOUT_WORDS : text.match(listing, shard, counts);
    }

    synchronized Ruling ruling() {
        boolean approximate = false;
        try {
            if (page != null) {
                page.check();
                checkTotal(seen.answer().at("/hits/total"));
                for (ExpectedFacet facet : facets) approximate |= !check(facet);
            }
        } catch (WrongAnswer e) {
            mistake = e.getMessage();
        }
        return new Ruling(
                search,
                mistake,
                settled,
                approximate,
                (long) matches.leeway().least(),
                offered.sum(),
                text == null ? offered.sum() : text.postings(counts));
    }

    private void checkTotal(JsonNode given) throws WrongAnswer {
        Leeway limit = Leeway.exactly(facets.isEmpty() ? search.counted() : Double.MAX_VALUE);
        expect("total", total.leeway().min(limit), given.path("value"));
        String relation = given.path("relation").asText();
        boolean right = switch (relation) {
            case "eq" -> total.leeway().least() <= limit.most();
            case "gte" -> limit.allows(given.path("value").asDouble());
            default -> false;
        };
        if (!right)
            throw new WrongAnswer("the total's relation is " + relation + ", though " + total.leeway() + " match");
    }

    private boolean check(ExpectedFacet facet) throws WrongAnswer {
        String name = facet.facet.name();
        JsonNode given = seen.answer().path("aggregations").path(name);
        if (!search.narrowed().contains(facet.facet)) return facet.check(given, catalog.goods());
        expect("count around " + name, facet.listings(), given.path("doc_count"));
        return facet.check(given.path(name), catalog.goods());
    }
}
