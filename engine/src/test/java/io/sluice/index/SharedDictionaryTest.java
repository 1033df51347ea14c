package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import io.sluice.index.codec.stored.DictionaryFiles;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class SharedDictionaryTest extends ShardTestBase {
    private final Random random = new Random(1);
    private final Map<String, String> written = new HashMap<>();

    @Test
    void itsFileGoesWhereverItsSegmentsDoAndNoFurther() throws IOException {
        put(100_000, 0);
        refresh();
        put(6_000, 150);
        assertThat(dictionariesOf(refresh()))
                .as("the segment that trains it holds it")
                .isEmpty();
        put(5, 150);
        CommitPoint base = refresh();
        assertThat(dictionariesOf(base)).hasSize(1);
        assertThat(Shards.documents(replica)).isEqualTo(written);

        primary.close();
        writer = replica.openWriter(2, base, Shards.ANALYZER, link);
        replica.keepOnly(Set.of());
        put(5, 150);
        CommitPoint taken = bucket.publish(replica, writer);
        assertThat(dictionariesOf(taken)).isEqualTo(dictionariesOf(base));
        LuceneStorage late = LuceneStorage.open(root.resolve("late"), resources, damage::add);
        try (Closeable _ = late::close) {
            bucket.follow(late, new CheckpointId(2, 1), taken);
            assertThat(Shards.documents(late)).isEqualTo(written);

            writer.forceMerge(1);
            CommitPoint merged = bucket.publish(replica, writer);
            assertThat(dictionariesOf(merged)).isEmpty();
            bucket.follow(late, new CheckpointId(2, 2), merged);
            assertThat(Shards.documents(late)).isEqualTo(written);
        }
        assertThat(link.failures).isEmpty();
    }

    private void put(int count, int words) throws IOException {
        for (int i = 0; i < count; i++) {
            String id = "item" + written.size();
            String source =
                    random.ints(words, 0, 5_000).mapToObj(word -> "word" + word).collect(Collectors.joining(" "));
            written.put(id, source);
            writer.put(
                    Unmapped.document(id, null, 1, written.size(), 1, source.getBytes(StandardCharsets.UTF_8)),
                    List.of(),
                    true);
        }
    }

    private static List<IndexFile> dictionariesOf(CommitPoint commitPoint) {
        return commitPoint.files().stream()
                .filter(file -> file.name().endsWith(DictionaryFiles.SUFFIX))
                .toList();
    }
}
