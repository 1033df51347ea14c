package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.ValueFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
    private static final Schema BASE = schema("""
            {'properties': {'title': {'type': 'text', 'fields': {'raw': {'type': 'keyword', 'ignore_above': 10}}},
             'seller.rank': {'type': 'integer'}, 'blob': {'enabled': false}}}""");

    static Schema schema(String mappings) {
        return Schema.of(Json.object(), json(mappings));
    }

    static void assertRefused(Runnable call, String type, String reason) {
        assertThatThrownBy(call::run).isInstanceOfSatisfying(SluiceException.class, e -> {
            assertThat(e.status()).isEqualTo(400);
            assertThat(e.type()).startsWith(type);
            assertThat(e.reason()).contains(reason);
        });
    }

    @Test
    void canonicalMappingExpandsDotsAndDropsDefaults() {
        Schema schema = schema("""
                {'dynamic': false, '_meta': {'v': 1}, '_routing': {'required': 'true'}, 'properties': {
                 'a.b': {'type': 'keyword', 'index': true, 'ignore_above': '5', 'copy_to': 'c'}, 'empty': {'type': 'object'}}}""");
        assertThat(schema.mappings()).isEqualTo(json("""
                {'dynamic': 'false', '_meta': {'v': 1}, '_routing': {'required': true}, 'properties': {
                 'a': {'properties': {'b': {'type': 'keyword', 'ignore_above': 5, 'copy_to': ['c']}}}, 'empty': {'type': 'object'}}}"""));
        assertThat(schema.routingRequired()).isTrue();
        assertThat(schema("{}").mappings()).isEmpty();
    }

    @Test
    void mergeAddsFieldsAndKeepsSubfields() {
        Schema merged = BASE.merge(json("""
                {'properties': {'title': {'type': 'text', 'search_analyzer': 'simple', 'fields': {'en': {'type': 'text'}}},
                 'seller': {'properties': {'name': {'type': 'keyword'}}}}}"""));
        assertThat(merged.fieldsMatching("*"))
                .extracting(MappedField::name)
                .containsExactlyInAnyOrder("title", "title.raw", "title.en", "seller.rank", "seller.name");
        assertThat(BASE.field("seller.name")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'title': {'type': 'long'}}                                   | illegal_argument | from type [text] to [long]
            {'title.x': {'type': 'long'}}                                 | illegal_argument | from type [text] to [object]
            {'seller': {'type': 'long'}}                                  | illegal_argument | from type [object] to [long]
            {'title': {'type': 'text', 'analyzer': 'english'}}            | illegal_argument | [analyzer] from [default] to [english]
            {'seller.rank': {'type': 'integer', 'index': false}}          | illegal_argument | [index]
            {'title': {'type': 'text', 'fields': {'raw': {'type': 'keyword', 'doc_values': false}}}} | illegal_argument | [doc_values]
            {'blob': {'enabled': true}}                                   | illegal_argument | [enabled]
            {'': {'type': 'long'}}                                        | illegal_argument | empty
            {'x': {'type': 'xy_shape'}}                                   | mapper_parsing   | [xy_shape]
            {'x': {'type': 'long', 'colour': 1}}                          | mapper_parsing   | [colour]
            {'x': {'type': 'text', 'similarity': 'flat'}} | mapper_parsing | [flat]
            {'x': {'type': 'text', 'analyzer': 'klingon'}}                | mapper_parsing   | [klingon]
            {'x': {'type': 'long', 'null_value': 'none'}}                 | mapper_parsing   | [null_value]
            {'x': {'type': 'date', 'format': 'nonsense'}}                 | mapper_parsing   | [nonsense]
            {'x': {'type': 'scaled_float'}}                               | mapper_parsing   | [scaling_factor]
            {'_id': {'type': 'long'}}                                     | mapper_parsing   | metadata field
            """)
    void refusesByName(String properties, String type, String reason) {
        assertRefused(() -> BASE.merge(json("{'properties': " + properties + "}")), type, reason);
    }

    @Test
    void whetherRoutingIsRequiredCannotChange() {
        ObjectNode required = json("{'_routing': {'required': true}}");
        assertRefused(() -> BASE.merge(required), "illegal_argument", "[required] from [false] to [true]");
        Schema routed = Schema.of(Json.object(), required);
        assertRefused(() -> routed.merge(json("{'_routing': {'required': false}}")), "illegal_argument", "[_routing]");
        assertThat(routed.merge(required).merge(BASE.mappings()).routingRequired())
                .isTrue();
    }

    @Test
    void anOptionThatIsNullRemovesNothing() {
        Schema strict = BASE.merge(json("{'dynamic': 'strict', '_meta': {'v': 1}}"));
        ObjectNode nulls =
                json("{'dynamic': null, '_meta': null, 'properties': {'title': {'type': 'text', 'fields': null}}}");
        assertThat(strict.merge(nulls).mappings()).isEqualTo(strict.mappings());
    }

    @Test
    void theWordDefaultIsAValueLikeAnyOther() {
        String with = "{'properties': {'a': {'type': 'keyword', 'null_value': 'default'}}}";
        String without = "{'properties': {'a': {'type': 'keyword'}}}";
        assertRefused(() -> schema(with).merge(json(without)), "illegal_argument", "[null_value]");
        assertRefused(() -> schema(without).merge(json(with)), "illegal_argument", "[null_value]");
    }

    @Test
    void theFirstDynamicMappingOfAFieldWins() {
        ObjectNode late = json(
                "{'properties': {'title': {'type': 'long'}, 'title.x': {'type': 'long'}, 'seller': {'type': 'long'}}}");
        assertThat(BASE.mergeDynamic(late).mappings()).isEqualTo(BASE.mappings());
    }

    @Test
    void limitsCountObjectsAndSubfields() {
        assertThat(Schema.of(json("{'mapping': {'total_fields': {'limit': '5'}}}"), BASE.mappings())
                        .mappings())
                .isEqualTo(BASE.mappings());
        assertRefused(
                () -> Schema.of(json("{'mapping': {'total_fields': {'limit': 4}}}"), BASE.mappings()),
                "illegal_argument",
                "total fields [4]");
        assertRefused(
                () -> schema("{'properties': {'" + "a.".repeat(5000) + "a': {'type': 'long'}}}"),
                "illegal_argument",
                "depth [20]");
    }

    @Test
    void sortValuesReadBackAsTheSameDocValue() {
        Schema schema = schema(
                "{'properties': {'f': {'type': 'float'}, 's': {'type': 'scaled_float', 'scaling_factor': 100}, 'l': {'type': 'long'}}}");
        for (MappedField field : schema.fieldsMatching("*")) {
            ValueFormat format = field.format(null, null);
            for (String value : List.of("79.99", "-0.1", "9007199254740993", "Infinity", "-Infinity")) {
                long docValue = format.docValue(Json.MAPPER.valueToTree(value), () -> 0);
                assertThat(format.docValue(Json.parse(Json.toBytes(format.sortValue(docValue))), () -> 0))
                        .as(field + " " + value)
                        .isEqualTo(docValue);
            }
        }
    }
}
