package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MergeScheduleTest {
    private static final long MB = 1 << 20;

    @ParameterizedTest
    @CsvSource({"62500, 9.0, 5.5", "4000000, 11.5, 4.5"})
    void twoHoursOfFlushesLeaveFewSegmentsAndAreMergedAFewTimes(long shardDocs, double segments, double merges) {
        Random random = new Random(1);
        List<Long> sizes = new ArrayList<>();
        double flushed = 0;
        double merged = 0;
        double seen = 0;
        for (int second = 0; second < 7_200; second++) {
            sizes.add(random.nextLong(10_000, 40_000));
            flushed += sizes.getLast();
            seen += sizes.size();
            sizes.sort(null);
            long[] ascending = sizes.stream().mapToLong(size -> size).toArray();
            List<Long> due = sizes.subList(0, MergeSchedule.smallestToMerge(ascending, shardDocs, 5_000 * MB));
            long total = due.stream().mapToLong(size -> size).sum();
            due.clear();
            if (total > 0) sizes.add(total);
            merged += total;
        }
        assertThat(seen / 7_200).isLessThan(segments);
        assertThat(merged / flushed).isLessThan(merges);
    }

    @Test
    void largeSegmentsAndLargeResultsAreLeftToTheTiers() {
        long[] four = {100 * MB, 100 * MB, 100 * MB, 100 * MB};
        assertThat(MergeSchedule.smallestToMerge(four, 0, 5_000 * MB)).isEqualTo(4);
        assertThat(MergeSchedule.smallestToMerge(four, 0, 399 * MB)).isZero();
        assertThat(MergeSchedule.smallestToMerge(new long[] {200 * MB, 200 * MB, 200 * MB, 200 * MB}, 0, 5_000 * MB))
                .isZero();
    }
}
