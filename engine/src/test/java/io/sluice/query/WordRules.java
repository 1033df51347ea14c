package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static io.sluice.query.RequiredWords.Likeness.ONE_EDIT;
import static io.sluice.query.RequiredWords.Likeness.SAME;
import static io.sluice.query.RequiredWords.Likeness.START;
import static org.apache.lucene.search.BooleanClause.Occur.MUST;
import static org.apache.lucene.search.BooleanClause.Occur.SHOULD;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.query.clause.Queries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Holds each kind of text query to two rules, in one {@link RandomShop}. It finds all that OpenSearch does, unless that is a phrase
 * without the gap of a stop word, or of words that synonyms at indexing have moved together. Any other hit has each required word in one of its forms.
 */
final class WordRules {
    /**
     * @param lucene finds what OpenSearch does, or for an unfinished word a part of that
     * @param allowed whether a product that OpenSearch does not find has enough of the words
     */
    record Kind(JsonNode query, Supplier<Query> lucene, Predicate<JsonNode> allowed) {}

    final RandomShop shop;
    final MemoryIndex index;
    private final Analyzer analyzer;
    private final RequiredWords required;
    private final String text;

    WordRules(RandomShop shop) {
        this.shop = shop;
        Schema schema = shop.schema(shop.indexing, shop.searching);
        index = new MemoryIndex(schema, shop.products);
        analyzer = RequiredWords.title(schema).searchAnalyzer(false);
        required = new RequiredWords(shop);
        text = shop.text();
    }

    List<Kind> kinds() {
        return Stream.of(spelledOut(), starred(), misspelled())
                .flatMap(List::stream)
                .toList();
    }

    private List<Kind> spelledOut() {
        var title = new LuceneReading(analyzer, true, "title");
        var body = new LuceneReading(analyzer, true, "body");
        var apart = new LuceneReading(analyzer, false, "title");
        var across = new LuceneReading(analyzer, false, "title", "body");
        Predicate<JsonNode> all = product -> lacked(product, "title") == 0;
        Predicate<JsonNode> any = product -> required.isTouchedBy(values(product, "title"), SAME);
        Predicate<JsonNode> allInOne = all.or(product -> lacked(product, "body") == 0);
        Predicate<JsonNode> allStarts = product -> required.lackedBy(values(product, "title"), START) == 0;
        // Beside another clause a lone word counts once, however it is split, and a text of stop words matches
        // everything.
        boolean isRun = text.contains(" ") && required.hasAny();
        String fields = "'fields': ['title^2', 'body'], ";
        return List.of(
                new Kind(of("match", "'operator': 'or'"), () -> title.words(text, SHOULD), any),
                new Kind(of("match", "'operator': 'and'"), () -> title.words(text, MUST), all),
                new Kind(
                        of("match", "'operator': 'and', 'auto_generate_synonyms_phrase_query': false"),
                        () -> apart.words(text, MUST),
                        all),
                new Kind(of("match", "'minimum_should_match': '100%'"), () -> title.words(text, "100%"), all),
                new Kind(
                        of("match", "'minimum_should_match': '-1'"),
                        () -> title.words(text, "-1"),
                        any.and(product -> lacked(product, "title") <= 1)),
                new Kind(of("match", "'minimum_should_match': 2"), () -> title.words(text, "2"), any),
                new Kind(of("match_phrase", "'slop': 0"), () -> title.phrase(text, 0), all),
                new Kind(of("match_phrase", "'slop': 2"), () -> title.phrase(text, 2), all),
                new Kind(of("match_phrase_prefix", "'slop': 0"), () -> title.phrasePrefix(text), allStarts),
                new Kind(of("match_bool_prefix", "'operator': 'and'"), () -> title.words(text, MUST), allStarts),
                new Kind(
                        over("multi_match", text, fields + "'operator': 'and'"),
                        () -> Queries.any(List.of(title.words(text, MUST), body.words(text, MUST))),
                        allInOne),
                new Kind(
                        over("multi_match", text, fields + "'type': 'most_fields', 'minimum_should_match': '100%'"),
                        () -> Queries.any(List.of(title.words(text, "100%"), body.words(text, "100%"))),
                        allInOne),
                new Kind(
                        over("multi_match", text, fields + "'type': 'phrase', 'slop': 1"),
                        () -> Queries.any(List.of(title.phrase(text, 1), body.phrase(text, 1))),
                        allInOne),
                new Kind(
                        over(
                                "multi_match",
                                text,
                                fields
                                        + "'type': 'cross_fields', 'operator': 'and', 'auto_generate_synonyms_phrase_query': false"),
                        () -> across.words(text, MUST),
                        product -> lacked(product, "title", "body") == 0),
                new Kind(
                        over("query_string", text, "'fields': ['title'], 'default_operator': 'and'"),
                        () -> title.words(text, MUST),
                        all),
                new Kind(
                        over(
                                "query_string",
                                isRun ? text + " -body:zz" : text,
                                "'fields': ['title'], 'minimum_should_match': '100%'"),
                        () -> title.words(text, "100%"),
                        all),
                new Kind(
                        over("query_string", "\\'" + text + "\\'~1", "'fields': ['title']"),
                        () -> title.phrase(text, 1),
                        all),
                new Kind(
                        over("simple_query_string", "\\'" + text + "\\'", "'fields': ['title']"),
                        () -> title.phrase(text, 0),
                        all),
                new Kind(
                        over(
                                "simple_query_string",
                                text,
                                "'fields': ['title'], 'default_operator': 'and', 'flags': 'NONE'"),
                        () -> title.words(text, MUST),
                        all),
                new Kind(
                        over("simple_query_string", text, "'fields': ['title'], 'default_operator': 'and'"),
                        () -> wordByWord(word -> title.createBooleanQuery("title", word, MUST), MUST),
                        _ -> true));
    }

