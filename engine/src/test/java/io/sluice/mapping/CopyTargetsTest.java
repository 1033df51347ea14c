package io.sluice.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyTargetsTest {
    private static final String OTHERS = """
            'seller':{'properties':{'name':{'type':'text','fields':{'raw':{'type':'keyword'}}}}},'blob':{'enabled':false}""";

    @ParameterizedTest
    @CsvSource({
        "seller,is an object",
        "seller.name.raw,inside another field",
        "_id,metadata",
        "a..b,empty",
        "blob.x,not enabled"
    })
    void aTargetThatCanTakeNoValueIsRefused(String target, String complaint) {
        assertThatThrownBy(() -> Schema.ofNew(Json.object(), properties(copying(target) + "," + OTHERS)))
                .hasMessageContainingAll("[title]", complaint);
        assertThatThrownBy(() -> Schema.ofNew(Json.object(), properties(OTHERS)).merge(properties(copying(target))))
                .hasMessageContainingAll("[title]", complaint);
    }

    @Test
    void aTargetCannotBecomeAnObjectLater() {
        Schema schema = Schema.ofNew(Json.object(), properties(copying("seller")));
        assertThatThrownBy(() -> schema.merge(properties(OTHERS))).hasMessageContaining("is an object");
        assertThatThrownBy(() ->
                        DocumentParser.parse(schema, "1", "{\"seller\":{\"id\":1}}".getBytes(StandardCharsets.UTF_8)))
                .hasMessageContaining("is an object");
    }

    @Test
    void aStoredMappingWithSuchATargetStillOpensAndGrows() {
        Schema stored = Schema.of(Json.object(), properties(copying("seller") + "," + OTHERS));
        assertThat(stored.merge(properties("'price':{'type':'long'}")).field("price"))
                .isNotNull();
    }

    private static String copying(String target) {
        return "'title':{'type':'text','copy_to':'" + target + "'}";
    }

    private static ObjectNode properties(String fields) {
        return (ObjectNode) Json.parse(
                ("{'properties':{" + fields + "}}").replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
