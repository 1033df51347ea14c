package io.sluice.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.sluice.json.Json;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldLimitTest {
    private static final ObjectNode THREE_FIELDS = json("""
            {'dynamic_templates': [
              {'parts': {'match': 'part', 'mapping': {'properties': {'n': {'type': 'byte'}}}}},
              {'facets': {'match': 'f*', 'mapping': {'type': 'keyword', 'copy_to': 'all'}}}],
             'properties': {'shop': {'properties': {'name': {'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}}}}}""");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'a': [1, 2], 'none': null, 'empty': []}      | 4
            {'a': 'word'}                                 | 5
            {'shop': {'name': 'x', 'a': 1}, 'shop.a': 2}  | 4
            {'a': [{'b': 1}, {'b': 2}], 'a.c.d': 'word'}  | 8
            {'part': {'n': 1, 'm': 1}}                    | 6
            {'fit': 'x', 'form': 'y'}                     | 7
            {'fit': 'x', 'all': 'y'}                      | 6
            """)
    void aDocumentMayFillTheLimitExactly(String document, int fields) {
        assertThat(parse(limitedTo(fields, THREE_FIELDS), document)).isInstanceOf(ParsedDocument.NeedsMapping.class);
        Schema tighter = limitedTo(fields - 1, THREE_FIELDS);
        assertThatThrownBy(() -> parse(tighter, document)).hasMessageContaining("Limit of total fields");
    }

    /** A batch's refusals are repeated within a change of the catalog, for which all other indices wait. */
    @Test
    void aRefusalDoesNotCopyTheMapping() {
        ObjectNode mappings = Json.object();
        for (int n = 0; n < 4_996; n++)
            mappings.withObjectProperty("properties").putObject("a" + n).put("type", "long");
        Schema wide = limitedTo(5_000, mappings);
        String sixFields = "{'b': 'x', 'c': 'x', 'd': 'x'}";
        assertThatThrownBy(() -> parse(wide, sixFields)).hasMessageContaining("Limit of total fields [5000]");

        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int n = 0; n < 100; n++)
            assertThat(catchThrowable(() -> parse(wide, sixFields))).isNotNull();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(50 << 20);
    }

    @Test
    void theMembersOfATemplatesObjectAreCountedWithoutCompiling() {
        assertThatThrownBy(() -> parse(limitedTo(4, THREE_FIELDS), "{'part': {}}"))
                .hasMessageContaining("Limit of total fields")
                .isNotInstanceOf(CostlyRefusalException.class);
    }

    private static Schema limitedTo(int fields, ObjectNode mappings) {
        return Schema.of(json("{'mapping': {'total_fields': {'limit': " + fields + "}}}"), mappings);
    }

    private static ParsedDocument parse(Schema schema, String document) {
        return DocumentParser.parse(schema, "1", Json.toBytes(json(document)));
    }

    private static ObjectNode json(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
