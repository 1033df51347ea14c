package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static io.sluice.mapping.SchemaTest.assertRefused;
import static io.sluice.mapping.SchemaTest.schema;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexableField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentParserTest {
    private static final Schema SCHEMA = schema("""
            {'properties': {
              'n': {'type': 'byte', 'null_value': 9}, 'exact': {'type': 'long', 'coerce': false},
              'loose': {'type': 'long', 'ignore_malformed': true}, 'on': {'type': 'boolean'}, 'at': {'type': 'date'},
              'tag': {'type': 'keyword', 'copy_to': 'whole'}, 'short': {'type': 'keyword', 'ignore_above': 2},
              'whole': {'type': 'text', 'analyzer': 'keyword', 'copy_to': 'tag'},
              'cost': {'type': 'scaled_float', 'scaling_factor': 100}, 'place': {'type': 'geo_point'},
              'fixed': {'dynamic': 'strict', 'properties': {'inner': {'type': 'object'}}},
              'open': {'dynamic': false, 'properties': {'known': {'type': 'long'}}}, 'off': {'enabled': false}}}""");

    private static byte[] bytes(String source) {
        return source.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    private static String describe(List<IndexableField> fields) {
        return fields.stream()
                .map(field -> field.name() + (field.numericValue() == null ? "" : "=" + field.numericValue()))
                .collect(Collectors.joining(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'n': ['7', -2.9, [null], '']}                              | n=7 n=-2 n=9 n=9
            {'exact': 9007199254740993}                                 | exact=9007199254740993
            {'loose': ['x', {'a': 1}, 3]}                               | loose=3
            {'at': ['1970-01-02', 5, '1970-01-01T01:00:00.5+01:00']}    | at=86400000 at=5 at=500
            {'tag': 'a', 'short': ['ab', 'abc']}                        | tag whole short
            {'open.known': 1, 'open': [{'x': {'known': 2}, 'known': 3}]}| open.known=1 open.known=3
            {'off': [1, {'a': 'b'}], 'off.c': 1, 'new': null, 'n': 1}   | n=1
            """)
    void indexesValues(String source, String expected) {
        assertThat(describe(((ParsedDocument.Fields) DocumentParser.parse(SCHEMA, "1", bytes(source))).fields()))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'n': 128}                        | mapper_parsing   | field [n] of type [byte] in document with id '1'
            {'n': '1e999999999'}              | mapper_parsing   | out of range
            {'n': true}                       | mapper_parsing   | not a JSON number
            {'exact': 1.5}                    | mapper_parsing   | decimal part
            {'cost': 1e17}                    | mapper_parsing   | too large for its [scaling_factor]
            {'cost': -1e300}                  | mapper_parsing   | too large for its [scaling_factor]
            {'on': 1}                         | mapper_parsing   | [true] or [false]
            {'place': 48}                     | mapper_parsing   | not a point
            {'place': true}                   | mapper_parsing   | not a point
            {'at': '2026-02-30'}              | mapper_parsing   | failed to parse date
            {'tag': {'a': 1}}                 | mapper_parsing   | an object is not a value
            {'tag.a': 1}                      | mapper_parsing   | not an object
            {'open': 1}                       | mapper_parsing   | found a concrete value
            {'a..b': 1}                       | mapper_parsing   | empty
            {'_id': 'x'}                      | mapper_parsing   | metadata field
            {'n': 1, 'n': 2}                  | mapper_parsing   | Duplicate
            {'n': 1} {}                       | mapper_parsing   | after the document
            [1]                               | mapper_parsing   | JSON object
            {'n': [1                          | mapper_parsing   | end-of-input
            {'fixed': {'inner': {'x': 1}}}    | strict_dynamic   | [x] within [fixed.inner]
            {'new': [1, 1.5]}                 | illegal_argument | from type [long] to [float]
            {'new': 99999999999999999999}     | mapper_parsing   | field [new]
            """)
    void refusesWithTheCause(String source, String type, String reason) {
        assertRefused(() -> DocumentParser.parse(SCHEMA, "1", bytes(source)), type, reason);
    }

    @Test
    void refusesWhatTheIndexWriterWould() {
        for (String field : List.of("tag", "whole")) {
            assertRefused(
                    () -> DocumentParser.parse(SCHEMA, "1", bytes("{'" + field + "': '" + "é".repeat(16_384) + "'}")),
                    "illegal_argument",
                    "immense term");
        }
        assertRefused(
                () -> DocumentParser.parse(SCHEMA, "1", bytes("{'n': [" + "1,".repeat(100_000) + "1]}")),
                "mapper_parsing",
                "100000 values");
        assertRefused(
                () -> DocumentParser.parse(SCHEMA, "1", "{}".getBytes(StandardCharsets.UTF_16)),
                "mapper_parsing",
                "UTF-8");
    }

    @Test
    void newFieldsAreMappedFromTheirValues() {
        byte[] source =
                bytes("{'a': {'i': 1, 'f': [1.5]}, 'a.b': true, 'day': '2026-01-05', 'digits': '2026', 'none': {}}");
        var needs = (ParsedDocument.NeedsMapping) DocumentParser.parse(schema("{}"), "1", source);
        Schema grown = schema("{}").mergeDynamic(needs.addition());
        assertThat(grown.mappings()).isEqualTo(json("""
                {'properties': {'a': {'properties': {'i': {'type': 'long'}, 'f': {'type': 'float'}, 'b': {'type': 'boolean'}}},
                 'day': {'type': 'date'}, 'none': {'type': 'object'},
                 'digits': {'type': 'text', 'fields': {'keyword': {'type': 'keyword', 'ignore_above': 256}}}}}"""));
        assertThat(DocumentParser.parse(grown, "1", source)).isInstanceOf(ParsedDocument.Fields.class);
    }

    @ParameterizedTest
    @CsvSource({"1234567890123456789, long", "-9223372036854775808, long", "9223372036854775808, float", "1.5, float"})
    void aDetectedNumberIsALongIfItFitsOne(String text, String type) {
        var needs = (ParsedDocument.NeedsMapping)
                DocumentParser.parse(schema("{'numeric_detection': true}"), "1", bytes("{'n': '" + text + "'}"));
        assertThat(needs.addition().at("/properties/n/type").asText()).isEqualTo(type);
    }

    @Test
    void aLenientPassKeepsWhatStillFits() {
        byte[] source =
                bytes("{'n': [1, 'x', {'y': [2]}, 3], 'fixed': {'z': {'n': 4}}, 'new': 5, 'tag.a': [6], 'exact': 7}");
        assertThat(describe(DocumentParser.parseLenient(SCHEMA, "1", source))).isEqualTo("n=1 n=3 exact=7");
    }
}
