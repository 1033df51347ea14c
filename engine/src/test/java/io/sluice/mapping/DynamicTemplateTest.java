package io.sluice.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DynamicTemplateTest {
    private static final Schema SCHEMA = Schema.of(Json.object(), json("""
            {'dynamic_templates': [
              {'places': {'match': '*_at', 'unmatch': 'made_*', 'mapping': {'type': 'geo_point'}}},
              {'opaque': {'match': 'raw', 'match_mapping_type': 'object', 'mapping': {'enabled': false}}},
              {'parts': {'match': 'part', 'match_mapping_type': 'object', 'mapping': {'properties': {'n': {'type': 'byte'}}}}},
              {'facets': {'path_match': '*.f*', 'path_unmatch': '*.free', 'match_mapping_type': 'string', 'mapping': {'type': 'keyword', 'copy_to': 'all_{name}'}}},
              {'numbers': {'match_mapping_type': 'double', 'mapping': {'type': '{dynamic_type}', 'index': false}}}],
             'properties': {'only': {'type': 'object', 'dynamic': 'strict_allow_templates'}, 'some': {'type': 'object', 'dynamic': 'false_allow_templates'}}}"""));

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static Schema after(String document) {
        byte[] source = Json.toBytes(json(document));
        Schema grown = SCHEMA.mergeDynamic(
                ((ParsedDocument.NeedsMapping) DocumentParser.parse(SCHEMA, "1", source)).addition());
        assertThat(DocumentParser.parse(grown, "1", source)).isInstanceOf(ParsedDocument.Fields.class);
        return grown;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'a_at': [1, 2], 'b_at': {'lat': 1, 'lon': 2}, 'c_at': '1,2', 'made_at': 1} | a_at:geo_point b_at:geo_point c_at:geo_point made_at:long
            {'raw': {'x': 1}, 'part': {'n': 1, 'm': 1}, 'price': 1.5}                   | part.m:long part.n:byte price:float
            {'a': {'fit': 'x', 'free': true}}                                           | a.fit:keyword a.free:boolean all_fit.keyword:keyword all_fit:text
            {'only': {'price': 1.5}, 'some': {'price': 1.5, 'n': 1, 'deep': {'x': 1.5}}} | only.price:float some.price:float
            """)
    void theFirstMatchingTemplateMapsANewField(String document, String fields) {
        assertThat(after(document).fieldsMatching("*").stream().map(field -> field.name() + ":" + field.type()))
                .containsExactlyInAnyOrder(fields.split(" ", -1));
    }

    @Test
    void aStrictObjectRefusesWhatNoTemplateMatches() {
        assertThatThrownBy(() -> after("{'only': {'n': 1}}"))
                .hasMessageContaining("strict_allow_templates, dynamic introduction of [n]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'t': {'mapping': {'type': 'keywrod'}}}                 | [keywrod]
            {'t': {'match_pattern': 'regex', 'match': '(', 'mapping': {}}} | [match]
            {'t': {'match_mapping_type': 'text', 'mapping': {}}}    | [match_mapping_type]
            {'t': {'match': '*'}}                                   | requires [mapping]
            """)
    void aTemplateThatCannotWorkIsRefusedAtOnce(String template, String words) {
        assertThatThrownBy(() -> SCHEMA.merge(json("{'dynamic_templates': [" + template + "]}")))
                .hasMessageContaining(words);
    }
}
