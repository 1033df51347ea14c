package io.sluice.bench.shop;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.shop.ShopFacet.Bands;
import io.sluice.bench.shop.ShopFacet.Commonest;
import io.sluice.bench.shop.ShopFilter.OneOf;
import io.sluice.bench.traffic.Seeds;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An endless series of heavy searches of {@link LongListings}, which depends on the seeds alone. The words are those of the search
 * box, so a few are far more popular than the rest. One thread uses it.
 */
public final class HeavySearches {
    private static final String SCRIPT = "_score * Math.log(2 + doc['sold'].value)"
            + " * (doc['rating'].size() == 0 ? 0.8 : doc['rating'].value / 5) / (1 + doc['price'].value / params.budget)";

    private static final List<ShopFacet> PAGE_FACETS = List.of(
            new Commonest(ShopKeyword.CATEGORY, 10),
            new Commonest(ShopKeyword.BRAND, 20),
            new Commonest(ShopKeyword.COLORS, 12),
            new Bands(ShopNumber.PRICE, List.of(10, 25, 50, 100, 250)));

    private static final List<ShopFacet> MORE_FACETS = List.of(
            new Commonest(ShopKeyword.TAGS, 15),
            new Commonest(ShopKeyword.SELLER, 10),
            new Commonest(ShopKeyword.CONDITION, 4),
            new Commonest(ShopKeyword.SHIPS_TO, 16),
            new Bands(ShopNumber.RATING, List.of(3, 4)),
            new ShopFacet.PriceSpread());

    private final LongListings listings;
    private final ShopCatalog catalog;
    private final QueryLog log;
    private final SplittableRandom random;
    private final SearchForms forms;

    public HeavySearches(LongListings listings, long seed) {
        this.listings = listings;
        this.catalog = listings.catalog();
        this.log = new QueryLog(catalog);
        this.random = Seeds.random(seed, -9);
        this.forms = new SearchForms(catalog, new ShopOptions().habits(), random);
    }

