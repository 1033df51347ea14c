package io.sluice.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.field.MappedCompletion;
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
    void whatRelease040IndexedDoesNotPassForCurrent() {
        long fingerprintIn040 = 478778307629255L;
        assertThat(schema().fingerprint()).isNotEqualTo(fingerprintIn040);
    }

    @Test
    void furtherFormsAreBoundedAndStopNoReplay() {
        ObjectNode document = Json.object();
        int inputs = 40;
        for (int i = 0; i < inputs; i++) document.withArrayProperty("hint").add("áo ".repeat(14) + i);
        var parsed = (ParsedDocument.Fields) DocumentParser.parse(schema(), "1", Json.toBytes(document));
        assertThat(parsed.fields().size() - inputs * 256).isBetween(10_000, 40_000);
        assertThat(parsed.cutInputs()).hasSize(inputs);
    }

    @Test
    void inputsAreCutOnlyOnceTheDocumentsRoomIsUsedUp() {
        ObjectNode document = Json.object();
        for (int inputs = 1; inputs <= 4; inputs++) {
            document.withArrayProperty("hint").add("áo ".repeat(13) + inputs);
            var parsed = (ParsedDocument.Fields) DocumentParser.parse(schema(), "1", Json.toBytes(document));
            assertThat(parsed.cutInputs().isEmpty())
                    .isEqualTo(parsed.fields().size() >= inputs << 13)
                    .isEqualTo(inputs <= 2);
        }
    }

    @Test
    void aPrefixIsSearchedInAllItsFormsOrRefused() {
        var field = (MappedCompletion) schema().field("hint");
        assertThat(field.formsOfPrefix("áo ".repeat(13), AnalysisMeter.forTexts(_ -> {})))
                .hasSize(1 << 13);
        assertThatThrownBy(() -> field.formsOfPrefix("áo ".repeat(14), AnalysisMeter.forTexts(_ -> {})))
                .hasMessageContaining("over 10000 forms of the prefix");
    }

    @Test
    void anAcceptedDocumentKeepsTheFirstTenThousandForms() {
        byte[] source = ("{\"hint\":\"" + "áo ".repeat(14) + "\"}").getBytes(UTF_8);
        assertThat(DocumentParser.parseLenient(schema(), "1", source))
                .filteredOn(field -> field.name().equals("hint"))
                .hasSizeBetween(10_000, (1 << 14) - 1);
    }
}
