package io.sluice.search.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardRefTest {
    private static final int FILTER_BYTES = 10_000;
    private static final List<IndexRef> INDICES = List.of(
            new IndexRef("a", "ua", 1, "a".repeat(FILTER_BYTES)),
            new IndexRef("b", "ub", 2, "b".repeat(FILTER_BYTES)),
            new IndexRef("c", "uc", 3, null));
    private static final List<ShardRef> SHARDS = IntStream.range(0, 30)
            .mapToObj(rank -> new ShardRef(INDICES.get(rank % 3), rank / 3, rank, -1, null))
            .toList();

    @Test
    void aCallHasEachFilterOnce() {
        assertThat(sentBytes()).isLessThan(3 * FILTER_BYTES);
    }

    @Test
    @AtFeatureLevel(2)
    void anIndexIsNamedOnceForItsShardsFromLevelThree() {
        List<ShardRef> sorted = SHARDS.stream()
                .sorted(Comparator.comparing(shard -> shard.index().name()))
                .toList();
        byte[] before = ShardRef.writeAll(sorted, new Encoder()).toBytes();
        Formats.learnOfLevel(3);
        byte[] after = ShardRef.writeAll(sorted, new Encoder()).toBytes();
        assertThat(new String(before, StandardCharsets.ISO_8859_1).split("uc", -1))
                .hasSize(11);
        assertThat(new String(after, StandardCharsets.ISO_8859_1).split("uc", -1))
                .hasSize(2);
        assertThat(List.of(before, after))
                .allMatch(call -> ShardRef.readAll(new Decoder(call)).equals(sorted));
        assertThat(sentBytes()).isLessThan(3 * FILTER_BYTES);
    }

    private static int sentBytes() {
        byte[] call = ShardRef.writeAll(SHARDS, new Encoder()).toBytes();
        List<ShardRef> read = ShardRef.readAll(new Decoder(call));
        assertThat(read).isEqualTo(SHARDS);
        assertThat(read.get(3).index().filter()).isSameAs(INDICES.getFirst().filter());
        return call.length;
    }
}
