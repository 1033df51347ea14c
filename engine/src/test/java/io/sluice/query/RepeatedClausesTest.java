package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lucene merges equal clauses before it counts them. */
class RepeatedClausesTest {
    @Test
    void aWordThatATextRepeatsCountsOnce() throws IOException {
        var index = titles("lowercase", "lowercase", "oak table", "oak lamp");
        assertThat(index.search(inBothFields("oak table ".repeat(400), "'operator': 'and'")))
                .containsOnlyKeys("d0");
    }

    @Test
    void soDoesAPathThatNgramsRepeat() throws IOException {
        var index = titles("grams", "same keyword_repeat grams", "new york city map", "oak map");
        assertThat(index.search(inBothFields("nyc map", "'operator': 'and'"))).containsOnlyKeys("d0");
    }

    @Test
    void soDoBothWhenTheyMayBeMisspelled() throws IOException {
        String fuzzy = "'operator': 'and', 'fuzziness': 1, 'auto_generate_synonyms_phrase_query': false";
        var words = titles("lowercase", "lowercase", "oak table", "oak lamp");
        assertThat(words.search(inBothFields("oak tible ".repeat(400), fuzzy))).containsOnlyKeys("d0");

        // OpenSearch 3.5 answers this shop's text, of whose 3,280 fuzzy words most are repeats.
        var rules = new WordRules(new RandomShop(238));
        WordRules.Kind kind = rules.kinds().stream()
                .filter(each -> each.query().findValue("fuzziness") != null
                        && each.query().findValue("auto_generate_synonyms_phrase_query") != null)
                .findFirst()
                .orElseThrow();
        assertThat(rules.breaches(kind, rules.index.search(kind.lucene().get()).keySet()))
                .isEmpty();
    }

    @Test
    void aFuzzyWordThatIsNearNoTermDoesNotCount() throws IOException {
        var index = titles("lowercase", "lowercase", "oak table", "brass lamp");
        assertThat(index.search(inBothFields("tible " + codes(600), "'fuzziness': 1")))
                .containsOnlyKeys("d0");
        var full = titles("lowercase", "lowercase", codes(600));
        assertThatThrownBy(() -> full.search(inBothFields(codes(600), "'fuzziness': 1")))
                .hasMessageContaining("1024");
    }

    private static String codes(int count) {
        return IntStream.range(0, count).mapToObj(n -> "code" + n).collect(Collectors.joining(" "));
    }

    @Test
    void aSloppyPhraseWithRepeatedPathsMayUseBothCopiesOfAWord() throws IOException {
        var index = titles("keyword_repeat", "same keyword_repeat", "red oak wall map of bora", "red oak wall map");
        assertThat(index.search(inBothFields("red oak wall map of atoll", "'type': 'phrase', 'slop': 3")))
                .containsOnlyKeys("d0");
        var longer = titles("keyword_repeat", "same keyword_repeat", "big old red oak wall map of bora");
        assertThat(longer.search(inBothFields("big old red oak wall map of atoll", "'type': 'phrase', 'slop': 3")))
                .containsOnlyKeys("d0");
    }

    @Test
    void aWordInUnequalPathsCountsInEach() {
        var index = titles("grams", "same grams", "oak");
        for (String fuzzy : new String[] {"", "'fuzziness': 1, "})
            assertThatThrownBy(() ->
                            index.compile(inBothFields("oled", fuzzy + "'auto_generate_synonyms_phrase_query': false")))
                    .hasMessageContaining("at most 1024 clauses");
    }

    private static JsonNode inBothFields(String text, String options) {
        return json("{'multi_match': {'query': '%s', 'fields': ['title', 'body'], %s}}".formatted(text, options));
    }

    private static MemoryIndex titles(String indexing, String searching, String... titles) {
        Schema schema = Schema.of(json("""
                {'corrected': true, 'analysis': {'filter': {'grams': {'type': 'ngram', 'min_gram': 2, 'max_gram': 3},
                   'same': {'type': 'synonym_graph',
                     'synonyms': ['nyc, new york city', 'atoll, bora bora', 'oled, organic light diode']}},
                 'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': ['%s']},
                   'default_search': {'tokenizer': 'whitespace', 'filter': ['%s']}}}}""".formatted(indexing, searching.replace(" ", "', '"))), RandomShop.MAPPING);
        return new MemoryIndex(
                schema,
                Stream.of(titles)
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
    }
}
