package io.sluice.tool.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.json.RawJson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldTypeOrderTest {
    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"b\": 1}", "{\"b\": null}", "{\"b\": []}", "[{\"b\": [null]}]"})
    void anObjectDoesNotRaceWithAValueInItsPlace(String object) {
        FieldTypeOrder fields = new FieldTypeOrder(_ -> false);
        fields.onSending(fields.in(RawJson.of("{\"a\": \"none\"}").tree()));
        assertThat(fields.mustWait(
                        fields.in(RawJson.of("{\"a\": " + object + "}").tree())))
                .isTrue();
    }
}
