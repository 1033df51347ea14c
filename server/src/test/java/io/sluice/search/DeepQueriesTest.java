package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan may repeat the parts of a query, and each level of the query would multiply that. */
final class DeepQueriesTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int LEVELS = 28;

    private static SearchRig rig;

    @BeforeAll
    static void load(@TempDir Path root) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        rig = new SearchRig(root, 1);
        Random random = new Random(1);
        rig.load(IntStream.range(0, 3_000)
                .mapToObj(_ -> "{'title': '%s', 'brand': 'b%d', 'price': %d, 'weight': %d, 'sizes': %d}"
                        .formatted(
                                random.ints(2 + random.nextInt(12), 0, 40)
                                        .mapToObj(word -> "w" + word)
                                        .collect(Collectors.joining(" ")),
                                random.nextInt(40),
                                random.nextInt(100),
                                random.nextInt(100),
                                random.nextInt(100)))
                .toArray(String[]::new));
    }

    @AfterAll
    static void close() throws IOException {
        System.clearProperty(Thresholds.EAGER);
        rig.close();
    }

    /** In each level, INNER is the query so far, and N is the level's number. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'bool': {'must': INNER, 'should': {'term': {'brand': {'value': 'bN', 'boost': 0.01}}}}}",
                "{'bool': {'must': {'match': {'title': 'wN w2 w3'}}, 'should': INNER}}",
                "{'dis_max': {'tie_breaker': 0.3, 'queries': [INNER, {'term': {'title': 'wN'}}, {'term': {'brand': 'bN'}}]}}",
                "{'bool': {'boost': 1.1, 'should': [INNER, {'term': {'title': 'wN'}}, {'term': {'brand': 'bN'}}]}}",
                """
                {'bool': {'minimum_should_match': 2, 'should': [
                  INNER, {'match': {'title': 'wN w30 w31 w32 w33 w34'}}, {'match': {'title': 'w35 w36 w37 w38'}}, {'term': {'brand': 'bN'}}]}}""",
                """
                {'bool': {'minimum_should_match': 3, 'should': [INNER, {'range': {'price': {'gte': N}}}, {'range': {'weight': {'gte': N}}},
                  {'range': {'sizes': {'gte': N}}}, {'range': {'price': {'lte': N}}}, {'exists': {'field': 'price'}}]}}""",
                """
                {'bool': {'minimum_should_match': 3, 'should': [{'match_all': {}}, {'match_all': {}}, {'match_none': {}},
                  {'exists': {'field': 'price'}}, {'range': {'price': {'lte': N}}}, INNER]}}"""
            })
    void anyDepthIsAnsweredAsByPlainLuceneAndAtLittleMoreCost(String level) {
        String query = "{'match': {'title': 'w1'}}";
        for (int depth = 0; depth < LEVELS; depth++) {
            query = level.replace("INNER", "*").replace("N", "" + depth).replace("*", query);
            if (depth % 9 != 0) continue;
            for (String whole : List.of(query, "{'bool': {'filter': " + query + "}}")) {
                long start = THREADS.getTotalThreadAllocatedBytes();
                JsonNode plain = search("{'query': " + whole + ", 'disabled_techniques': '*'}");
                long between = THREADS.getTotalThreadAllocatedBytes();
                JsonNode planned = search("{'query': " + whole + "}");
                assertThat(THREADS.getTotalThreadAllocatedBytes() - between)
                        .as("bytes at depth %d", depth)
                        .isLessThan(2 * (between - start) + (200L << 20));
                assertThat(planned.at("/hits/total")).isEqualTo(plain.at("/hits/total"));
                assertThat(scores(planned)).isEqualTo(scores(plain));
            }
        }
    }

    private static JsonNode search(String body) {
        JsonNode answer = rig.node("p").search("preference=_only_local", body);
        assertThat(answer.has("hits")).as("%s", answer).isTrue();
        return answer;
    }

    private static List<JsonNode> scores(JsonNode answer) {
        return answer.at("/hits/hits").findValues("_score");
    }
}
