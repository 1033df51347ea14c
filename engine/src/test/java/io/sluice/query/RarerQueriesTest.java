package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RarerQueriesTest {
    private static final MemoryIndex INDEX = new MemoryIndex(
            Schema.of(json("{}"), json("""
                    {'properties': {'title': {'type': 'text'}, 'tag': {'type': 'keyword'}, 'place': {'type': 'geo_point'},
                      'stock': {'type': 'long'}, 'listed': {'type': 'date'}, 'new': {'type': 'boolean'}}}""")),
            List.of(
                    json("{'title': 'the oak desk', 'place': [1, 1], 'stock': 1, 'new': true}"),
                    json("{'title': 'the desk of oak', 'place': [3, 3], 'stock': [9, 4], 'new': false}"),
                    json("{'title': 'the oak lamp', 'listed': 5000}"),
                    json("{'title': 'lamp', 'stock': 0}"),
                    json("{'title': 'the end'}")));

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            {'match': {'title': {'query': 'the lamp', 'cutoff_frequency': 0.4}}}                                   ; d2 d3
            {'match': {'title': {'query': 'the lamp', 'cutoff_frequency': 2, 'operator': 'and'}}}                  ; d2 d3
            {'match': {'title': {'query': 'the oak', 'cutoff_frequency': 2}}}                                      ; d0 d1 d2
            {'multi_match': {'query': 'oak desk of', 'cutoff_frequency': 2, 'minimum_should_match': '100%'}}       ; d1
            {'span_first': {'match': {'span_term': {'title': 'lamp'}}, 'end': 2}}                                  ; d3
            {'span_near': {'clauses': [{'span_term': {'title': 'oak'}}, {'span_term': {'title': 'desk'}}], 'slop': 1}} ; d0
            {'span_near': {'clauses': [{'span_term': {'title': 'oak'}}, {'span_term': {'title': 'desk'}}], 'slop': 1, 'in_order': false}} ; d0 d1
            {'span_or': {'clauses': [{'span_term': {'title': 'of'}}, {'span_term': {'title': 'end'}}]}}            ; d1 d4
            {'geo_polygon': {'place': {'points': [[0, 0], [4, 0], [0, 4]]}}}                                       ; d0
            """)
    void finds(String query, String ids) throws IOException {
        assertThat(found(json(query))).isEqualTo(ids);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            doc['stock'].value / 2                           ; d0 d1
            doc['stock'].value / 2 && 1                      ; d1
            doc['stock'] == least                            ; d1
            !doc['stock'].empty && doc['stock'].value < 1    ; d3
            (doc['stock'].length > 1) + doc['new'].value     ; d0 d1
            doc['listed'].value > 4e3 ? ln(1) - -1 : 0       ; d2
            max(sqrt(doc['stock']), 1) % 2 == 0 || 1 > 2     ; d1
            """)
    void anExpressionComputesInDoubles(String formula, String ids) throws IOException {
        assertThat(found(filterBy(formula))).isEqualTo(ids);
    }

    @Test
    void anExpressionHoldsNoOtherCode() {
        assertRefused(filterBy("1; return true"), "[;] at position 1");
        assertRefused(filterBy("doc['stock'].sum()"), "[sum]");
        assertRefused(filterBy("doc['a\\'] + doc['b']"), "position 4");
        assertRefused(filterBy("1 +"), "ends too early");
        assertRefused(filterBy("(-".repeat(20_000)), "deep");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            {'span_term': {'tag': 'a'}}                                                                  ; position data
            {'span_first': {'match': {'term': {'title': 'oak'}}, 'end': 2}}                              ; only span queries
            {'span_or': {'clauses': [{'span_term': {'title': 'a'}}, {'span_term': {'other': 'b'}}]}}     ; same field
            {'geo_polygon': {'place': {'points': [[0, 0], [4, 0]]}}}                                     ; [points]
            {'multi_match': {'query': 'oak', 'cutoff_frequency': 2, 'type': 'cross_fields'}}             ; [cutoff_frequency]
            """)
    void refuses(String query, String complaint) {
        assertRefused(json(query), complaint);
    }

    private static JsonNode filterBy(String formula) {
        return object(
                "script",
                object("script", object("lang", "expression", "source", formula, "params", object("least", 4))));
    }

    private static String found(JsonNode query) throws IOException {
        return String.join(" ", new TreeSet<>(INDEX.search(query).keySet()));
    }

    private static void assertRefused(JsonNode query, String complaint) {
        assertThatThrownBy(() -> INDEX.search(query))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining(complaint);
    }
}
