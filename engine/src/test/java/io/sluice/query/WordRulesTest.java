package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.search.IndexSearcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordRulesTest {
    private static final int SEEDS = Integer.getInteger("words.seeds", 120);
    private static final int WITH_AN_ENTRY_LEFT_OUT = 395;

    @Test
    void aQueryFindsAllThatLuceneDoesAndNothingElseThatLacksAWord() throws IOException {
        List<String> breaches = new ArrayList<>();
        int refused = 0;
        for (int seed : IntStream.concat(IntStream.range(0, SEEDS), IntStream.of(WITH_AN_ENTRY_LEFT_OUT))
                .distinct()
                .toArray()) {
            var rules = new WordRules(new RandomShop(seed));
            for (WordRules.Kind kind : rules.kinds()) {
                Set<String> lucene;
                try {
                    lucene = rules.index.search(kind.lucene().get()).keySet();
                } catch (IndexSearcher.TooManyClauses _) {
                    refused++;
                    continue;
                }
                for (String breach : rules.breaches(kind, lucene)) breaches.add("seed " + seed + ": " + breach);
            }
        }
        assertThat(breaches).isEmpty();
        // N-grams multiply the paths of synonyms.
        assertThat(refused).as("queries with too many clauses for Lucene").isLessThan(SEEDS / 2);
    }

    @ParameterizedTest
    @CsvSource({"or, d0 d1 d2 d3 d4", "and, d0 d1 d2"})
    void aStarredWordFindsItsWholeFormsBesideWhatOpenSearchDoes(String operator, String ids) throws IOException {
        Schema schema = Schema.of(json("""
                {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['television, tv, flat screen']}},
                 'analyzer': {'default': {'tokenizer': 'standard'}, 'default_search': {'tokenizer': 'standard', 'filter': ['same']}}}}"""), RandomShop.MAPPING);
        var index = new MemoryIndex(
                schema,
                Stream.of("televisions", "tv", "flat screens", "flat pack", "screen door", "lamp")
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
        for (String type : List.of("query_string", "simple_query_string"))
            assertThat(index.search(
                            json("{'%s': {'query': 'television*', 'analyze_wildcard': true, 'default_operator': '%s'}}"
                                    .formatted(type, operator))))
                    .containsOnlyKeys(ids.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            long        ; parts long             ; SSD 2TB            ; SSD 2TB            ; SSD 4TB
            french      ; parts french           ; câble USB-C        ; câble USB-C        ; câble USB-A
            french      ; parts french same      ; USB-C cable        ; USB-C cable        ; USB-A cable
            long        ; same long              ; red tee            ; red tee            ; red dress shirt
            long        ; same long              ; red t shirt        ; red t shirt        ; red dress
            french      ; same french            ; pure ascorbic acid ; pure ascorbic acid ; pure vitamin d
            french      ; parts same french      ; ascorbic acid-free ; ascorbic acid-free ; vitamin d free
            stop        ; same stop              ; senior it jobs     ; senior information technology jobs ; senior farm jobs
            """)
    void whatIsLeftOfAFormDoesNotStandForIt(String dropping, String searching, String text, String right, String wrong)
            throws IOException {
        Schema schema = Schema.of(json("""
                {'corrected': true, 'analysis': {'filter': {
                   'parts': {'type': 'word_delimiter_graph', 'preserve_original': true},
                   'long': {'type': 'length', 'min': 2},
                   'french': {'type': 'stop', 'stopwords': '_french_', 'ignore_case': true},
                   'same': {'type': 'synonym_graph', 'lenient': true,
                     'synonyms': ['t shirt, tee', 'vitamin c, ascorbic acid', 'it, information technology', 'USB cable, cord']}},
                 'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': ['parts', 'flatten_graph', '%s']},
                   'default_search': {'tokenizer': 'whitespace', 'filter': ['%s']}}}}""".formatted(dropping, searching.replace(" ", "', '"))), RandomShop.MAPPING);
        var index = new MemoryIndex(
                schema,
                Stream.of(right, wrong)
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
        assertThat(index.search(json("{'match': {'title': {'query': '" + text + "', 'operator': 'and'}}}")))
                .containsOnlyKeys("d0");
        assertThat(index.search(json("{'match_phrase': {'title': {'query': '" + text + "', 'slop': 1}}}")))
                .containsOnlyKeys("d0");
    }
}
