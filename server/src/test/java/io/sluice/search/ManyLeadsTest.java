package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ManyLeadsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int SELLERS = 60;
    private static final int WORDS = 30;

    private SearchRig rig;

    @BeforeEach
    void load(@TempDir Path root) throws IOException {
        System.setProperty(Thresholds.EAGER, "true");
        rig = new SearchRig(root, 1);
        String title = joined(WORDS, " ", n -> "w" + n);
        rig.load(IntStream.range(0, 8 * 5 * SELLERS)
                .mapToObj(id -> "{'brand': 's" + id % (5 * SELLERS) + "', 'title': '" + title + "'}")
                .toArray(String[]::new));
    }

    @AfterEach
    void close() throws IOException {
        System.clearProperty(Thresholds.EAGER);
        rig.close();
    }

    private static String joined(int count, String between, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
    }

    /** The least of several tries, since the first ones load classes and fill caches. */
    private long bytesAllocatedWithout(String techniques) {
        // No title has a word after a later one.
        String body = """
                {'size': 0, 'track_total_hits': true, 'disabled_techniques': [%s], 'query': {'bool': {
                  'filter': {'bool': {'should': [%s]}}, 'must_not': [%s]}}}""".formatted(
                        techniques,
                        joined(SELLERS, ",", n -> "{'term': {'brand': 's" + n + "'}}"),
                        joined(
                                WORDS * WORDS,
                                ",",
                                n -> "{'match_phrase': {'title': 'w%d w%d w1 w0'}}".formatted(n / WORDS, n % WORDS)));
        long least = Long.MAX_VALUE;
        for (int i = 0; i < 3; i++) {
            long before = THREADS.getTotalThreadAllocatedBytes();
            JsonNode answer = rig.node("p").search("preference=_only_local", body);
            least = Math.min(least, THREADS.getTotalThreadAllocatedBytes() - before);
            assertThat(answer.at("/hits/total/value").asInt()).isEqualTo(8 * SELLERS);
        }
        return least;
    }

    @Test
    void aLongBlocklistIsNotOpenedAgainForEachSeller() {
        String kept = "'cache.results', 'cache.counts', 'cache.filters'";
        assertThat(bytesAllocatedWithout(kept)).isLessThan(4 * bytesAllocatedWithout(kept + ", 'cache.notes'"));
    }
}
