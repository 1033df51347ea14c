package io.sluice.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedGeoPoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Odd values that OpenSearch 3.5 takes, and what it makes of them. */
final class ToleratedValuesTest {
    private static final Schema SCHEMA =
            Schema.ofNew((ObjectNode) json("{'mapping': {'ignore_malformed': true}}"), (ObjectNode) json("""
            {'dynamic': 'strict', 'properties': {
                'at': {'type': 'geo_point'}, 'on': {'type': 'boolean'}, 'tag': {'type': 'keyword'}, 'title': {'type': 'text'},
                'rank': {'type': 'rank_feature'}, 'ranks': {'type': 'rank_features'}, 'o': {'type': 'object'},
                'own': {'dynamic': 'strict', 'properties': {'inner': {'type': 'object'}}}}}"""));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'lat': 40, 'lon': 286}                     | 40  | -74
            [286, 40]                                   | 40  | -74
            '40,286'                                    | 40  | -74
            {'type': 'Point', 'coordinates': [286, 40]} | 40  | -74
            '92,10'                                     | 88  | -170
            '-100,-190'                                 | -80 | -10
            '200,0'                                     | -20 | 180
            '275,5'                                     | -85 | 5
            '0,-540'                                    | 0   | 180
            '0,-180'                                    | 0   | -180
            """)
    void aPlaceGoesOnRoundTheGlobe(String given, double latitude, double longitude) {
        String source = "{'at': " + given + "}";
        assertThat(fieldsOf(source)).isNotEmpty().isEqualTo(fieldsOf("{'at': '" + latitude + "," + longitude + "'}"));
        assertThat(((MappedGeoPoint) SCHEMA.field("at")).inSource(json(source)))
                .containsExactly(new GeoPoint(latitude, longitude));
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN,1", "Infinity,1", "1,Infinity", "POINT (286 40)"})
    void whatIsNoPlaceIsSkipped(String given) {
        assertThat(fieldsOf("{'at': '" + given + "'}")).isEmpty();
    }

    static List<String> skipped() {
        return List.of(
                "'on': 'yes'",
                "'on': [1, {'a': true}]",
                "'tag': {'a': 'x'}",
                "'title': {'a': 'x'}",
                "'rank': 'high'",
                "'rank': {'a': 1}",
                "'o': {'new': null}",
                "'o': {'new.er': null}",
                "'own': {'inner': {'new': null}}");
    }

    @ParameterizedTest
    @MethodSource("skipped")
    void theRestOfTheDocumentIsIndexed(String member) {
        assertThat(fieldsOf("{" + member + ", 'at': '1,2'}")).isEqualTo(fieldsOf("{'at': '1,2'}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'new': null}",
                "{'o.new': null}",
                "{'own': {'new': null}}",
                "{'o': {'new': [null]}}",
                "{'o': {'new': null, 'newer': 1}}",
                "{'ranks': 'high'}"
            })
    void othersAreStillRefused(String source) {
        assertThatThrownBy(() -> fieldsOf(source)).isInstanceOf(SluiceException.class);
    }

    @Test
    void readersOfASourceLeaveOutWhatWasSkipped() {
        assertThat(SCHEMA.field("on").indexedText(json("'yes'"))).isNull();
        assertThat(SCHEMA.field("tag").indexedText(json("{'a': 'x'}"))).isNull();
    }

    private static List<String> fieldsOf(String source) {
        var parsed = (ParsedDocument.Fields) DocumentParser.parse(SCHEMA, "1", bytes(source));
        return parsed.fields().stream().map(Object::toString).toList();
    }

    private static JsonNode json(String singleQuoted) {
        return Json.parse(bytes(singleQuoted));
    }

    private static byte[] bytes(String singleQuoted) {
        return singleQuoted.replace('\'', '"').getBytes(UTF_8);
    }
}
