package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Operation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkParserTest {
    private static List<WriteRequest> parse(String body) {
        return parse(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static List<WriteRequest> parse(byte[] body) {
        return BulkParser.parse(body, verb -> {
            WriteRequest write = new WriteRequest(verb, MemoryClaim.uncounted());
            write.index = "items";
            return write;
        });
    }

    private static String problem(WriteRequest write) {
        return write.outcome == null
                ? ""
                : Objects.requireNonNull(write.error()).reason();
    }

    @Test
    void takesAllTheItemsThatAClientFitsInFiveMebibytes() {
        String shortest = "{'index':{}}\n{}\n";
        int items = (5 << 20) / shortest.length();
        assertThat(parse(shortest.repeat(items)).size()).isEqualTo(items);
    }

    @Test
    void takesAFileAsAnEditorSavesIt() {
        List<WriteRequest> writes =
                parse("\uFEFF{'index':{'_id':1}}\r\n\r\n{ 'price': 1.10 }\r\n \r\n{'delete':{'_id':'2'}}");
        assertThat(writes).extracting(write -> write.id).containsExactly("1", "2");
        assertThat(writes).extracting(BulkParserTest::problem).containsOnly("");
        assertThat(((Operation.Index) writes.getFirst()
                                .operation("1", null, Catalog.empty(new Random(1)))
                                .action())
                        .source())
                .asString()
                .isEqualTo("{ \"price\": 1.10 }");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'index':{'_id':'\\ud800'}}                        | {}                     | unpaired surrogate
            {'index':{'_id':''}}                               | {}                     | must not be empty
            {'index':{'_id':'a'}}                              | ``                     | document is empty
            {'index':{'_id':'a'}}                              | [1]                    | must be a JSON object
            {'index':{'_id':'a','version':2}}                  | {}                     | internal versioning
            {'index':{'_id':'a','version':'x'}}                | {}                     | [version]
            {'index':{'_id':'a','if_seq_no':2}}                | {}                     | primary term
            {'index':{'version':2,'version_type':'external'}}  | {}                     | an id must be provided
            {'create':{'_id':'a','version_type':'external'}}   | {}                     | only support internal
            {'update':{}}                                      | {'doc':{}}             | id is missing
            {'update':{'_id':'a'}}                             | {'doc':{'a':           | malformed JSON
            {'update':{'_id':'a'}}                             | {'doc':{}} {}          | text follows
            {'update':{'_id':'a'}}                             | {'script':{'a':'x'}}   | does not support [a]
            {'update':{'_id':'a'}}                             | {'dac':{}}             | did you mean [doc]
            """)
    void oneBadItemFailsAlone(String action, String source, String expected) {
        List<WriteRequest> writes = parse(action + "\n" + source + "\n{'delete':{'_id':'next'}}\n");
        assertThat(problem(writes.getFirst())).contains(expected);
        assertThat(writes).hasSize(2);
        assertThat(problem(writes.getLast())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {}                        | line [2], expected FIELD_NAME but found [END_OBJECT]
            {'upsert':{}}             | line [2], expected one of
            {'delete':{'parent':1}}   | line [2] contains an unknown parameter [parent]
            {'delete':{'_id':[1]}}    | expected a simple value for field [_id]
            {'delete':{'_id':1}} {}   | expected a new line
            {'delete':{'_id':         | line [2], malformed JSON
            {'index':{}}              | line [2] has no document
            """)
    void aMalformedActionRefusesTheBody(String action, String expected) {
        assertThatThrownBy(() -> parse("{'delete':{'_id':'a'}}\n" + action + "\n"))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining(expected);
    }

    @Test
    void damagedBytesNeverCauseAnythingButA400() {
        byte[] valid =
                "{'update':{'_id':'a','_source':{'includes':['x']},'if_seq_no':1,'if_primary_term':1}}\n{'doc':{'x':[1,{'y':'é'}]},'detect_noop':false}\n{'index':{}}\n{'a':1}\n"
                        .replace('\'', '"')
                        .getBytes(StandardCharsets.UTF_8);
        byte[] likely = "{}[]\",:\n\0\\".getBytes(StandardCharsets.UTF_8);
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] body = valid.clone();
            for (int i = random.nextInt(3); i >= 0; i--) {
                body[random.nextInt(body.length)] =
                        random.nextBoolean() ? likely[random.nextInt(likely.length)] : (byte) random.nextInt();
            }
            try {
                assertThat(parse(body)).isNotEmpty();
            } catch (SluiceException e) {
                assertThat(e.status()).isEqualTo(400);
                refused++;
            }
        }
        assertThat(refused).isBetween(1, 19_999);
    }
}
