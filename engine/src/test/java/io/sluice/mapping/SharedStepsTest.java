package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static io.sluice.mapping.SchemaTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.AnalysisMeter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lists that many analyzers name. */
class SharedStepsTest {
    private static final String SYNONYMS = "{'type': 'synonym_graph', 'synonyms': [%s]}"
            .formatted(joined(500, rule -> "'" + joined(12, word -> "w" + rule + "x" + word) + "'"));

    @Test
    void aWordListIsCompiledOnce() {
        ObjectNode settings =
                settings("{'type': 'stop', 'stopwords': [" + joined(10_000, n -> "'w" + n + "'") + "]}", 200, _ -> "");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Schema.of(settings, Json.object());
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(50 << 20);
    }

    @Test
    void synonymsAreCompiledOnceForEachRunOfStepsAheadOfThem() {
        Schema schema = compileNew(settings(SYNONYMS, 200, n -> n % 2 == 0 ? "'lowercase'," : "'uppercase',"));
        assertThat(tokens(schema, "a198")).hasSize(12).contains("w1x2");
        assertThat(tokens(schema, "a199")).hasSize(12).contains("W1X2");
    }

    @Test
    void onlyNewSettingsAreRefusedForWhatTheyCompileTo() {
        ObjectNode settings = settings(SYNONYMS, 40, n -> "{'type': 'length', 'max': " + (100 + n) + "},");
        assertRefused(() -> compileNew(settings), "illegal_argument", "this node's heap");
        assertThat(tokens(Schema.of(settings, Json.object()), "a39")).hasSize(12);
    }

    private static Schema compileNew(ObjectNode settings) {
        return AnalysisMeter.forDefinition(16 << 20).run(() -> Schema.of(settings, Json.object()));
    }

    private static List<String> tokens(Schema schema, String analyzer) {
        return AnalyzeRequest.answer(schema, json("{'analyzer': '" + analyzer + "', 'text': 'w1x1'}"))
                .findValuesAsText("token");
    }

    private static ObjectNode settings(String shared, int analyzers, IntFunction<String> ahead) {
        return json("{'analysis': {'filter': {'shared': %s}, 'analyzer': {%s}}}"
                .formatted(
                        shared,
                        joined(
                                analyzers,
                                n -> "'a%d': {'tokenizer': 'standard', 'filter': [%s 'shared']}"
                                        .formatted(n, ahead.apply(n)))));
    }

    private static String joined(int count, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(","));
    }
}
