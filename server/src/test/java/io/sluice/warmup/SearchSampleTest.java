package io.sluice.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SearchSampleTest {
    private static final PastSearch WIDE = new PastSearch("a", List.of(0, 1, 2), "{\"q\":\"größe\"}");
    private static final PastSearch OTHER = new PastSearch("b", List.of(1), "{}");

    private final SearchSample searchSample = new SearchSample(new MemoryLedger(1 << 30));

    @TempDir
    Path root;

    @Test
    void givesEachSearchOnceAndOnlyForTheShardsAskedFor() {
        List.of(WIDE, OTHER, WIDE).forEach(searchSample::add);
        assertThat(searchSample.of(Set.of(new ShardId("a", 1), new ShardId("b", 0))))
                .containsExactly(new PastSearch("a", List.of(1), WIDE.body()));
        searchSample.keepIndices("b"::equals);
        assertThat(searchSample.all()).containsExactly(OTHER);
    }

    @Test
    @AtFeatureLevel(3)
    void aSearchIsForgottenAfterAWeekAlsoOverARestart() {
        searchSample.add(new PastSearch("a", List.of(0), "ann@example.com", 100));
        searchSample.add(OTHER);
        searchSample.keepRecent(106);
        new SearchSampleFile(root.resolve("searches")).save(searchSample.all());
        SearchSample restarted = new SearchSample(new MemoryLedger(1 << 30));
        new SearchSampleFile(root.resolve("searches")).take().forEach(restarted::add);
        assertThat(restarted.all()).hasSize(2);

        restarted.keepRecent(107);
        assertThat(restarted.all()).extracting(PastSearch::body).containsExactly(OTHER.body());
        restarted.keepRecent(113);
        assertThat(restarted.all()).isEmpty();
    }

    @Test
    void theOldestGiveWayToItsLimits() {
        for (int i = 0; i < 5_000; i++) searchSample.add(new PastSearch("a", List.of(0), "" + i));
        assertThat(searchSample.all()).hasSize(SearchSample.MOST_SEARCHES);
        assertThat(searchSample.all().getLast().body()).isEqualTo("4999");
        for (int i = 0; i < 500; i++) searchSample.add(new PastSearch("a", List.of(0), i + " ".repeat(30_000)));
        assertThat(searchSample.all().stream()
                        .mapToLong(PastSearch::memoryBytes)
                        .sum())
                .isBetween(3L << 20, 4L << 20);
    }

    @Test
    void aSavedSampleIsReplayedByOneRunOnly() {
        Path path = root.resolve("searches");
        new SearchSampleFile(path).save(List.of(WIDE, OTHER));
        assertThat(new SearchSampleFile(path).take()).containsExactly(WIDE, OTHER);
        assertThat(new SearchSampleFile(path).take()).isEmpty();
    }

    @Test
    void aDamagedFileGivesNoSearch() throws IOException {
        Path path = root.resolve("searches");
        new SearchSampleFile(path).save(List.of(WIDE));
        byte[] sound = Files.readAllBytes(path);
        for (int i = 0; i < sound.length; i++) {
            byte[] flipped = sound.clone();
            flipped[i] ^= 0x10;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, i))) {
                Files.write(path, damaged);
                assertThat(new SearchSampleFile(path).take()).isEmpty();
            }
        }
    }
}
