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

    private static Schema schema() {
        ObjectNode settings = parsed("""
                {"analysis": {"filter": {"both": {"type": "asciifolding", "preserve_original": true}},
                  "analyzer": {"folded": {"tokenizer": "standard", "filter": ["both"]}}}}""");
        return Schema.of(settings, parsed("""
                {"properties": {"hint": {"type": "completion", "analyzer": "folded"}}}"""));
    }

    @Test
    void elevenWordsOfTwoSpellingsAreIndexedInEveryCombination() {
        byte[] source = ("{\"hint\":\"" + "áo ".repeat(11) + "\"}").getBytes(UTF_8);
        assertThat(DocumentParser.parseLenient(schema(), "1", source))
                .filteredOn(field -> field.name().equals("hint"))
                .hasSize(1 << 11);
    }

    @Test
    void furtherFormsAreBoundedAndGetNoDocumentRefused() {
        ObjectNode document = Json.object();
        int inputs = 40;
        for (int i = 0; i < inputs; i++) document.withArrayProperty("hint").add("áo ".repeat(14) + i);
        var parsed = (ParsedDocument.Fields) DocumentParser.parse(schema(), "1", Json.toBytes(document));
        assertThat(parsed.fields().size() - inputs * 256).isBetween(10_000, 40_000);
    }

    /** A known issue: the forms double with each word, so they must be cut somewhere. */
    @Test
    void fourteenSuchWordsAreStillIndexedInOnlySomeCombinations() {
        byte[] source = ("{\"hint\":\"" + "áo ".repeat(14) + "\"}").getBytes(UTF_8);
        assertThat(DocumentParser.parseLenient(schema(), "1", source))
                .filteredOn(field -> field.name().equals("hint"))
                .hasSizeBetween(10_000, (1 << 14) - 1);
    }
}
