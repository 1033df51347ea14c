package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class PresentationTest {
    @Test
    void prettyKeepsHalfASurrogatePair() {
        String text = "a\ud800b";
        RestResponse answer = new Presentation(true, false, List.of()).render(SluiceException.illegalArgument(text));
        assertThat(Json.parse(answer.body()).at("/error/reason").asText()).isEqualTo(text);
    }
}
