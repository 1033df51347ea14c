package io.sluice.tool.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A bar stands for the end of a line. */
class InputKindTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            |{'index': {'_id': 1}}|{'a': 1}; line 2 is a bulk action
            \uFEFF| |{'create': {}}|{'a': 1}; line 3 is a bulk action
            POST _bulk|{'update': {'_id': 1}}|{'doc': {}}; line 2 is a bulk action
            {'a': 1}|{'delete': {'_id': 1}}; line 2 is a bulk action
            |[|{'a': 1},|{'a': 2}|]; JSON array
            // items|[{'a': 1},|{'a': 2}|]; JSON array
            {|'sizes': [|{'a': 1}|]|}; several lines
            {'items': [|{'a': 1}|]}; several lines
            {'took': 1, 'hits': {'hits': [{'_id': '1', '_source': {}}]}}; whole answer
            {'docs': [{'_id': '1', '_source': {}}]}; whole answer
            {'products': [{'a': 1}, {'a': 2}], 'total': 2}|; the list [products]
            {'status': 'OK', 'total': 40, 'rows': [{'a': 1}, {'a': 2}]}; the list [rows]
            {'data': {'items': [{'a': 1}, {'a': 2}]}}; the list [data.items]
            """)
    void jsonOfAnotherKindIsRefused(String input, String complaint) {
        assertThatIOException().isThrownBy(() -> documentLines(input)).withMessageContaining(complaint);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'update': {'by': 'ann'}}|{'index': 4}; [1, 2]
            {'_id': '1', '_source': {'index': {}}}; [1]
            {'status': 'paid', 'total': 40, 'lines': [{'a': 1}, {'a': 2}]}; [1]
            {'total': 39.9, 'lines': [{'a': 1}, {'a': 2}]}; [1]
            {'title': 'mug', 'offers': [{'a': 1}, {'a': 2}]}; [1]
            {'offers': [{'a': 1}, {'a': 2}]}|{'offers': []}; [1, 2]
            [INFO] exporting|{'a': 1}|[|{|{'a': 2}; [2, 5]
            {'a': 'cut sho|{'a': 1}; [2]
            """)
    void documentsThatOnlyResembleItAreTaken(String input, String lines) throws IOException {
        assertThat(documentLines(input)).hasToString(lines);
    }

    /** Each of ten records is the second column, with its number for a #. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'object': 'list', 'data': [@], 'has_more': false}; {'a': #}; [data]
            {'type': 'FeatureCollection', 'features': [@]}; {'a': #}; [features]
            {'code': 0, 'result': {'cursor': 'x', 'rows': [@]}}; [#, 'mug']; [result.rows]
            {'price': {@}}; '#': 9.5; [price]
            {@}; 'sku-#': {'a': 1}; around its records
            """)
    void aLoneObjectAroundManyRecordsIsRefused(String wrapper, String record, String complaint) throws IOException {
        String input = wrapper.replace(
                "@",
                IntStream.range(0, 10)
                        .mapToObj(n -> record.replace("#", String.valueOf(n)))
                        .collect(Collectors.joining(",")));
        assertThatIOException().isThrownBy(() -> documentLines(input)).withMessageContaining(complaint);
        assertThat(documentLines(input + "|" + input)).containsExactly(1L, 2L);
    }

    @Test
    void aLoneProductWithManyVariantsIsKnownByItsId() throws IOException {
        String product = "{'sku': 'a', 'variants': [" + "{'size': 1},".repeat(10) + "{}]}";
        assertThat(documentLines(product, "--id-field=sku")).containsExactly(1L);
        assertThatIOException()
                .isThrownBy(() -> documentLines(product, "--id-field=size"))
                .withMessageContaining("[variants]");
    }

    private static List<Long> documentLines(String input, String... options) throws IOException {
        Lines lines = new Lines(new ByteArrayInputStream(
                input.replace('\'', '"').replace("|", "\r\n").getBytes(StandardCharsets.UTF_8)));
        ItemParser parser = CommandLine.populateCommand(new ItemParser(), options);
        List<Long> taken = new ArrayList<>();
        for (Lines.Line line; (line = lines.next()) != null; ) {
            try {
                if (parser.parse(line) != null) taken.add(line.number());
            } catch (ItemParser.BadLineException _) {
                // The command names such a line and goes on.
            }
        }
        parser.checkEnd();
        return taken;
    }
}
