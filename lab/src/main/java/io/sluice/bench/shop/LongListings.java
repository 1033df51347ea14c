package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.traffic.Zipf;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A catalog's listings at about 1.5 KB, with what a full storefront needs: a description, a place, a product to collapse on and
 * completions. A change of price or stock changes none of those. Any thread may call it.
 */
public record LongListings(ShopCatalog catalog) {
    private static final String ANALYSIS = """
            {"filter": {"alike": {"type": "synonym_graph"},
                        "starts": {"type": "edge_ngram", "min_gram": 2, "max_gram": 12},
                        "pairs": {"type": "shingle", "min_shingle_size": 2, "max_shingle_size": 2}},
             "analyzer": {"alike": {"tokenizer": "standard", "filter": ["lowercase", "alike"]},
                          "starts": {"tokenizer": "standard", "filter": ["lowercase", "starts"]},
                          "pairs": {"tokenizer": "standard", "filter": ["lowercase", "pairs"]}}}""";

    private static final String MORE_FIELDS = """
            {"title": {"type": "text", "fields": {
                "starts": {"type": "text", "analyzer": "starts", "search_analyzer": "standard"},
                "pairs": {"type": "text", "analyzer": "pairs"}}},
             "brand": {"type": "keyword", "fields": {"text": {"type": "text"}}},
             "category": {"type": "keyword", "fields": {"text": {"type": "text"}}},
             "description": {"type": "text"}, "product": {"type": "keyword"},
             "location": {"type": "geo_point"}, "completion": {"type": "completion"}}""";

    private static final int SYNONYM_RULES = 1_000;
    private static final double MEDIAN_DESCRIPTION_BYTES = 900;
    private static final Zipf TOWNS = new Zipf(2_000, 3, 1.05);

    public ObjectNode definition(int shards) {
        ObjectNode definition = ShopOptions.definition(shards);
        ObjectNode analysis = parse(ANALYSIS);
        synonyms().forEach(analysis.withObject("/filter/alike").putArray("synonyms")::add);
        definition.withObjectProperty("settings").set("analysis", analysis);
        definition.withObject("/mappings/properties").setAll(parse(MORE_FIELDS));
        return definition;
    }

    private static ObjectNode parse(String json) {
        return (ObjectNode) Json.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    /** Each joins a word that shoppers type to one or two of the same category, so popular searches are likely to meet one. */
    private Set<String> synonyms() {
        SplittableRandom random = Seeds.random(catalog.seed(), -6);
        QueryLog log = new QueryLog(catalog);
        Set<String> rules = new LinkedHashSet<>();
        while (rules.size() < SYNONYM_RULES) {
            QueryLog.Wish wish = log.next(random);
            List<String> other = log.wordsFor(wish.wanted().category(), random.nextInt(5) == 0 ? 2 : 1, random);
            if (!other.contains(wish.words().getFirst()))
                rules.add(wish.words().getFirst() + ", " + String.join(" ", other));
        }
        return rules;
    }

    public ObjectNode source(ShopListing listing) {
        Goods goods = catalog.goods();
        int[] title = listing.pitch().title();
        SplittableRandom random = Seeds.random(Seeds.derive(catalog.seed(), listing.number()), Arrays.hashCode(title));
        ObjectNode source = catalog.source(listing).put("description", description(listing, random));
        source.put("product", "p" + listing.category() + "-" + listing.pitch().brand() + "-" + random.nextInt(8));
        source.set("location", placeOf(listing.seller()));
        ArrayNode inputs =
                source.putObject("completion").put("weight", 1 + listing.sold()).putArray("input");
        inputs.add(goods.lexicon().sentence(Arrays.copyOf(title, Math.min(title.length, 5))));
        return source;
    }

    /** Its sentences are other pitches of the category, and some repeat the title. */
    private String description(ShopListing listing, RandomGenerator random) {
        Goods goods = catalog.goods();
        double length = MEDIAN_DESCRIPTION_BYTES * Math.exp(0.6 * random.nextGaussian());
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            Goods.Pitch pitch = goods.pitch(listing.category(), random);
            int[] words = pitch.summary();
            if (words.length == 0 && random.nextInt(4) == 0)
                words = (random.nextInt(3) == 0 ? listing.pitch() : pitch).title();
            if (words.length > 0) text.append(goods.lexicon().sentence(words)).append(". ");
        }
        return text.toString().strip();
    }

    /** Sellers crowd around towns of uneven sizes, in an area as large as a continent. */
    ObjectNode placeOf(int seller) {
        SplittableRandom own = Seeds.random(Seeds.derive(catalog.seed(), -7), seller);
        SplittableRandom town = Seeds.random(Seeds.derive(catalog.seed(), -8), TOWNS.next(own));
        return Json.object()
                .put("lat", degrees(town.nextDouble(36, 60) + 0.1 * own.nextGaussian()))
                .put("lon", degrees(town.nextDouble(-9, 30) + 0.15 * own.nextGaussian()));
    }

    private static double degrees(double exact) {
        return Math.round(exact * 1e4) / 1e4;
    }
}