    /** The kinds come in turn. */
    public List<HeavySearch> next(List<HeavyKind> kinds, int count) {
        List<HeavySearch> searches = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            HeavyKind kind = kinds.get(i % kinds.size());
            searches.add(new HeavySearch(kind, body(kind, log.next(random)).toString()));
        }
        return searches;
    }

    private ObjectNode body(HeavyKind kind, QueryLog.Wish wish) {
        String text = String.join(" ", wish.words());
        ShopListing wanted = wish.wanted();
        return switch (kind) {
            case DID_YOU_MEAN -> didYouMean(misspelled(wish));
            case COMPLETION -> completion(wanted);
            case ID_FILTER -> page(filtered(plain(text), manyIds()));
            case SCRIPT_SCORE -> page(json("""
                        {"script_score": {"query": %s, "script": {"source": "%s", "params": {"budget": %d}}}}""", filtered(plain(text)), SCRIPT, budget(wanted)));
            case BOOL_PREFIX -> page(filtered(json("""
                        {"multi_match": {"query": "%s", "type": "bool_prefix", "operator": "and",
                         "fields": ["title^3", "brand.text^2", "category.text", "description"]}}""", halfTyped(wish))));
            case HIGHLIGHTS -> highlighted(page(filtered(plain(text))));
            case RANKED_CATEGORY ->
                page(boosted(
                        filtered(
                                json("{\"match_all\": {}}"),
                                forms.shelfOf(wanted).json(catalog.goods())),
                        wanted));
            case RESCORE -> page(filtered(plain(text))).set("rescore", json("""
                        {"window_size": 200, "query": {"rescore_query_weight": 2, "rescore_query": %s}}""", boosted(json("""
                                {"multi_match": {"query": "%s", "type": "phrase", "slop": 2, "fields": ["title^3", "description"]}}""", text), wanted)));
            case FUNCTION_SCORE -> page(boosted(filtered(plain(text)), wanted));
            case DISTANCE -> nearby(text, wanted);
            case MANY_FIELDS -> page(filtered(tuned(text)));
            case COLLAPSE -> collapsed(page(filtered(plain(text))));
            case WHOLE_PAGE ->
                faceted(highlighted(collapsed(page(boosted(filtered(tuned(text)), wanted)))), PAGE_FACETS, null);
            case EDGE_NGRAMS -> page(filtered(json("""
                        {"match": {"title.starts": {"query": "%s", "operator": "and"}}}""", halfTyped(wish))));
            case EXACT_FUZZY_OR_PREFIX -> page(filtered(forgiving(wish.words())));
            case MANY_FACETS -> {
                OneOf chosen = forms.like(wanted, random.nextBoolean() ? ShopKeyword.BRAND : ShopKeyword.COLORS);
                yield faceted(faceted(page(filtered(plain(text))), PAGE_FACETS, chosen), MORE_FACETS, chosen);
            }
            case FUZZY_DIS_MAX -> page(filtered(json("""
                        {"dis_max": {"tie_breaker": 0.2, "queries": [
                          {"match": {"title": {"query": "%1$s", "operator": "and", "fuzziness": "AUTO", "prefix_length": 1, "boost": 3}}},
                          {"match": {"brand.text": {"query": "%1$s", "operator": "and", "fuzziness": "AUTO", "prefix_length": 1}}},
                          {"match": {"description": {"query": "%1$s", "operator": "and", "fuzziness": "AUTO", "prefix_length": 1}}}]}}""", random.nextBoolean() ? text : misspelled(wish))));
        };
    }

    /** The words of a catalog are tokens of the standard analyzer, and the made-up ones need no escapes. */
    @SuppressWarnings("AnnotateFormatMethod")
    private static ObjectNode json(String format, Object... parts) {
        return (ObjectNode) Json.parse(String.format(Locale.ROOT, format, parts).getBytes(StandardCharsets.UTF_8));
    }

    private static ObjectNode page(ObjectNode query) {
        ObjectNode body = Json.object().set("query", query);
        new ShopPage(ShopPage.Ranking.RELEVANCE, 0, 24, null, false).addTo(body);
        return body;
    }

    private ObjectNode filtered(ObjectNode query, ObjectNode... more) {
        ObjectNode filtered = json("{\"bool\": {\"must\": %s}}", query);
        ArrayNode filters = filtered.withArray("/bool/filter").addAll(List.of(more));
        List<ShopFilter> broad = new ArrayList<>();
        forms.addBroad(broad);
        broad.forEach(filter -> filters.add(filter.json(catalog.goods())));
        return filtered;
    }

    private static ObjectNode plain(String text) {
        return json("""
                {"multi_match": {"query": "%s", "fields": ["title^3", "description"], "minimum_should_match": "2<75%%", "tie_breaker": 0.3}}""", text);
    }

    private static ObjectNode tuned(String text) {
        return json("""
                {"bool": {
                  "must": {"multi_match": {"query": "%1$s", "analyzer": "alike", "operator": "and", "tie_breaker": 0.3,
                           "fields": ["title^3", "brand.text^2", "category.text^2", "summary", "description"]}},
                  "should": [{"match_phrase": {"title": {"query": "%1$s", "slop": 1, "boost": 4}}},
                             {"match_phrase": {"description": {"query": "%1$s"}}}]}}""", text);
    }

    private static ObjectNode forgiving(List<String> words) {
        return json(
                "{\"bool\": {\"must\": [%s]}}",
                words.stream().map(word -> json("""
                {"bool": {"should": [
                  {"multi_match": {"query": "%1$s", "fields": ["title^3", "description"], "boost": 3}},
                  {"multi_match": {"query": "%1$s", "fields": ["title^3", "description"], "fuzziness": "AUTO", "prefix_length": 1}},
                  {"prefix": {"title": "%1$s"}}]}}""", word).toString()).collect(Collectors.joining(",")));
    }

    private ObjectNode boosted(ObjectNode query, ShopListing wanted) {
        return json("""
                {"function_score": {"query": %s, "functions": [
                  {"field_value_factor": {"field": "sold", "modifier": "log2p"}},
                  {"field_value_factor": {"field": "rating", "modifier": "sqrt", "missing": 3}},
                  {"gauss": {"listed": {"origin": "2027-01-01", "scale": "400d"}}},
                  {"exp": {"price": {"origin": 0, "offset": %2$d, "scale": %2$d}}},
                  {"filter": {"term": {"condition": "new"}}, "weight": 1.2}]}}""", query, budget(wanted));
    }

    private int budget(ShopListing wanted) {
        return 5 + (int) (catalog.typicalPrice(wanted.category()) * random.nextDouble(1, 4));
    }

    private String misspelled(QueryLog.Wish wish) {
        return String.join(" ", QueryLog.misspell(wish.words(), random));
    }

    /** The last word is cut, to two letters at least. */
    private String halfTyped(QueryLog.Wish wish) {
        String text = String.join(" ", wish.words());
        return text.substring(
                0,
                text.length()
                        - random.nextInt(Math.max(1, wish.words().getLast().length() - 1)));
    }

    private ObjectNode didYouMean(String text) {
        return json(random.nextInt(3) == 0 ? """
                {"size": 0, "suggest": {"meant": {"text": "%s", "term": {"field": "title", "size": 3}}}}""" : """
                {"size": 0, "suggest": {"meant": {"text": "%s", "phrase": {"field": "title.pairs", "gram_size": 2, "size": 3,
                  "max_errors": 2, "direct_generator": [{"field": "title", "suggest_mode": "always"}]}}}}""", text);
    }

    private ObjectNode completion(ShopListing wanted) {
        String title =
                catalog.goods().lexicon().sentence(wanted.pitch().title()).toLowerCase(Locale.ROOT);
        ObjectNode body = json(
                """
                {"_source": ["title"], "suggest": {"meant": {"prefix": "%s", "completion": {"field": "completion", "size": 8}}}}""",
                title.substring(0, Math.min(title.length(), random.nextInt(2, 11)))
                        .strip());
        if (random.nextInt(3) == 0)
            body.withObject("/suggest/meant/completion/fuzzy").put("fuzziness", "AUTO");
        return body;
    }

    /** The listings, or the sellers, that one customer may buy from. */
    private ObjectNode manyIds() {
        boolean sellers = random.nextInt(3) == 0;
        ObjectNode filter = Json.object();
        ArrayNode ids = filter.putObject("terms").putArray(sellers ? "seller" : "sku");
        random.ints(random.nextInt(1_000, 8_000), 0, catalog.size())
                .mapToObj(number -> sellers ? ShopCatalog.sellerKey(catalog.sellerOf(number)) : ShopListing.sku(number))
                .distinct()
                .forEach(ids::add);
        return filter;
    }

    private ObjectNode nearby(String text, ShopListing wanted) {
        ObjectNode place = listings.placeOf(catalog.sellerOf(random.nextInt(catalog.size())));
        ObjectNode within = json("""
                {"geo_distance": {"distance": "%dkm", "location": %s}}""", 25 << random.nextInt(5), place);
        ObjectNode sought =
                random.nextBoolean() ? plain(text) : forms.shelfOf(wanted).json(catalog.goods());
        return page(filtered(sought, within)).setAll(json("""
                {"sort": [{"_geo_distance": {"location": %s, "unit": "km"}}, {"sku": "asc"}]}""", place));
    }

    private static ObjectNode highlighted(ObjectNode body) {
        return body.set("highlight", json("""
                {"fields": {"title": {"number_of_fragments": 0}, "description": {"fragment_size": 150, "number_of_fragments": 2}}}"""));
    }

    private static ObjectNode collapsed(ObjectNode body) {
        body.putObject("collapse").put("field", "product");
        body.withObject("/aggs/products/cardinality").put("field", "product");
        return body;
    }

    /** With a choice, every facet but its own counts only what passes it. */
    private ObjectNode faceted(ObjectNode body, List<ShopFacet> facets, @Nullable OneOf chosen) {
        if (chosen != null) body.set("post_filter", chosen.json(catalog.goods()));
        for (ShopFacet facet : facets) {
            boolean narrowed =
                    chosen != null && !facet.name().equals(chosen.keyword().field());
            facet.addTo(body, narrowed ? chosen : null, catalog.goods());
        }
        return body.put("track_total_hits", true);
    }
}
