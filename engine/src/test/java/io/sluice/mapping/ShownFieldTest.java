package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.json.Json;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShownFieldTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'type': 'date', 'format': 'epoch_second'}                        | {'f': 1700000000}           | ['1700000000']
            {'type': 'date', 'null_value': '2026-01-01'}                      | {'f': null}                 | ['2026-01-01T00:00:00.000Z']
            {'type': 'long', 'doc_values': false, 'null_value': 4}            | {'f': [null, '12', '']}     | [4,12,4]
            {'type': 'long', 'ignore_malformed': true}                        | {'f': [null, 'x', 2.5]}     | [2]
            {'type': 'byte', 'ignore_malformed': true}                        | {'f': [1000, 'Infinity', 7]} | [7]
            {'type': 'date', 'ignore_malformed': true}                        | {'f': ['now', '2026-01-01']} | ['2026-01-01T00:00:00.000Z']
            {'type': 'ip', 'ignore_malformed': true}                          | {'f': ['x', '0:0::0:1']}    | ['::1']
            {'type': 'boolean', 'doc_values': false}                          | {'f': ['true', '']}         | [true,false]
            {'type': 'keyword', 'normalizer': 'lowercase', 'ignore_above': 4} | {'f': ['Acme', 'Too long']} | ['acme']
            {'type': 'text'}                                                  | {'copied': 'b', 'f': 'a'}   | ['a','b']
            """)
    void aSourcesValuesAreShownAsTheyWereIndexed(String mapping, String source, String shown) {
        Schema schema = Schema.of(
                Json.object(),
                json("{'properties': {'copied': {'type': 'keyword', 'copy_to': 'f'}, 'f': " + mapping + "}}"));
        ShownField field = ShownField.of(Objects.requireNonNull(schema.field("f")), null);
        assertThat(Json.MAPPER.createArrayNode().addAll(field.inSource(schema, json(source))))
                .hasToString(shown.replace('\'', '"'));
    }

    @ParameterizedTest
    @CsvSource({"long, 9007199254740993", "unsigned_long, 18446744073709551615"})
    void aFormatKeepsEveryDigit(String type, String number) {
        Schema schema = Schema.of(Json.object(), json("{'properties': {'f': {'type': '" + type + "'}}}"));
        ShownField field = ShownField.of(Objects.requireNonNull(schema.field("f")), "0");
        assertThat(field.inSource(schema, json("{'f': " + number + "}"))
                        .getFirst()
                        .asText())
                .isEqualTo(number);
    }
}
