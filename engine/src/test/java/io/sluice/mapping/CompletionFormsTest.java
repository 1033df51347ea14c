package io.sluice.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import org.junit.jupiter.api.Test;

final class CompletionFormsTest {
    private static ObjectNode parsed(String json) {
        return (ObjectNode) Json.parse(json.getBytes(UTF_8));
    }

    @Test
    void elevenWordsOfTwoSpellingsAreIndexedInEveryCombination() {
        ObjectNode settings = parsed("""
                {"analysis": {"filter": {"both": {"type": "asciifolding", "preserve_original": true}},
                  "analyzer": {"folded": {"tokenizer": "standard", "filter": ["both"]}}}}""");
        Schema schema = Schema.of(settings, parsed("""
                {"properties": {"hint": {"type": "completion", "analyzer": "folded"}}}"""));
        byte[] source = ("{\"hint\":\"" + "áo ".repeat(11) + "\"}").getBytes(UTF_8);
        assertThat(DocumentParser.parseLenient(schema, "1", source))
                .filteredOn(field -> field.name().equals("hint"))
                .hasSize(1 << 11);
    }
}
