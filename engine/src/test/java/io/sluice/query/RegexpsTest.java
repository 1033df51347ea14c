package io.sluice.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegexpsTest {
    private static final Schema SCHEMA = Schema.of(Json.object(), json("""
            {'properties': {'title': {'type': 'text'}, 'sku': {'type': 'keyword'}, 'price': {'type': 'long'}, 'a^b': {'type': 'text'}}}"""));
    private static final MemoryIndex INDEX = new MemoryIndex(
            SCHEMA,
            List.of(
                    json("{'title': 'Shirt', 'sku': 'AB-12'}"),
                    json("{'title': 'Size M', 'sku': 'ab-7'}"),
                    json("{'title': 'Hat', 'a^b': 'red', 'price': 3}")));

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'regexp': {'sku': 'AB-[0-9]{1,3}'}}                                      ; d0
            {'regexp': {'sku': {'value': 'ab.*', 'case_insensitive': true}}}          ; d0 d1
            {'regexp': {'sku': {'value': 'ab-<1-9>', 'flags_value': 65535}}}          ; d1
            {'regexp': {'title': {'value': 's~(ize)', 'flags': 'COMPLEMENT'}}}        ; d0
            {'query_string': {'query': 'shirt S/M/L'}}                                ; d0 d1
            {'query_string': {'query': 'a\\\\^b:red'}}                                ; d2
            {'wrapper': {'query': 'eyJ0ZXJtIjp7InByaWNlIjozfX0='}}                    ; d2
            """)
    void finds(String query, String ids) throws IOException {
        assertThat(INDEX.search(json(query)).keySet()).containsExactlyInAnyOrder(ids.split(" "));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "((a{999}){999}){999}",
                "(a?){5000}",
                "(.*){999}",
                "(a|()){400}",
                ".*a.{30}",
                "a{2000000000,}",
                "(.*a.{9})&(.*b.{9})&(.*c.{9})&(.*d.{9})"
            })
    @Timeout(60)
    void aPatternThatWouldStallIsRefused(String pattern) {
        assertThatThrownBy(() -> QueryCompiler.compile(SCHEMA, json("{'regexp': {'sku': '" + pattern + "'}}"), 0))
                .isInstanceOfSatisfying(
                        SluiceException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(400));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'regexp': {'sku': '.*a.{9}'}}",
                "{'wildcard': {'sku': '*a?????????'}}",
                "{'regexp': {'sku': '(.*){50}'}}",
                "{'wildcard': {'sku': '********************'}}"
            })
    void soAreManyThatPassOneByOne(String clause) {
        QueryCompiler.compile(SCHEMA, json(clause), 0);
        ObjectNode many = json("{'bool': {'should': [" + String.join(",", Collections.nCopies(1_000, clause)) + "]}}");
        assertThatThrownBy(() -> QueryCompiler.compile(SCHEMA, many, 0)).hasMessageContaining("too complex together");
    }

    private static ObjectNode json(String text) {
        return (ObjectNode) Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
