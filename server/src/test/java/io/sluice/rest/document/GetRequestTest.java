package io.sluice.rest.document;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.core.JsonGenerator;
import com.sun.management.ThreadMXBean;
import io.sluice.failure.Errors;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.write.Document;
import io.sluice.write.Operations;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GetRequestTest {
    private static final Schema SCHEMA = Schema.of(Json.object(), json("""
            {'properties': {'a.name': {'type': 'keyword', 'store': true}, 'all': {'type': 'keyword', 'store': true},
                'tag': {'type': 'keyword', 'copy_to': 'all'}, 'points': {'type': 'object', 'enabled': false}}}"""));
    private static final String MANY = "[" + "{},".repeat(300_000) + "{}]";

    @Test
    void storedFieldsClaimTheTreeOfWhatHoldsThemAndBuildNoOther() throws IOException {
        GetRequest beside = get("{'a.name': 'north', 'tag': 'x', 'points': " + MANY + "}");
        assertThat(claimed(beside)).isBetween(1L << 20, 4L << 20);
        StringWriter text = new StringWriter();
        try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
            out.writeStartObject();
            beside.writeFields(out);
        }
        assertThat(text.toString()).contains("\"a.name\":[\"north\"]", "\"all\":[\"x\"]");

        assertThat(claimed(get("{'a': " + MANY + "}"))).isGreaterThan(20 << 20);
    }

    @Test
    void hundredsOfStoredSubfieldsAreRefusedBeforeTheirValuesAreMade() {
        String subfields = IntStream.range(0, 300)
                .mapToObj(n -> "'s" + n + "': {'type': 'keyword', 'store': true}")
                .collect(Collectors.joining(","));
        GetRequest get = get("{'n': [" + "'a',".repeat(20_000) + "'a']}");
        get.onSchema(Schema.of(
                Json.object(), json("{'properties': {'n': {'type': 'keyword', 'fields': {" + subfields + "}}}}")));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Throwable refusal = catchThrowable(
                () -> DocumentAnswers.single(new MemoryBudget(256 << 10).open(), get, null, get::writeFields));
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200 << 20);
        assertThat(Errors.explain(refusal).status()).isEqualTo(413);
    }

    private static long claimed(GetRequest get) {
        MemoryClaim memory = new MemoryBudget(1 << 30).open();
        get.claimWorkingMemory(memory, 0);
        return memory.bytes();
    }

    private static GetRequest get(String source) {
        GetRequest get = new GetRequest(
                new RestRequest("GET", Map.of("index", "items", "id", "1", "stored_fields", "*"), new byte[0]));
        get.onSchema(SCHEMA);
        get.outcome = new Outcome.Found(new Document("1", new Revision(1, 0, 1), null, Operations.json(source)));
        return get;
    }
}
