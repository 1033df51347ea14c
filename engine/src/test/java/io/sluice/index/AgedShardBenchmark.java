package io.sluice.index;

import io.sluice.index.writer.ShardWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Bytes and CPU per refresh on a shard with very many documents, a tenth of them deleted. They are tiny, so that it
 * fits a small disk, and segments are capped so that each holds about as many as 5 GB of real ones would.
 * Arguments: a scratch folder, the number of documents, the number of refreshes.
 */
public final class AgedShardBenchmark {
    private static final int UPDATES_PER_REFRESH = 62;
    private static final long MAX_SEGMENT_BYTES = 100_000_000;

    private AgedShardBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int documents = Integer.parseInt(arguments[1]);
        int refreshes = Integer.parseInt(arguments[2]);
        var standard = IndexResources.Limits.standard();
        var limits = new IndexResources.Limits(standard.pagedInBytes(), MAX_SEGMENT_BYTES, standard.auditInterval());
        try (MeasuredShard shard = new MeasuredShard(Path.of(arguments[0]), Shards.ANALYZER, limits)) {
            IntStream.range(0, documents).parallel().forEach(item -> put(shard.writer, item, true));
            shard.refresh();
            shard.refresh();
            for (int item = 0; item < documents; item += 10) put(shard.writer, item, false);
            Random random = new Random(1);
            for (int refresh = -refreshes / 2; refresh < refreshes; refresh++) {
                if (refresh == 0) shard.resetTotals();
                int[] items = random.ints(UPDATES_PER_REFRESH, 0, documents).toArray();
                shard.time("lookup", () -> {
                    for (int item : items) Unmapped.lookup(shard.writer, Integer.toString(item), true);
                });
                shard.time("put", () -> Arrays.stream(items).forEach(item -> put(shard.writer, item, false)));
                shard.refresh();
            }
            shard.report(refreshes);
        }
    }

    private static void put(ShardWriter writer, int item, boolean knownNew) {
        try {
            writer.put(Unmapped.document(Integer.toString(item), null, 1, item, 1, new byte[2]), List.of(), knownNew);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
