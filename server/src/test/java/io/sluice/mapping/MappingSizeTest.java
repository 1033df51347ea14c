package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static io.sluice.mapping.SchemaTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.write.Operations;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MappingSizeTest {
    private static final String HALF = "n".repeat(MappingSize.MAX_NAME_LENGTH / 2);
    private static final Schema EMPTY = Schema.of(Json.object(), Json.object());

    @Test
    void aFullNameIsLimitedHoweverItComes() {
        String limit = "longer than the limit of [2048]";
        ObjectNode nested = json("{'properties': {'%s.%s': {'type': 'long'}}}".formatted(HALF, HALF));
        assertRefused(() -> Schema.ofNew(Json.object(), nested), "illegal_argument", limit);
        assertRefused(() -> EMPTY.merge(nested), "illegal_argument", limit);
        assertRefused(() -> parse(EMPTY, "{'%s': {'%s': 1}}".formatted(HALF, HALF)), "illegal_argument", limit);
        assertRefused(
                () -> parse(EMPTY, "{'%s': 'and its keyword'}".formatted(HALF + HALF)), "illegal_argument", limit);
        assertRefused(() -> EMPTY.merge(copyingTo(HALF + HALF + "x")), "mapper_parsing", limit);
        assertThat(parse(EMPTY, "{'%s': 1}".formatted(HALF + HALF))).isInstanceOf(ParsedDocument.NeedsMapping.class);
    }

    @Test
    void aStoredMappingWithLongNamesStillWorksAndGrows() {
        String name = "n".repeat(40_000);
        ObjectNode stored = json("{'properties': {'%s': {'type': 'long'}}}".formatted(name));
        Schema schema = Schema.of(Json.object(), stored).merge(stored).merge(copyingTo("all"));
        assertThat(parse(schema, "{'%s': 1}".formatted(name))).isInstanceOf(ParsedDocument.Fields.class);
        assertThat(parse(schema, "{'%s': 1, 'b': 1}".formatted(name))).isInstanceOf(ParsedDocument.NeedsMapping.class);
    }

    @Test
    void aDocumentThatFollowsAStoredTargetWhichCannotBeAFieldIsRefused() {
        Schema schema = Schema.of(Json.object(), copyingTo("x".repeat(60_000)));
        assertRefused(() -> parse(schema, "{'a': 'hi'}"), "illegal_argument", "longer than the limit");
        assertRefused(
                () -> parse(Schema.of(Json.object(), copyingTo("x\ud800")), "{'a': 'hi'}"),
                "illegal_argument",
                "surrogate");
    }

    @Test
    void aTemplateCannotMakeAHugeMappingOfASmallDocument() {
        String fields = IntStream.range(0, 900).mapToObj(n -> "'f" + n + "': 1").collect(Collectors.joining(","));
        assertRefused(
                () -> parse(templated("m".repeat(20_000)), "{" + fields + "}"), "illegal_argument", "mapping size");
        assertRefused(
                () -> parse(templated("{name}".repeat(10_000)), "{'" + HALF + "': 1}"),
                "illegal_argument",
                "mapping size");
    }

    @Test
    void aStoredMappingThatCannotFitTheHeapIsNotCompiled() {
        ObjectNode stored = Json.object();
        ObjectNode inner = stored.putObject("properties");
        for (int depth = 0; depth < 18; depth++)
            inner = inner.putObject("n".repeat(49_000)).putObject("properties");
        for (int n = 0; n < 950; n++) inner.putObject("f" + n).put("type", "long");
        assertThatThrownBy(() -> MappingSize.requireRoom(stored, 1L << 30)).hasMessageContaining("delete the index");
        MappingSize.requireRoom(stored, 16L << 30);
    }

    private static Schema templated(String note) {
        return EMPTY.merge(json("{'dynamic_templates': [{'t': {'mapping': {'meta': {'note': '" + note + "'}}}}]}"));
    }

    private static ObjectNode copyingTo(String target) {
        ObjectNode mapping = Json.object();
        mapping.putObject("properties").putObject("a").put("type", "text").put("copy_to", target);
        return mapping;
    }

    private static ParsedDocument parse(Schema schema, String source) {
        return DocumentParser.parse(schema, "1", Operations.json(source));
    }
}
