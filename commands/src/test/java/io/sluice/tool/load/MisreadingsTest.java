package io.sluice.tool.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.RawJson;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MisreadingsTest {
    @ParameterizedTest
    @ValueSource(strings = {"10.99", "'10.99'", "' -.5 '", "'1e-1'", "'\\u001f10.5'", "[3, '+2.5']"})
    void aFractionIsCutHoweverItIsWritten(String value) {
        assertThat(cut("{'price': " + value + "}", "'price': {'type': 'long'}")).containsExactly("price");
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0", "'10.00'", "'1.5e1'", "''", "'1.2.3'", "'1.5f'", "'NaN'"})
    void aWholeNumberOrOtherTextIsNot(String value) {
        assertThat(cut("{'price': " + value + "}", "'price': {'type': 'long'}")).isEmpty();
    }

    @Test
    void copiesAndSubfieldsCutToo() {
        assertThat(cut("{'offer': 10.99}", """
                        'offer': {'type': 'double', 'copy_to': ['any.price'], 'fields': {'whole': {'type': 'integer'}}},
                        'any': {'properties': {'price': {'type': 'long', 'copy_to': 'further'}}},
                        'further': {'type': 'long'}""")).containsExactly("offer.whole", "any.price");
    }

    @Test
    void aFieldThatASwitchBroughtAlongWasNotGuessed() {
        Misreadings misreadings = new Misreadings();
        misreadings.note(1, json("{'price': 10.99}"));
        String whole = "{'mappings': {'properties': {'price': {'type': 'long'}}}}";
        assertThat(misreadings.by(json("{'old': " + whole + "}"), json("{'new': " + whole + "}")))
                .extracting(Misreadings.Found::guessed)
                .containsExactly(false);
    }

    @Test
    void aCutInANewIndexOfAnAliasIsNotTakenForOneInAnOldIndex() {
        Misreadings misreadings = new Misreadings();
        misreadings.note(1, json("{'price': 10.99}"));
        String whole = "{'mappings': {'properties': {'price': {'type': 'long'}}}}";
        assertThat(misreadings.by(json("{'old': " + whole + "}"), json("{'old': " + whole + ", 'new': " + whole + "}")))
                .extracting(Misreadings.Found::guessed)
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            float; 1.5, 4006381333931.0; ROUNDED
            float; 1.5, 16777217; ROUNDED
            float; 1.5, '1234567.89'; ROUNDED
            float; 1.5, 1e-60; ROUNDED
            float; 32.5, '32D'; CODE_AS_NUMBER
            long; 123, '00123'; CODE_AS_NUMBER
            long; 123, '12E3'; CODE_AS_NUMBER
            long; 123, '+4930'; CODE_AS_NUMBER
            date; '2024-01', '4711-01'; CODE_AS_DATE
            date; '2024-01-05', '4711-01-15'; CODE_AS_DATE
            date; '2024/01/05', '0815/01/15'; CODE_AS_DATE
            date; '2024-01-05', '20240105'; CODE_AS_DATE
            date; '2024-01-05', 1700000000; CODE_AS_DATE
            date; '2011-01-15', '2011-01'; PART_OF_A_DATE
            date; '2011-01', '2011'; PART_OF_A_DATE
            boolean; true, ''; EMPTY_AS_FALSE
            text; '', 10; QUANTITY_AS_TEXT
            text; '9.99', 10; QUANTITY_AS_TEXT
            text; 'N/A', '2024-01-05'; QUANTITY_AS_TEXT
            text; '20', '19.99'; QUANTITY_IN_QUOTES
            text; '', '05/01/2024'; QUANTITY_IN_QUOTES
            text; '', '5 Jan 2024'; QUANTITY_IN_QUOTES
            text; '', 'January 5, 2024'; QUANTITY_IN_QUOTES
            """)
    void theLineOfAMisreadValueIsFound(String type, String column, Misreading how) {
        assertThat(found(type, column)).containsExactly(new Misreadings.Found(2, "items", "v", type, how, true));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            float; 10.99, '10.50', 99999.99, 48.8566141, 0.30000000000000004, 1e20, 4711.0, ''
            long; 123, '123', '-5', ' 0 ', 12E3, 9007199254740993, '', '32D'
            date; '2024-01-05', '1899-12-30T10:00:00Z', '9999-12-31', '0001-01-01', 1700000000000, '1700000000000'
            date; '2024-01', '2024-02'
            boolean; true, 'false'
            text; 'M', 42, '', true
            text; '01234', 12345
            text; '123', '124', ''
            keyword; '4711-01', '007', 4006381333931.0
            """)
    void valuesThatAreKeptRaiseNoAlarm(String type, String column) {
        assertThat(found(type, column)).isEmpty();
    }

    private static List<Misreadings.Found> found(String type, String column) {
        Misreadings misreadings = new Misreadings();
        int line = 0;
        for (JsonNode value : json("[" + column + "]")) misreadings.note(++line, json("{'v': " + value + "}"));
        return misreadings.by(
                json("{}"), json("{'items': {'mappings': {'properties': {'v': {'type': '" + type + "'}}}}}"));
    }

    private static List<String> cut(String source, String properties) {
        Misreadings misreadings = new Misreadings();
        misreadings.note(1, json(source));
        return misreadings
                .by(json("{}"), json("{'items': {'mappings': {'properties': {" + properties + "}}}}"))
                .stream()
                .filter(found -> found.how() == Misreading.CUT_FRACTION)
                .map(Misreadings.Found::path)
                .toList();
    }

    private static JsonNode json(String text) {
        return RawJson.of(text.replace('\'', '"')).tree();
    }
}