    private List<Kind> starred() {
        var title = new LuceneReading(analyzer, true, "title");
        Predicate<JsonNode> all = product -> required.lackedBy(values(product, "title"), START) == 0;
        Predicate<JsonNode> any = product -> required.isTouchedBy(values(product, "title"), START);
        String options = "'fields': ['title'], 'analyze_wildcard': true";
        String whole = text.replace(" ", "\\\\ ") + "*";
        return Stream.of("query_string", "simple_query_string")
                .flatMap(type -> Stream.of(
                        new Kind(over(type, whole, options), () -> title.starred(text, SHOULD), any),
                        new Kind(
                                over(type, whole, options + ", 'default_operator': 'and'"),
                                () -> title.starred(text, MUST),
                                all),
                        new Kind(
                                over(type, whole, options + ", 'minimum_should_match': '100%'"),
                                () -> title.starred(text, MUST),
                                all),
                        // One word of an entry may be an entry too, of which the judge knows nothing.
                        new Kind(
                                over(type, text.replace(" ", "* ") + "*", options),
                                () -> wordByWord(word -> title.starred(word, SHOULD), SHOULD),
                                _ -> true)))
                .toList();
    }

    private List<Kind> misspelled() {
        LuceneReading title = new LuceneReading(analyzer, true, "title").fuzzy();
        LuceneReading apart = new LuceneReading(analyzer, false, "title").fuzzy();
        Predicate<JsonNode> all = product -> required.lackedBy(values(product, "title"), ONE_EDIT) == 0;
        Predicate<JsonNode> any = product -> required.isTouchedBy(values(product, "title"), ONE_EDIT);
        String marked = text.replace(" ", "~1 ") + "~1";
        Supplier<Query> unanalyzed = () ->
                wordByWord(word -> new FuzzyQuery(new Term("title", analyzer.normalize("title", word)), 1), SHOULD);
        return List.of(
                new Kind(of("match", "'fuzziness': 1"), () -> title.words(text, SHOULD), any),
                new Kind(of("match", "'fuzziness': 1, 'operator': 'and'"), () -> title.words(text, MUST), all),
                new Kind(
                        of("match", "'fuzziness': 1, 'minimum_should_match': '100%'"),
                        () -> title.words(text, "100%"),
                        all),
                new Kind(
                        of("match", "'fuzziness': 1, 'operator': 'and', 'auto_generate_synonyms_phrase_query': false"),
                        () -> apart.words(text, MUST),
                        all),
                new Kind(over("query_string", marked, "'fields': ['title']"), unanalyzed, _ -> false),
                new Kind(over("simple_query_string", marked, "'fields': ['title']"), unanalyzed, _ -> false));
    }

    /** What is wrong with the hits of a query. */
    List<String> breaches(Kind kind, Set<String> reference) throws IOException {
        Set<String> found = index.search(kind.query()).keySet();
        boolean isPhrase = kind.query().toString().matches(".*(phrase(_prefix)?\"|\\\\\").*");
        int slop = kind.query().toString().contains("\"~1")
                ? 1
                : kind.query().findPath("slop").asInt();
        RequiredWords.Likeness last = kind.query().has("match_phrase_prefix") ? START : SAME;
        List<String> breaches = new ArrayList<>();
        for (int n = 0; n < shop.products.size(); n++) {
            JsonNode product = shop.products.get(n);
            boolean hit = found.contains("d" + n);
            if (reference.contains("d" + n)
                    ? !hit
                            && !shop.splitsBeforeSynonyms()
                            && !(isPhrase && required.mayLackAGap(values(product, "title")))
                            && !(isPhrase && required.mayBeJoined(values(product, "title"), slop, last))
                    : hit && !kind.allowed().test(product))
                breaches.add("%s %s %s in %s".formatted(kind.query(), hit ? "wrongly finds" : "misses", product, shop));
        }
        return breaches;
    }

    private Query wordByWord(Function<String, @Nullable Query> reading, Occur operator) {
        var all = new BooleanQuery.Builder();
        for (String word : text.split(" ", -1)) {
            Query query = reading.apply(word);
            if (query != null) all.add(query, operator);
        }
        return all.build();
    }

    private long lacked(JsonNode product, String... fields) {
        return required.lackedBy(values(product, fields), SAME);
    }

    private static List<String> values(JsonNode product, String... fields) {
        return Stream.of(fields).map(field -> product.get(field).asText()).toList();
    }

    private JsonNode of(String type, String options) {
        return json("{'%s': {'title': {'query': '%s', %s}}}".formatted(type, text, options));
    }

    private static JsonNode over(String type, String query, String options) {
        return json("{'%s': {'query': '%s', %s}}".formatted(type, query, options));
    }
}
