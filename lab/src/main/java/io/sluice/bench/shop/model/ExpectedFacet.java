package io.sluice.bench.shop.model;

import static io.sluice.bench.shop.model.ExpectedAnswer.expect;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.Goods;
import io.sluice.bench.shop.ShopFacet;
import io.sluice.bench.shop.ShopListing;
import io.sluice.bench.shop.ShopNumber;
import io.sluice.bench.verify.WrongAnswer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts one facet over a search's matches. */
final class ExpectedFacet {
    private static final double ROUNDING_OF_A_SUM = 1e-9;

    final ShopFacet facet;
    private final Tally listings = new Tally();
    private final Map<Integer, Tally> buckets = new HashMap<>();
    private Leeway lowest = Leeway.exactly(Double.MAX_VALUE);
    private Leeway highest = Leeway.ZERO;
    private Leeway sum = Leeway.ZERO;

    ExpectedFacet(ShopFacet facet) {
        this.facet = facet;
    }

    void add(Contender contender) {
        listings.add(contender.sure());
        Map<Integer, Integer> versions = new HashMap<>();
        Leeway price = null;
        for (Contender.Match match : contender.matches()) {
            for (int bucket : bucketsOf(match.listing())) versions.merge(bucket, 1, Integer::sum);
            Leeway own = Leeway.exactly(ShopNumber.PRICE.of(match.listing()));
            price = price == null ? own : price.or(own);
        }
        versions.forEach((bucket, count) -> buckets.computeIfAbsent(bucket, _ -> new Tally())
                .add(contender.sure() && count == contender.matches().size()));
        if (price == null) return;
        lowest = lowest.min(contender.sure() ? price : price.or(Leeway.exactly(Double.MAX_VALUE)));
        highest = highest.max(contender.sure() ? price : price.or(Leeway.ZERO));
        sum = sum.plus(contender.sure() ? price : price.or(Leeway.ZERO));
    }

    private int[] bucketsOf(ShopListing listing) {
        return switch (facet) {
            case ShopFacet.Commonest commonest -> commonest.keyword().of(listing);
            case ShopFacet.Bands(var number, var edges) -> {
                double value = number.of(listing);
                int band = 0;
                while (band < edges.size() && value >= edges.get(band)) band++;
                yield Double.isNaN(value) ? new int[0] : new int[] {band};
            }
            case ShopFacet.PriceSpread _ -> new int[0];
        };
    }

    Leeway listings() {
        return listings.leeway();
    }

    /** Returns whether the engine called its counts exact. */
    boolean check(JsonNode answer, Goods goods) throws WrongAnswer {
        switch (facet) {
            case ShopFacet.Commonest commonest -> checkTerms(commonest, answer, goods);
            case ShopFacet.Bands bands -> {
                List<Integer> edges = bands.edges();
                expect(
                        "bands of " + facet.name(),
                        Leeway.exactly(edges.size() + 1),
                        answer.path("buckets").size());
                for (int band = 0; band <= edges.size(); band++)
                    expect(
                            "band " + band + " of " + facet.name(),
                            buckets.getOrDefault(band, new Tally()).leeway(),
                            answer.path("buckets").path(band).path("doc_count"));
            }
            case ShopFacet.PriceSpread _ -> {
                expect("count of prices", listings.leeway(), answer.path("count"));
                if (answer.path("count").asLong() == 0) break;
                expect("lowest price", lowest, answer.path("min"));
                expect("highest price", highest, answer.path("max"));
                expect("sum of prices", sum.widened(ROUNDING_OF_A_SUM), answer.path("sum"));
            }
        }
        return answer.path("doc_count_error_upper_bound").asLong() == 0;
    }

    /** Across shards an engine may count too few, by as much as it admits. */
    private void checkTerms(ShopFacet.Commonest commonest, JsonNode answer, Goods goods) throws WrongAnswer {
        Leeway admitted = new Leeway(-answer.path("doc_count_error_upper_bound").asDouble(), 0);
        Map<String, Leeway> unseen = new HashMap<>();
        buckets.forEach((value, tally) -> unseen.put(commonest.keyword().spell(value, goods), tally.leeway()));
        Leeway all = unseen.values().stream().reduce(Leeway.ZERO, Leeway::plus);
        double counted = 0;
        String lastKey = "";
        double lastCount = Double.MAX_VALUE;
        for (JsonNode bucket : answer.path("buckets")) {
            String key = bucket.path("key").asText();
            double count = bucket.path("doc_count").asDouble();
            Leeway expected = unseen.remove(key);
            if (expected == null) throw new WrongAnswer(facet.name() + " has " + key + " twice or for no listing");
            expect("count of " + facet.name() + " " + key, expected.plus(admitted), count);
            if (!precedes(lastCount, lastKey, count, key))
                throw new WrongAnswer(facet.name() + " has " + key + " out of order");
            counted += count;
            lastKey = key;
            lastCount = count;
        }
        expect(
                "buckets of " + facet.name(),
                new Leeway(0, commonest.size()),
                answer.path("buckets").size());
        boolean full = answer.path("buckets").size() == commonest.size();
        for (Map.Entry<String, Leeway> left : unseen.entrySet()) {
            double count = left.getValue().plus(admitted).least();
            if (count > 0 && (!full || precedes(count, left.getKey(), lastCount, lastKey)))
                throw new WrongAnswer(facet.name() + " lacks " + left.getKey() + ", which has " + left.getValue());
        }
        expect("rest of " + facet.name(), all.plus(Leeway.exactly(-counted)), answer.path("sum_other_doc_count"));
    }

    private static boolean precedes(double count, String key, double otherCount, String otherKey) {
        if (count != otherCount) return count > otherCount;
        return Arrays.compare(key.codePoints().toArray(), otherKey.codePoints().toArray()) < 0;
    }
}
