package io.sluice.query.limit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.search.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QueryMemoryTest {
    private static final int INDICES = 40;

    private final QueryMemory memory = new QueryMemory();
    private final AtomicLong claimed = new AtomicLong();

    private static JsonNode json(String singleQuoted) {
        return Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static String joined(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    /** For a new index, whose field {@code a} has those options. */
    private Query compile(String field, JsonNode query) {
        Schema schema = Schema.of(Json.object(), (ObjectNode) json("{'properties': {'a': {" + field + "}}}"));
        return RequestWork.reportingTo(
                claimed::addAndGet,
                () -> QueryCompiler.compile(schema, List.of(), query, 0, memory).query());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'type': 'keyword'",
                "'type': 'keyword', 'normalizer': 'lowercase'",
                "'type': 'keyword', 'index': false",
                "'type': 'long'"
            })
    void indicesShareALongListWhichIsClaimedOnce(String field) {
        JsonNode query = json("{'terms': {'a': [" + joined(10_000, n -> "'" + (1_000_000 + 7_919L * n) + "'") + "]}}");
        Set<Query> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
        distinct.add(compile(field, query));
        long first = claimed.get();
        for (int i = 1; i < INDICES; i++) distinct.add(compile(field, query));
        assertThat(distinct).hasSize(1);
        assertThat(first).isGreaterThan(40_000);
        assertThat(claimed.get()).isLessThan(2 * first);
    }

    @Test
    void aSearchClaimsOnlyTheListsAfterItsFirst() {
        QueryMemory ofSearch = QueryMemory.ofSearch();
        Schema schema = Schema.of(Json.object(), (ObjectNode) json("{'properties': {'a': {'type': 'long'}}}"));
        for (int list = 0; list < 2; list++) {
            int start = list;
            JsonNode query = json("{'terms': {'a': [" + joined(10_000, n -> "" + (start + 2 * n)) + "]}}");
            var _ = RequestWork.reportingTo(
                    claimed::addAndGet, () -> QueryCompiler.compile(schema, List.of(), query, 0, ofSearch));
            assertThat(claimed.get() > 40_000).isEqualTo(list > 0);
        }
    }

    @Test
    void anIndexThatReadsTheListDifferentlyHasItsOwn() {
        JsonNode query = json("{'terms': {'a': [" + joined(100, n -> "'A" + n + "'") + "]}}");
        assertThat(compile("'type': 'keyword'", query))
                .isNotEqualTo(compile("'type': 'keyword', 'normalizer': 'lowercase'", query));
    }

    @Test
    void otherClausesAreClaimedForEachIndex() {
        JsonNode query = json("{'bool': {'should': [" + joined(1_000, n -> "{'term': {'a': '" + n + "'}}") + "]}}");
        for (int i = 0; i < INDICES; i++) compile("'type': 'keyword'", query);
        assertThat(claimed.get()).isGreaterThan(INDICES * 1_000 * 200);
    }

    @Test
    void aLongValueIsClaimedWhereverItStands() {
        compile(
                "'type': 'keyword'",
                json("{'function_score': {'functions': [{'weight': 2, 'filter': {'term': {'a': '" + "x".repeat(30_000)
                        + "'}}}]}}"));
        assertThat(claimed.get()).isGreaterThan(30_000);
    }
}
