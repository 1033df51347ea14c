package io.sluice.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries on places, half floats and binary values. */
class FieldTypesTest {
    private static final MemoryIndex INDEX = new MemoryIndex(
            Schema.of(Json.object(), json("""
                {'properties': {'at': {'type': 'geo_point', 'ignore_malformed': true}, 'half': {'type': 'half_float'},
                  'kept': {'type': 'binary', 'store': true}, 'lost': {'type': 'binary'}, 'name': {'type': 'text'},
                  'host': {'type': 'ip', 'index': false}, 'near': {'type': 'geo_point', 'index': false}}}""")),
            Stream.of(
                            "{'at': [2.35, 48.85], 'half': 0.1, 'kept': 'YQ==', 'lost': 'YQ=='}",
                            "{'at': {'lat': 48.86, 'lon': '2.36'}, 'half': 2049, 'name': 'x'}",
                            "{'at': ['u09tvw0', [179.5, 0], null]}",
                            "{'at': 'POINT (-0.12 51.5)', 'host': '10.0.0.1', 'near': '1,1'}",
                            "{'at': [{'type': 'Point', 'coordinates': [-179.5, 1]}, '40.7, -74']}",
                            "{'at': [{'lat': 'NaN', 'lon': 0}, 'here!', [1]], 'name': 'y'}")
                    .map(FieldTypesTest::json)
                    .toList());

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'geo_distance': {'distance': '5km', 'at': '48.85,2.35'}}                           | d0 d1 d2
            {'geo_distance': {'distance': 100, 'at': [2.35, 48.85]}}                            | d0
            {'geo_distance': {'distance': '220mi', 'at': {'lat': 48.85, 'lon': 2.35}}}          | d0 d1 d2 d3
            {'geo_distance': {'distance': '1km', 'no': '0,0', 'ignore_unmapped': true}}         | ``
            {'geo_bounding_box': {'at': {'top_left': '2,179', 'bottom_right': '-1,-179'}}}      | d2 d4
            {'geo_bounding_box': {'at': {'top_right': [0, 52], 'bottom_left': [-75, 40]}}}      | d3 d4
            {'geo_bounding_box': {'at': {'top': 52, 'left': -1, 'bottom': 50, 'right': 3}}}     | d3
            {'exists': {'field': 'at'}}                                                         | d0 d1 d2 d3 d4
            {'exists': {'field': 'kept'}}                                                       | d0
            {'exists': {'field': 'lost'}}                                                       | ``
            {'term': {'host': '10.0.0.0/8'}}                                                    | d3
            {'geo_distance': {'distance': '1km', 'near': '1,1'}}                                | d3
            {'term': {'half': 0.09998}}                                                         | d0
            {'range': {'half': {'lte': 2048, 'gt': 0.1}}}                                       | d1
            {'multi_match': {'query': 'y', 'fields': ['a*', 'kep*', 'name']}}                   | d5
            """)
    void matches(String query, String ids) throws IOException {
        assertThat(String.join(" ", new TreeSet<>(INDEX.search(json(query)).keySet())))
                .isEqualTo(ids);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'geo_distance': {'distance': '5 leagues', 'at': '0,0'}}                    | known unit
            {'geo_distance': {'distance': '5km', 'at': '100,0'}}                        | invalid latitude
            {'geo_distance': {'distance': '5km', 'name': '0,0'}}                        | geo_point field [name]
            {'geo_bounding_box': {'at': {'top_left': '0,0', 'bottom_right': '1,1'}}}    | top below
            {'term': {'at': '0,0'}}                                                     | geo query
            {'term': {'kept': 'YQ=='}}                                                  | does not support searching
            {'function_score': {'field_value_factor': {'field': 'at'}}}      | do not support field [at] of type [geo_point]
            {'term': {'half': 70000}}                                                   | finite
            """)
    void refuses(String query, String words) {
        assertThatThrownBy(() -> INDEX.compile(json(query)))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining(words);
    }
}
