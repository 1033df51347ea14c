package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryCompilerTest {
    private static final Schema SCHEMA = Schema.of(json("""
            {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['boot, leather shoe', 'bl, lea']}},
             'analyzer': {'wide': {'tokenizer': 'standard', 'filter': ['lowercase', 'same']}}}}"""), json("""
            {'properties': {'title': {'type': 'text'}, 'body': {'type': 'text'}, 'brand': {'type': 'keyword', 'normalizer': 'lowercase'},
             'stock': {'type': 'integer'}, 'price': {'type': 'scaled_float', 'scaling_factor': 100}, 'rating': {'type': 'float', 'index': false},
             'listed': {'type': 'date'}, 'active': {'type': 'boolean'}, 'seller.code': {'type': 'keyword', 'doc_values': false}}}"""));
    private static final MemoryIndex INDEX = new MemoryIndex(
            SCHEMA,
            Stream.of(
                            "{'title': 'red leather shoe', 'body': 'soft', 'brand': 'Acme', 'stock': 1, 'price': 79.99, 'rating': 0.1, 'listed': '2026-02-10T08:00', 'active': true}",
                            "{'title': ['blue shoe', 'red'], 'body': 'red laces', 'brand': 'Nova', 'stock': [2, 9], 'price': 5, 'listed': '2026-02-09', 'active': false}",
                            "{'title': 'red boot', 'body': 'leather', 'stock': 3, 'rating': 4.5, 'seller': {'code': 'x'}}")
                    .map(Dice::json)
                    .toList());

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'term': {'brand': 'ACME'}}                                                     ; d0
            {'term': {'active': {'value': true, 'case_insensitive': true}}}                 ; d0
            {'simple_query_string': {'query': 'bo*', 'fields': ['title', 'stock'], 'analyze_wildcard': true}} ; d2
            {'query_string': {'query': 'red shoe', 'fields': ['title^3'], 'minimum_should_match': 2}} ; d0 d1
            {'query_string': {'query': '(title:(red shoe)^2)^3', 'minimum_should_match': '100%'}} ; d0 d1
            {'query_string': {'query': 'red shoe -used', 'default_field': 'title', 'minimum_should_match': '100%'}} ; d0 d1
            {'query_string': {'query': 'title:(leather shoe red -blue)^2', 'minimum_should_match': 2}} ; d0
            {'query_string': {'query': 'red shoe lea*', 'default_field': 'title', 'minimum_should_match': 3}} ; d0
            {'query_string': {'query': '(red shoe) -used', 'default_field': 'title', 'minimum_should_match': '100%'}} ; d0 d1 d2
            {'query_string': {'query': 'red-shoe -used', 'default_field': 'title', 'minimum_should_match': '100%'}} ; d0 d1 d2
            {'query_string': {'query': 'red boot -used', 'default_field': 'title', 'analyzer': 'wide', 'minimum_should_match': '100%'}} ; d0 d2
            {'function_score': {'min_score': 6, 'query': {'boosting': {'boost': 3, 'positive': {'function_score': {'weight': 2, 'boost_mode': 'replace'}}, 'negative': {'term': {'stock': 3}}, 'negative_boost': 0.5}}}} ; d0 d1
            {'query_string': {'query': 'red shoe -used', 'fields': ['title^3'], 'minimum_should_match': '100%'}} ; d0 d1
            {'function_score': {'min_score': 2, 'functions': [{'weight': 2, 'filter': [{'match_none': {}}, {'ids': {'values': ['d1']}}]}]}} ; d1
            {'function_score': {'min_score': 2, 'functions': [{'weight': 2, 'filter': []}]}} ; d0 d1 d2
            {'term': {'stock': 1.5}}                                                        ;
            {'term': {'rating': 0.1}}                                                       ; d0
            {'term': {'listed': '2026-02-10'}}                                              ; d0
            {'term': {'title': {'value': 'BOOT', 'case_insensitive': true}}}                ; d2
            {'wildcard': {'title': {'value': 'BOOT\\\\', 'case_insensitive': true}}}           ; ``
            {'term': {'unmapped': 1}}                                                       ;
            {'terms': {'stock': [9, '3', 1.5]}}                                             ; d1 d2
            {'ids': {'values': ['d1', 'none']}}                                             ; d1
            {'range': {'stock': {'gt': 1.5, 'lt': 3}}}                                      ; d1
            {'range': {'price': {'gt': 5, 'lte': 79.99}}}                                   ; d0
            {'range': {'listed': {'lte': 'now-1d/d'}}}                                      ; d1
            {'range': {'active': {'gt': false}}}                                            ; d0
            {'exists': {'field': 'seller'}}                                                 ; d2
            {'prefix': {'brand': 'AC'}}                                                     ; d0
            {'wildcard': {'title': 'b??e*'}}                                                ; d1
            {'match': {'title': {'query': 'lether shoo', 'fuzziness': 'AUTO', 'operator': 'and'}}} ; d0
            {'match': {'title': {'query': 'red blue shoe', 'minimum_should_match': '2<-34%'}}} ; d0 d1
            {'match': {'title': {'query': '!', 'zero_terms_query': 'all'}}}                 ; d0 d1 d2
            {'match': {'stock': {'query': 'many', 'lenient': true}}}                        ;
            {'match_phrase': {'title': 'shoe red'}}                                         ;
            {'match_phrase': {'title': {'query': 'red shoe', 'slop': 1}}}                   ; d0
            {'match_phrase': {'title': {'query': 'red boot', 'analyzer': 'wide'}}}          ; d0 d2
            {'match_phrase_prefix': {'title': 'red le'}}                                    ; d0
            {'match_bool_prefix': {'title': {'query': 'red bo', 'operator': 'and'}}}        ; d2
            {'multi_match': {'query': 'boot leather', 'type': 'cross_fields', 'operator': 'and', 'fields': ['title', 'b*y']}} ; d2
            {'multi_match': {'query': '9'}}                                                 ; d1
            {'bool': {'must_not': {'term': {'active': true}}}}                              ; d1 d2
            {'bool': {'must_not': [{'term': {'active': true}}, {'term': {'active': true}}]}} ; d1 d2
            {'bool': {'must_not': [{'term': {'hidden': true}}, {'term': {'banned': true}}]}} ; d0 d1 d2
            {'bool': {'must_not': {'bool': {'must_not': [{'terms': {'brand': []}}, {'terms': {'stock': []}}]}}}} ;
            {'query_string': {'query': '-boot -Boot', 'default_field': 'title'}}            ; d0 d1
            {'bool': {'filter': {'function_score': {'field_value_factor': {'field': 'stock'}, 'min_score': 2}}}} ; d1 d2
            {'simple_query_string': {'query': 'sho* + -blue', 'fields': ['title']}}         ; d0
            {'query_string': {'query': 'title:blue-sh*', 'analyze_wildcard': true, 'default_operator': 'and'}} ; d1
            {'query_string': {'query': 'title:bl*', 'analyze_wildcard': true, 'analyzer': 'wide'}} ; d0 d1
            {'simple_query_string': {'query': 'sho* + -blue', 'fields': ['title'], 'flags': 139}} ; d0
            {'simple_query_string': {'query': 'sho*', 'fields': ['title'], 'flags': 5}}     ;
            {'simple_query_string': {'query': 'blu.*', 'analyze_wildcard': true, 'fields': ['title']}} ; d1
            {'match_bool_prefix': {'title': {'query': 'boot blu.', 'analyzer': 'wide'}}}    ; d0 d1 d2
            {'query_string': {'query': 'red shoe', 'fields': ['title'], 'type': 'phrase', 'phrase_slop': 1}} ; d0
            {'match_bool_prefix': {'body': {'query': 'boot', 'analyzer': 'wide', 'fuzziness': 2}}} ;
            {'query_string': {'query': 'red', 'default_field': 'body', 'fields': [], 'max_determinized_states': 10000, 'enable_position_increments': true, 'escape': false}} ; d1
            {'function_score': {'linear': {'stock': {'origin': 9, 'scale': 1}, 'multi_value_mode': 'MIN'}, 'min_score': 1}} ; d1
            {'query_string': {'query': 'red the*', 'fields': ['title', 'body'], 'analyzer': 'english', 'analyze_wildcard': true, 'default_operator': 'and'}} ; d0 d1 d2
            {'query_string': {'query': 'the*', 'fields': ['title'], 'analyzer': 'english', 'analyze_wildcard': true}} ;
            {'simple_query_string': {'query': 'red the*', 'fields': ['title'], 'analyzer': 'english', 'analyze_wildcard': true, 'default_operator': 'and'}} ;
            {'query_string': {'query': '>2', 'default_field': 'stock'}}                     ; d1 d2
            {'query_string': {'query': '>=soft'}}                                           ; d0 d2
            {'query_string': {'query': '>boot', 'fields': ['title']}}                       ; d2
            {'query_string': {'query': 'RED AND stock:>2 -brand:n*'}}                       ; d2
            """)
    void matches(String query, String ids) throws IOException {
        assertThat(String.join(" ", new TreeSet<>(INDEX.search(json(query)).keySet())))
                .isEqualTo(ids == null ? "" : ids);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'analysis': {'analyzer': {'default_search': {'type': 'simple'}}}}        ; {'match': {'a': 'OAK'}}             ; 1
            {'analysis': {'analyzer': {'default_search': {'type': 'simple'}}}}        ; {'match': {'b': 'OAK'}}             ; 0
            {'analysis': {'analyzer': {'default_search_quoted': {'type': 'simple'}}}} ; {'match_phrase': {'b': 'OAK DESK'}} ; 1
            {'analysis': {'analyzer': {'default_search_quoted': {'type': 'simple'}}}} ; {'match': {'a': 'OAK'}}             ; 0
            {'query': {'default_field': 'nothing, b'}}                                ; {'multi_match': {'query': 'oak'}}   ; 1
            """)
    void followsTheDefaultsOfTheIndex(String settings, String query, int count) throws IOException {
        ObjectNode mappings = json("""
                {'properties': {'a': {'type': 'text', 'analyzer': 'whitespace'},
                 'b': {'type': 'text', 'analyzer': 'whitespace', 'search_analyzer': 'whitespace'}}}""");
        // The catalog holds the canonical mapping, which must mean the same.
        Schema schema =
                Schema.of(json(settings), Schema.of(json(settings), mappings).mappings());
        var index = new MemoryIndex(schema, List.of(json("{'a': 'oak desk', 'b': 'oak desk'}")));
        assertThat(index.count(json(query))).isEqualTo(count);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'term': {'brand': {'value': 'acme', 'boost': 2}}}                              ; 2
            {'match': {'body': 'soft'}}                                                     ; 0.49662
            {'boosting': {'positive': {'match_all': {}}, 'negative': {'term': {'stock': 1}}, 'negative_boost': 0.2}} ; 0.2
            {'function_score': {'functions': [{'weight': 2}, {'weight': 4, 'field_value_factor': {'field': 'stock', 'factor': 4, 'modifier': 'sqrt'}}], 'score_mode': 'avg'}} ; 1.66667
            {'function_score': {'functions': [{'weight': 3, 'filter': {'match_all': {'boost': 2}}}], 'score_mode': 'avg'}} ; 3
            {'function_score': {'gauss': {'listed': {'scale': '2h'}}, 'boost_mode': 'sum'}} ; 1.0625
            """)
    void scoresTheFirstDocument(String query, float score) throws IOException {
        assertThat(INDEX.search(json(query)).get("d0")).isCloseTo(score, within(1e-4f));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'intervals': {'title': 'a'}}                            ; parsing_exception          ; [intervals]
            {'match_all': {'_name': ['a']}} ; parsing_exception ; [_name]
            {'match': {'title': {'query': 'a', 'slop': 1}}}          ; parsing_exception          ; [slop]
            {'term': {'a': 1, 'b': 2}}                               ; parsing_exception          ; one field
            {'term': {'_index': 'a'}}                                ; query_shard_exception      ; [_index]
            {'term': {'stock': 'many'}}                              ; query_shard_exception      ; [many]
            {'prefix': {'stock': '1'}}                               ; query_shard_exception      ; [stock]
            {'query_string': {'query': 'a AND'}}                     ; query_shard_exception      ; [a AND]
            {'match_all': {'boost': -1}}                             ; illegal_argument_exception ; [boost]
            {'function_score': {'field_value_factor': {'field': 'price'}}} ; illegal_argument_exception ; [missing]
            """)
    void refusesByName(String query, String type, String reason) {
        assertThatThrownBy(() -> INDEX.search(json(query)))
                .hasMessageContaining(reason)
                .extracting("type")
                .isEqualTo(type);
    }

    @ParameterizedTest
    @CsvSource({"epoch_second, 1790000000, 1790086400", "yyyyMMdd, 20260301, 20260302"})
    void aNumberForADecaysOriginIsReadInTheFieldsFormat(String format, long day, long dayAfter) throws IOException {
        var index = new MemoryIndex(
                Schema.of(json("{}"), json("{'properties': {'at': {'type': 'date', 'format': '" + format + "'}}}")),
                List.of(json("{'at': " + day + "}"), json("{'at': " + dayAfter + "}")));
        assertThat(index.search(json("{'function_score': {'gauss': {'at': {'origin': " + day + ", 'scale': '1d'}}}}")))
                .containsEntry("d0", 1f)
                .containsEntry("d1", 0.5f);
    }

    /** OpenSearch closes the gap after a synonym, and finds only the last title for the third phrase. */
    @ParameterizedTest
    @CsvSource({"map of ny, d0 d1", "map ny, d2", "ny of the map, d3", "new york of the map, d3", "ny map, d4"})
    void aPhraseWithSynonymsKeepsTheGapsOfItsStopWords(String phrase, String ids) throws IOException {
        Schema schema = Schema.of(json("""
                {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['ny, new york']}},
                 'analyzer': {'default': {'type': 'stop'}, 'default_search': {'tokenizer': 'standard', 'filter': ['same', 'stop']}}}}"""), json("{'properties': {'title': {'type': 'text'}}}"));
        var index = new MemoryIndex(
                schema,
                Stream.of("map of ny", "map of new york", "map ny", "ny of the map", "ny map")
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
        assertThat(index.search(json("{'match_phrase': {'title': '" + phrase + "'}}")))
                .containsOnlyKeys(ids.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sku:AB*                  ; false ; d0
            sku:AB*                  ; true  ; d0
            sku:A?1*0                ; false ; d0
            sku:A?1*0                ; true  ; d1
            title:AB*                ; false ; d1
            title:A?1*0              ; false ; d1
            at:[2026-03-15||-1M TO *] ; false ; d1
            """)
    void aQueryStringsAnalyzerSparesKeywordPatternsAndDates(String text, boolean analyzed, String id)
            throws IOException {
        var index = new MemoryIndex(
                Schema.of(json("{}"), json("""
                        {'properties': {'sku': {'type': 'keyword'}, 'title': {'type': 'text', 'analyzer': 'whitespace'}, 'at': {'type': 'date'}}}""")),
                List.of(
                        json("{'sku': 'AB100', 'title': 'AB100', 'at': '2026-02-01'}"),
                        json("{'sku': 'ab100', 'title': 'ab100', 'at': '2026-03-01'}")));
        assertThat(index.search(json("{'query_string': {'query': '%s', 'analyzer': 'standard', 'analyze_wildcard': %s}}"
                        .formatted(text, analyzed))))
                .containsOnlyKeys(id);
    }

    @ParameterizedTest
    @CsvSource({"short:televis*, 1", "short:television~1, 1", "letters:4000*, 0", "letters:t*1*n, 0", "code:tele-v*, 1"
    })
    void partOfAWordIsTruncatedAndSkipsAnAnalyzersPattern(String text, int hits) throws IOException {
        Schema schema = Schema.of(json("""
                {'analysis': {'filter': {'six': {'type': 'truncate', 'length': 6}, 'letters': {'type': 'pattern_replace', 'pattern': '[^a-z]'}},
                 'analyzer': {'short': {'tokenizer': 'standard', 'filter': 'six'}, 'letters': {'tokenizer': 'standard', 'filter': 'letters'}},
                 'normalizer': {'code': {'filter': 'letters'}}}}"""), json("""
                {'properties': {'short': {'type': 'text', 'analyzer': 'short', 'copy_to': ['letters', 'code']},
                 'letters': {'type': 'text', 'analyzer': 'letters'}, 'code': {'type': 'keyword', 'normalizer': 'code'}}}"""));
        var index = new MemoryIndex(schema, List.of(json("{'short': 'television'}")));
        assertThat(index.search(json("{'query_string': {'query': '" + text + "'}}")))
                .hasSize(hits);
    }

    @ParameterizedTest
    @CsvSource({"short:/S.*u[0-9]+x/, 1", "short:/sku[12]+y/, 0", "short:/other|sku1/, 1", "code:/other|SKU1/, 1"})
    void aRegularExpressionIsNotTruncated(String text, int hits) throws IOException {
        Schema schema = Schema.of(json("""
                {'analysis': {'filter': {'five': {'type': 'truncate', 'length': 5}},
                 'analyzer': {'short': {'tokenizer': 'standard', 'filter': ['five', 'lowercase']}},
                 'normalizer': {'code': {'filter': ['lowercase', 'five']}}}}"""), json("""
                {'properties': {'short': {'type': 'text', 'analyzer': 'short', 'copy_to': 'code'},
                 'code': {'type': 'keyword', 'normalizer': 'code'}}}"""));
        var index = new MemoryIndex(schema, List.of(json("{'short': 'sku1'}"), json("{'short': 'sku2x'}")));
        assertThat(index.search(json("{'query_string': {'query': '" + text + "'}}")))
                .hasSize(hits);
    }

    @ParameterizedTest
    @CsvSource({"\\D+ 12, 1", "aB \\d+, 1", "Ab \\D+, 0", "\\S+\\W\\w+, 1", "\\S+, 0", "c\\\\D, 1", "C\\\\d, 1"})
    void aChangeOfCaseLeavesARegularExpressionsClasses(String pattern, int hits) throws IOException {
        for (String filter : List.of("lowercase", "uppercase")) {
            Schema schema = Schema.of(
                    json("{'analysis': {'normalizer': {'code': {'filter': ['trim', '" + filter + "']}}}}"),
                    json("{'properties': {'code': {'type': 'keyword', 'normalizer': 'code'}}}"));
            String value = pattern.contains("\\\\") ? "c\\\\d" : "ab 12";
            var index = new MemoryIndex(schema, List.of(json("{'code': '" + value + "'}")));
            String quoted = pattern.replace("\\", "\\\\");
            assertThat(index.search(json("{'regexp': {'code': '" + quoted + "'}}")))
                    .hasSize(hits);
            assertThat(index.search(json("{'query_string': {'query': 'code:/" + quoted + "/'}}")))
                    .hasSize(hits);
        }
    }

    @Test
    void oversizedQueriesAreRefused() {
        assertThatThrownBy(() -> INDEX.compile(json("{'match': {'title': '" + "a ".repeat(1025) + "'}}")))
                .hasMessageContaining("1024 clauses");
        assertThatThrownBy(() -> INDEX.compile(json("{'bool': {'must': ".repeat(31) + "[]" + "}}".repeat(31))))
                .hasMessageContaining("30 deep");
        assertThatThrownBy(() -> INDEX.compile(json("{'query_string': {'query': '" + "(".repeat(20_000) + "'}}")))
                .hasMessageContaining("parentheses");
        assertThatThrownBy(() -> INDEX.compile(json("{'wildcard': {'title': '*a" + "?".repeat(100) + "'}}")))
                .isInstanceOf(SluiceException.class);
        // Each change of operator nests the query one level deeper.
        String alternating =
                "{'simple_query_string': {'fields': ['title'], 'query': '" + "a + b | ".repeat(400) + "c'}}";
        assertThatThrownBy(() -> INDEX.compile(json(alternating))).hasMessageContaining("deep");
    }

    @Test
    void saysWhenItReadTheClock() {
        assertThat(QueryCompiler.compile(SCHEMA, json("{'query_string': {'query': 'listed:>now'}}"), 0)
                        .usesNow())
                .isTrue();
        assertThat(QueryCompiler.compile(SCHEMA, json("{'range': {'brand': {'gt': 'now'}}}"), 0)
                        .usesNow())
                .isFalse();
    }

    /** Lucene would score both with the statistics of one, and which one differs from JVM to JVM. */
    @Test
    void fuzzyWordsThatReachTheSameTermEachScoreAsTheyDoAlone() throws IOException {
        var index = new MemoryIndex(
                SCHEMA,
                Stream.of("care", "card", "card", "card", "core")
                        .map(word -> json("{'title': '" + word + "'}"))
                        .toList());
        String match = "{'match': {'title': {'query': '%s', 'fuzziness': 1}}}";
        float apart = index.search(json(match.formatted("care"))).get("d0")
                + index.search(json(match.formatted("core"))).get("d0");
        assertThat(index.search(json(match.formatted("care core"))).get("d0")).isCloseTo(apart, within(1e-5f));
    }
}
