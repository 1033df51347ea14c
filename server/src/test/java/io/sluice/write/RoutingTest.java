package io.sluice.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.IndexMetadata;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {
    @Test
    void hashesAsOpenSearchDoes() {
        assertThat(Routing.hash("hell")).isEqualTo(0x5a0cb7c3);
        assertThat(Routing.hash("hello")).isEqualTo(0xd7c31989);
        assertThat(Routing.hash("The quick brown fox jumps over the lazy dog")).isEqualTo(0xe07db09c);
    }

    @Test
    void knowsJustWhereAShardsKeysLieInAnotherIndex() {
        for (int from : new int[] {1, 2, 3, 16, 400}) {
            for (int to : new int[] {1, 4, 5, 6, 401, 500}) {
                IndexMetadata source = new FakeCatalog(from, "{}").index();
                IndexMetadata target = new FakeCatalog(to, "{}").index();
                assertThat(IntStream.range(0, 2_000_000)
                                .mapToObj(i -> "seller-" + i)
                                .filter(key -> Routing.shardOf(from, key) == from - 1)
                                .limit(20_000)
                                .mapToInt(key -> Routing.shardOf(to, key))
                                .distinct()
                                .sorted()
                                .toArray())
                        .isEqualTo(Routing.shardsSharingKeys(source, from - 1, target));
            }
        }
    }

    @Test
    void spreadsKeysOverEveryShard() {
        for (int shards : new int[] {1, 5, 16, 400, 1024}) {
            IndexMetadata index = new FakeCatalog(shards, "{}").index();
            assertThat(IntStream.range(0, 20_000)
                            .map(i -> Routing.shardOf(index, "seller-" + i))
                            .distinct()
                            .sorted()
                            .toArray())
                    .isEqualTo(IntStream.range(0, shards).toArray());
        }
    }
}
