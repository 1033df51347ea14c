package io.sluice.indices.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.MappingMerger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MappingLayersTest {
    private static ObjectNode fields(String properties) {
        return (ObjectNode) Json.parse(
                ("{'properties':{" + properties + "}}").replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void theStrongerFieldWinsHoweverEitherIsSpelled() {
        List<String> spellings = List.of("'a.b':@", "'a':{'properties':{'b':@}}", "'a':{'properties':{}},'a.b':@");
        for (String below : spellings) {
            for (String above : spellings) {
                ObjectNode weaker = fields(below.replace("@", "{'type':'keyword','ignore_above':8}"));
                ObjectNode stronger = fields(above.replace("@", "{'type':'keyword'}"));
                ObjectNode expected = fields("'a':{'properties':{'b':{'type':'keyword'}}}");
                assertThat(MappingLayers.overlay(weaker, stronger)).isEqualTo(expected);
                assertThat(MappingLayers.overlay(fields(below.replace("@", "{'type':'long'}")), stronger))
                        .isEqualTo(expected);
                assertThat(MappingMerger.expanded(MappingLayers.blend(weaker, stronger)))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void anEmptyObjectStaysAnObject() {
        ObjectNode empty = fields("'a':{'properties':{}}");
        assertThat(MappingLayers.overlay(empty, empty)).isEqualTo(empty);
    }

    @Test
    void noLayerChangesWhetherAnObjectIsNested() {
        ObjectNode nested = fields("'a.o':{'type':'nested'}");
        ObjectNode plain = fields("'a':{'properties':{'o':{'type':'object'}}}");
        assertThatThrownBy(() -> MappingLayers.overlay(nested, plain))
                .hasMessageContaining("from nested to non-nested for [a.o]");
        assertThatThrownBy(() -> MappingLayers.overlay(plain, nested))
                .hasMessageContaining("from non-nested to nested");
        assertThat(MappingLayers.overlay(nested, fields("'a.o.n':{'type':'long'}")))
                .isEqualTo(fields("'a':{'properties':{'o':{'type':'nested','properties':{'n':{'type':'long'}}}}}"));
    }
}
